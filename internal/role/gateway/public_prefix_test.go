package gateway

import (
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

func TestSessionWorksWithAndWithoutThePrefixOfThePublicURL(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(config *Config) { config.PublicURL = "https://soc.example/video/" })
	target, err := url.Parse(f.url)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.StripPrefix("/video", httputil.NewSingleHostReverseProxy(target)))
	defer proxy.Close()
	for _, root := range []string{proxy.URL + "/video", f.url} {
		jar, err := cookiejar.New(nil)
		require.NoError(t, err)
		sessionURL, err := url.Parse(root + api.BasePath + "/session")
		require.NoError(t, err)
		for _, step := range [][2]string{
			{http.MethodPost, `{"token":"` + f.createToken("viewer").Token + `"}`}, {http.MethodGet}, {http.MethodDelete},
		} {
			request, err := http.NewRequestWithContext(t.Context(), step[0], sessionURL.String(), strings.NewReader(step[1]))
			require.NoError(t, err)
			response, err := (&http.Client{Jar: jar}).Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Less(t, response.StatusCode, http.StatusMultipleChoices, "%s %s", step[0], sessionURL)
		}
		require.Empty(t, jar.Cookies(sessionURL))
	}
}
