package cameracsv

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIntraRefreshColumnKeepsFalseApartFromEmpty(t *testing.T) {
	for text, expected := range map[string]*bool{"TRUE": new(true), "yes": new(true), "false": new(false), "0": new(false), "": nil} {
		cameras, err := parseCameras("id,main_url,Intra Refresh\na,rtsp://a/1,"+text+"\n", "utf-8")
		require.NoError(t, err)
		require.Equal(t, expected, cameras[0].IntraRefresh, text)
	}
	_, err := parseCameras("id,main_url,intra_refresh\na,rtsp://a/1,maybe\n", "utf-8")
	require.ErrorContains(t, err, "use true or false")
}
