package web

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func sendRequest(t *testing.T, method, path string) *httptest.ResponseRecorder {
	t.Helper()
	recorder := httptest.NewRecorder()
	NewHandler().ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), method, path, nil))
	return recorder
}

func TestIndexReferencesOnlyEmbeddedAssets(t *testing.T) {
	index := sendRequest(t, http.MethodGet, "/")
	require.Equal(t, http.StatusOK, index.Code)
	require.Equal(t, "no-cache", index.Header().Get("Cache-Control"))
	require.Contains(t, index.Header().Get("Content-Security-Policy"), "default-src 'none'")

	references := regexp.MustCompile(`(?:src|href)="([^"]*)"`).FindAllStringSubmatch(index.Body.String(), -1)
	require.NotEmpty(t, references)
	for _, reference := range references {
		require.Regexp(t, `^\./assets/`, reference[1], "a proxy can add a path prefix")
		asset := sendRequest(t, http.MethodGet, reference[1][1:])
		require.Equal(t, http.StatusOK, asset.Code, reference[1])
		require.Contains(t, asset.Header().Get("Cache-Control"), "immutable")
	}
}

func TestOtherRequestsAreRefused(t *testing.T) {
	for _, path := range []string{"/assets", "/assets/", "/assets/missing.js", "/handler.go", "/%2e%2e/handler.go"} {
		reply := sendRequest(t, http.MethodGet, path)
		require.Equal(t, http.StatusNotFound, reply.Code, path)
		require.NotContains(t, reply.Header().Get("Cache-Control"), "immutable", path)
	}
	require.Equal(t, http.StatusMethodNotAllowed, sendRequest(t, http.MethodPost, "/").Code)
}
