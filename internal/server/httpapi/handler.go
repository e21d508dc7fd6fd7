// Package httpapi serves the tuple space as HTTP with JSON. It is an ordinary
// client of its node, so it has no routing, waiting or permission logic of its
// own. docs/reference/http.md and openapi.yaml describe it.
package httpapi

import (
	"context"
	_ "embed"
	"encoding/json"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

//go:embed openapi.yaml
var openAPI []byte

// Handler serves every path under /v1/.
type Handler struct {
	// AwaitMemory is called before a large body is read, or once its size is known. It may be replaced before the first request.
	AwaitMemory func(bytes int)

	mux       *http.ServeMux
	sessions  *pool
	rooms     rooms
	authorize Authorize
	waiters   waiters
	unwritten *Unwritten
}

// exchange is one HTTP request, with the session of its token.
type exchange struct {
	w       http.ResponseWriter
	r       *http.Request
	session *session.Session
	handler *Handler
	// waiting is the request's context, or a narrower one while it waits for a match.
	waiting context.Context
	// booking is set while the request holds room.
	booking *booking
	// namedSpace is the request's space_id, or 0.
	namedSpace uint64
}

// endpoint sends its own reply, unless it returns an error.
type endpoint func(*exchange) error

// New returns a handler that reaches its node through dial, which must give a
// connection that speaks the client protocol from the preamble on. Large bodies take
// turns, so that they have at most uploadBytes together, or one is alone. Large replies are counted in unwritten.
func New(dial func(ctx context.Context) (net.Conn, error), authorize Authorize, uploadBytes int64, unwritten *Unwritten) *Handler {
	h := &Handler{mux: http.NewServeMux(), sessions: newPool(dial), waiters: newWaiters(), rooms: newRooms(uploadBytes), authorize: authorize}
	h.unwritten, h.AwaitMemory = unwritten, func(int) {}
	allowed := map[string][]string{}
	for route, serve := range endpoints() {
		h.mux.Handle(route, h.withSession(checkingQuery(queryKeys[route], serve)))
		method, path, _ := strings.Cut(route, " ")
		allowed[path] = append(allowed[path], method)
	}
	for path, methods := range allowed {
		h.mux.Handle(path, wrongMethod(methods))
	}
	h.mux.HandleFunc("GET /v1/openapi.yaml", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/yaml")
		_, _ = w.Write(openAPI) // the client has left
	})
	h.mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		writeError(w, http.StatusNotFound, errcode.New(errcode.Invalid,
			"there is no path %.100q; use POST /v1/spaces/{space}/{operation} with one of %s", r.URL.Path, operationNames()))
	})
	return h
}

func endpoints() map[string]endpoint {
	routes := map[string]endpoint{
		"GET /v1/status":                serveStatus,
		"GET /v1/targets":               serveTargets,
		"GET /v1/bags":                  serveBags,
		"GET /v1/spaces":                serveSpaces,
		"GET /v1/spaces/{space}":        serveSpace,
		"PUT /v1/spaces/{space}":        createSpace,
		"PATCH /v1/spaces/{space}":      setSpace,
		"DELETE /v1/spaces/{space}":     dropSpace,
		"POST /v1/spaces/{space}/empty": emptySpace,

		"POST /v1/spaces/{space}/values":  putValue,
		"GET /v1/spaces/{space}/values":   listValues,
		"GET /v1/values/{ref}":            getValue,
		"DELETE /v1/values/{ref}":         deleteValue,
		"POST /v1/spaces/{space}/save":    saveState,
		"GET /v1/spaces/{space}/saved":    getState,
		"POST /v1/spaces/{space}/pause":   pause,
		"POST /v1/spaces/{space}/unpause": unpause,
	}
	for name, op := range operations {
		routes["POST /v1/spaces/{space}/"+name] = op.serve
	}
	return routes
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) { h.mux.ServeHTTP(w, r) }

// Interrupt cancels the requests in progress and refuses new ones. It does not block.
func (h *Handler) Interrupt() { h.sessions.stop(errStopping) }

// AwaitIdle returns once no request is under way, or ctx ends.
func (h *Handler) AwaitIdle(ctx context.Context) { h.sessions.awaitIdle(ctx) }

// Close interrupts the requests, and closes the sessions.
func (h *Handler) Close() error { return h.sessions.close() }

func (h *Handler) withSession(serve endpoint) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		borrowed, err := h.sessions.borrow(BearerToken(r))
		if err == nil {
			defer func() { h.sessions.giveBack(borrowed, err) }()
			ctx, leave := endWith(r.Context(), h.sessions.life)
			defer leave()
			x := &exchange{w: w, r: r.WithContext(ctx), session: borrowed.session, handler: h, waiting: ctx}
			defer x.leaveRoom()
			err = serve(x)
			err = explainEnding(x.waiting, err)
		}
		if err != nil {
			WriteError(w, err)
		}
	}
}

// BearerToken returns the request's token, or "".
func BearerToken(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

func wrongMethod(methods []string) http.HandlerFunc {
	allow := strings.Join(methods, ", ")
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Allow", allow)
		writeError(w, http.StatusMethodNotAllowed, errcode.New(errcode.Invalid, "this path takes %s, not %.20s", allow, r.Method))
	}
}

var statuses = map[errcode.Code]int{
	errcode.TooLarge:       http.StatusRequestEntityTooLarge,
	errcode.NoSpace:        http.StatusNotFound,
	errcode.NoValue:        http.StatusNotFound,
	errcode.WrongTag:       http.StatusConflict,
	errcode.Conflict:       http.StatusConflict,
	errcode.Exists:         http.StatusConflict,
	errcode.IDMismatch:     http.StatusConflict,
	errcode.ClaimLost:      http.StatusConflict,
	errcode.Shadowed:       http.StatusConflict,
	errcode.ScanLost:       http.StatusConflict,
	errcode.Overflow:       http.StatusConflict,
	noJobs:                 http.StatusConflict,
	pastUnknown:            http.StatusConflict,
	jobsLeft:               http.StatusConflict,
	errcode.DiskFull:       http.StatusTooManyRequests, // not 507: every refusal is a 4xx
	errcode.Overloaded:     http.StatusTooManyRequests,
	errcode.Unauthorized:   http.StatusUnauthorized,
	errcode.Forbidden:      http.StatusForbidden,
	errcode.Timeout:        http.StatusGatewayTimeout,
	errcode.OutcomeUnknown: http.StatusGatewayTimeout,
	errcode.Unavailable:    http.StatusServiceUnavailable,
}

// WriteError replies with err's code and message, and the status of that code.
func WriteError(w http.ResponseWriter, err error) {
	known := errcode.From(err)
	status, ok := statuses[known.Code]
	if !ok {
		status = http.StatusBadRequest
	}
	switch status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	}
	writeError(w, status, known)
}

func writeError(w http.ResponseWriter, status int, err *errcode.Error) {
	_ = write(w, status, object{"error": object{"code": err.Code, "message": err.Message}}) // the client has left
}

// object is a JSON object in a reply.
type object map[string]any

// write sends value as JSON. An error means that the client cannot have received all of it.
func write(w http.ResponseWriter, status int, value any) error {
	body := encodeBody(value)
	control := beginReply(w, status, len(body))
	if _, err := w.Write(body); err != nil {
		return err
	}
	return control.Flush()
}

func encodeBody(value any) []byte {
	body, ok := value.(json.RawMessage)
	if !ok {
		var err error
		if body, err = json.Marshal(value); err != nil {
			panic(err) // replies hold only plain values and JSON that was printed here
		}
	}
	return append(body, '\n')
}

// beginReply sends the head of a reply whose body has this size.
func beginReply(w http.ResponseWriter, status, size int) *http.ResponseController {
	header := w.Header()
	header.Set("Content-Type", "application/json")
	header.Set("Content-Length", strconv.Itoa(size))
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Now().Add(limits.HTTPTransfer)) // a closed connection fails at the write
	w.WriteHeader(status)
	return control
}
