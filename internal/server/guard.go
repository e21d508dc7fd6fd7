package server

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/server/httpapi"
)

// healthPaths give away nothing, and proxies ask for them under any host name or none.
var healthPaths = []string{"/healthz", "/readyz"}

// despite lists the paths that are answered even on a connection that has been refused,
// because the node is full of clients or belongs to another user.
var despite = map[errcode.Code][]string{
	errcode.Overloaded: append([]string{"/metrics"}, healthPaths...),
	errcode.Forbidden:  healthPaths,
}

// guard keeps other sites' pages from using the node through a visitor's browser.
func (w *web) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		out.Header().Set("X-Content-Type-Options", "nosniff")
		out.Header().Set("X-Frame-Options", "DENY")
		refusal, _ := r.Context().Value(refusalKey{}).(*errcode.Error)
		if refusal != nil && (slices.Contains(despite[refusal.Code], r.URL.Path) || refusal.Code == errcode.Overloaded && w.isOperator(r)) {
			out.Header().Set("Connection", "close")
			refusal = nil
		}
		if refusal == nil {
			refusal = crossSite(r, w.credentials.required() || slices.Contains(healthPaths, r.URL.Path))
		}
		if refusal != nil {
			out.Header().Set("Connection", "close")
			refuse(out, r, refusal)
			return
		}
		next.ServeHTTP(out, r)
	})
}

// refuse answers in JSON, except to a person who opened the dashboard without TLS. Nothing else makes a connection unauthorized.
func refuse(out http.ResponseWriter, r *http.Request, refusal *errcode.Error) {
	if refusal.Code == errcode.Unauthorized && strings.Contains(r.Header.Get("Accept"), "text/html") {
		http.Error(out, "This node needs TLS. Open https://"+r.Host+"/ instead.", http.StatusUnauthorized)
		return
	}
	httpapi.WriteError(out, refusal)
}

func bearerToken(r *http.Request) string {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

func (w *web) isOperator(r *http.Request) bool {
	if !w.credentials.required() {
		return false
	}
	grant, err := w.authenticate(bearerToken(r))
	return err == nil && grant.Operator()
}

// crossSite is stricter than http.CrossOriginProtection, which lets every GET through.
func crossSite(r *http.Request, anyHost bool) *errcode.Error {
	// A site can point its own name at 127.0.0.1, and is then the same origin as the
	// node. With TLS that name fails the certificate, and the page has no token.
	if host := strings.ToLower((&url.URL{Host: r.Host}).Hostname()); !anyHost && !loopback(host) {
		return errcode.New(errcode.Forbidden, "a node without tokens answers only to localhost and loopback addresses, not to the host %q", host)
	}
	if origin := r.Header.Get("Origin"); origin != "" {
		if from, err := url.Parse(origin); err != nil || !strings.EqualFold(from.Host, r.Host) {
			return errcode.New(errcode.Forbidden, "pages from %q may not use this node", origin)
		}
	}
	site := r.Header.Get("Sec-Fetch-Site")
	linkToDashboard := r.Method == http.MethodGet && r.URL.Path == "/" && r.Header.Get("Sec-Fetch-Dest") == "document"
	if site != "" && site != "same-origin" && site != "none" && !linkToDashboard {
		return errcode.New(errcode.Forbidden, "pages from other sites may not use this node")
	}
	return nil
}
