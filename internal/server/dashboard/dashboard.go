// Package dashboard serves the web page at /. The page is a client of the HTTP API and
// sends the user's token with each request, so its own files hold no data and need none.
package dashboard

import (
	"embed"
	"net/http"
)

//go:embed static
var static embed.FS

// contentPolicy allows nothing but this node, and no way of turning a string into markup.
const contentPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// New serves / and /dashboard/, and passes every other request to api.
func New(api http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", api)
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { serveFile(w, r, "index.html") })
	mux.HandleFunc("GET /dashboard/{file}", func(w http.ResponseWriter, r *http.Request) { serveFile(w, r, r.PathValue("file")) })
	mux.HandleFunc("GET /dashboard/preview", func(w http.ResponseWriter, r *http.Request) { servePreview(w, r, api) })
	return mux
}

func serveFile(w http.ResponseWriter, r *http.Request, name string) {
	w.Header().Set("Content-Security-Policy", contentPolicy)
	w.Header().Set("Cache-Control", "no-cache") // an upgrade must not mix old and new scripts
	http.ServeFileFS(w, r, static, "static/"+name)
}
