package cameracsv

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func parseBitrate(t *testing.T, header, cell string) (float64, error) {
	found := findColumn(header)
	require.NotNil(t, found, header)
	var camera fields
	err := found.parse(&camera, cell)
	return camera.BitrateMbps, err
}

func TestBitrateIsConvertedFromItsUnit(t *testing.T) {
	for header, cell := range map[string]string{
		"Bitrate (kbps)": "2500", "bitrate_kbps": "2500", "BITRATE KBPS": "2500", "Bit rate [kbit/s]": "2500",
		"Bitrate in Kb/s": "2500", "Bitrate (bps)": "2500000", "Bitrate, bit/s": "2500000", "Bitrate (Gbps)": "0.0025",
		"Bitrate (Mbit/s)": "2,5", "bitrate": "2.5", "Bitrate": "2500 kbps", "bitrate_mbps": "2500k", "BitrateKbps": "2.5 Mbit/s",
	} {
		bitrate, err := parseBitrate(t, header, cell)
		assert.NoError(t, err, header)
		assert.InDelta(t, 2.5, bitrate, 1e-9, header)
	}
}

func TestAmbiguousBitrateIsRefused(t *testing.T) {
	for _, test := range [][3]string{
		{"Bitrate (MB/s)", "0.5", "bytes or bits"}, {"Bitrate (kBps)", "512", "bytes or bits"},
		{"bitrate_mbps", "512 KB/s", "bytes or bits"}, {"Bitrate", "4096", "bitrate_kbps"},
		{"Bitrate (kbps)", "2.048", "thousands"}, {"Bitrate (kbps)", "2,048", "thousands"},
	} {
		_, err := parseBitrate(t, test[0], test[1])
		assert.ErrorContains(t, err, test[2], test)
	}
}

func TestAdviceToRenameAColumnNamesItsUnit(t *testing.T) {
	for header, unit := range map[string]string{"dwell_s": "milliseconds", "bitrat_mbps": "Mbit/s"} {
		_, err := Read(strings.NewReader("id,name,"+header+"\n"), "utf-8")
		assert.ErrorContains(t, err, "convert its values to "+unit)
	}
}
