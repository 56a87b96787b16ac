package gateway

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

func TestRetriedCreationOfAnOutputReturnsTheStoredSecret(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	putOutput := func(gateway *testGateway, callID string) (result api.Output) {
		response := gateway.send(getAdminToken(), http.MethodPut, "/outputs/dispatch",
			`{"url":"http://127.0.0.1:1/"}`, http.Header{api.CallIDHeader: {callID}})
		require.Equal(t, http.StatusOK, response.status, "%s", response.body)
		require.NoError(t, json.Unmarshal([]byte(response.body), &result))
		return result
	}
	first, second := putOutput(f.testGateway, "a"), f.startGateway(t, "gateway-1")
	require.NotEmpty(t, first.Secret)
	require.Equal(t, first.Secret, putOutput(second, "a").Secret)
	require.Empty(t, putOutput(second, "b").Secret, "another call does not show it")
}
