// Package web serves the operator console from a bundle that is embedded in the binary. The bundle
// in dist/ is built from src/ by `make web-bundle` and is committed, so a Go build needs no Node.js.
package web

import (
	"embed"
	"io/fs"
	"net/http"
	"strings"
)

//go:embed dist
var bundle embed.FS

// contentSecurityPolicy allows the gateway's own origin only. Snapshots are cached as blob: URLs.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; font-src 'self'; connect-src 'self'; " +
	"img-src 'self' blob:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// NewHandler returns the handler of the console's files, to be mounted at "/". The files hold no
// data, so it requires no credentials.
func NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /", serveFile)
	return mux
}

func serveFile(writer http.ResponseWriter, request *http.Request) {
	name := "dist" + request.URL.Path
	if request.URL.Path == "/" {
		name += "index.html"
	}
	if info, err := fs.Stat(bundle, name); err != nil || info.IsDir() {
		http.Error(writer, "no such path: the console is at / and the API is under /api/v1", http.StatusNotFound)
		return
	}
	cacheControl := "no-cache"
	if strings.HasPrefix(name, "dist/assets/") {
		cacheControl = "public, max-age=31536000, immutable" // the name contains a hash of the content
	}
	writer.Header().Set("Cache-Control", cacheControl)
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	http.ServeFileFS(writer, request, bundle, name)
}
