package server

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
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
		conn := r.Context().Value(connKey{}).(*webConn)
		refusal := conn.refusal
		w.limitStay(out, r, refusal != nil)
		if refusal != nil && (slices.Contains(despite[refusal.Code], r.URL.Path) || refusal.Code == errcode.Overloaded && w.isOperator(r)) {
			refusal = nil
		}
		if refusal == nil {
			refusal = crossSite(r, w.credentials.required() || slices.Contains(healthPaths, r.URL.Path))
		}
		if refusal != nil {
			w.limitStay(out, r, true)
			refuse(out, r, refusal)
			return
		}
		ctx, stop := conn.watch(httpapi.WithKnownSpaces(r.Context(), conn.requestArrivedAfter()))
		defer stop()
		next.ServeHTTP(out, r.WithContext(ctx))
	})
}

// refusedBodyTime is how long the rest of a body is awaited from a visitor who is only to be refused.
const refusedBodyTime = time.Second

// limitStay bounds the wait for a body that no handler reads, and gives a visitor without
// a token one request. A handler that wants the body sets its own deadline.
func (w *web) limitStay(out http.ResponseWriter, r *http.Request, refused bool) {
	if !refused && w.credentials.required() {
		view := w.loop.node.Cluster().View()
		if refused = view == nil; !refused {
			_, err := w.credentials.Load().Authenticate(httpapi.BearerToken(r), view)
			refused = err != nil
		}
	}
	bodyTime := limits.HTTPTransfer
	if refused {
		out.Header().Set("Connection", "close")
		bodyTime = refusedBodyTime
	}
	if r.ContentLength != 0 { // otherwise net/http is already reading, to notice a hang-up
		_ = http.NewResponseController(out).SetReadDeadline(time.Now().Add(bodyTime)) // fails only if closed
	}
}

// refuse answers in JSON, except to a person who opened the dashboard without TLS. Nothing else makes a connection unauthorized.
func refuse(out http.ResponseWriter, r *http.Request, refusal *errcode.Error) {
	if refusal.Code == errcode.Unauthorized && strings.Contains(r.Header.Get("Accept"), "text/html") {
		http.Error(out, "This node needs TLS. Open https://"+r.Host+"/ instead.", http.StatusUnauthorized)
		return
	}
	httpapi.WriteError(out, refusal)
}

func (w *web) isOperator(r *http.Request) bool {
	if !w.credentials.required() {
		return false
	}
	grant, err := w.authenticate(httpapi.BearerToken(r))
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
