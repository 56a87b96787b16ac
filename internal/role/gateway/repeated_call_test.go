package gateway

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api/apiclient"
)

func TestChangeThatIsRepeatedOnAnotherGatewayUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.control.PutCamera(t, "repeated")
	target, err := url.Parse(f.startGateway(t, "first-gateway").url)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		reply := httptest.NewRecorder()
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(reply, request)
		assert.Equal(t, http.StatusNoContent, reply.Code)
		f.control.PutCamera(t, "repeated")
		panic(http.ErrAbortHandler) // The reply is lost.
	}))
	defer proxy.Close()
	client, err := apiclient.New(apiclient.Options{URLs: []string{proxy.URL, f.url}, Token: getAdminToken()})
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.RemoveCamera(t.Context(), "repeated"))
	camera, err := f.control.Admin.FetchCamera(t.Context(), "repeated")
	require.NoError(t, err)
	require.Zero(t, camera.RemovedAt)
}
