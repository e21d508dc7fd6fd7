package s3test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7/pkg/signer"
)

// Fault is what a proxy does to one request.
type Fault int

// The faults.
const (
	None      Fault = iota
	Throttle        // It answers 503 SlowDown.
	Fail            // It answers 500.
	Drop            // It closes the connection, and the server sees nothing.
	LoseReply       // It closes the connection once the server has answered.
	CutBody         // It closes the connection halfway through the answer.
	Corrupt         // It changes a byte of an upload.
	Deny            // It answers 403.
	// IgnoreConditions takes the conditions off a request.
	IgnoreConditions
	NotFound  // It answers with a gateway's own 404.
	ErrorInOK // It answers 200, with an error as the body.
	PageInOK  // It answers 200, with a gateway's own page.
	EmptyOK   // It answers 200, with nothing.
	Full      // It answers that the store has no room.
)

// FalseReplies are the faults that pass for a success or an absence, though the server sees nothing.
var FalseReplies = []Fault{NotFound, ErrorInOK, PageInOK, EmptyOK}

// pageKeys is the most names that a proxy lets a listing have on one page.
const pageKeys = "3"

// Proxy passes requests on to a server, signed again, since it may have changed them.
type Proxy struct {
	URL    string
	server *Server
	decide atomic.Pointer[func(*http.Request) Fault]
}

// Proxy starts one that has no faults yet.
func (s *Server) Proxy(t *testing.T) *Proxy {
	p := &Proxy{server: s}
	p.Heal()
	listener := httptest.NewServer(p)
	t.Cleanup(listener.Close)
	p.URL = listener.URL
	return p
}

// Inject has decide choose the fault of each request. It is called from several goroutines, and may block.
func (p *Proxy) Inject(decide func(*http.Request) Fault) { p.decide.Store(&decide) }

// Heal ends the faults.
func (p *Proxy) Heal() { p.Inject(func(*http.Request) Fault { return None }) }

// Flaky fails the first try of each distinct request, with each passing fault in turn, starting at a given one.
func Flaky(first int) func(*http.Request) Fault {
	faults := []Fault{Throttle, LoseReply, CutBody, Fail, Corrupt, Drop}
	var lock sync.Mutex
	failed := map[string]bool{}
	return func(r *http.Request) Fault {
		lock.Lock()
		defer lock.Unlock()
		_, end, _ := strings.Cut(r.Header.Get("Range"), "-")
		request := fmt.Sprint(r.Method, r.URL, end, r.Header.Get("Content-Md5"))
		if failed[request] = !failed[request]; !failed[request] {
			return None
		}
		first++
		return faults[(first-1)%len(faults)]
	}
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code><Message>injected</Message></Error>", code) // The client may have left.
}

func (p *Proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	fault := (*p.decide.Load())(r)
	switch fault {
	case Throttle:
		refuse(w, http.StatusServiceUnavailable, "SlowDown")
	case Fail:
		refuse(w, http.StatusInternalServerError, "InternalError")
	case Deny:
		refuse(w, http.StatusForbidden, "AccessDenied")
	case NotFound:
		http.NotFound(w, r)
	case ErrorInOK:
		refuse(w, http.StatusOK, "InternalError")
	case PageInOK:
		_, _ = io.WriteString(w, "<html><body>Please sign in</body></html>") // The client may have left.
	case EmptyOK:
	case Full:
		refuse(w, http.StatusBadRequest, "QuotaExceeded")
	case Drop:
		panic(http.ErrAbortHandler)
	default:
		p.forward(w, r, body, fault)
	}
}

// forward goes on even if the client has left, as a request on its way does.
func (p *Proxy) forward(w http.ResponseWriter, r *http.Request, body []byte, fault Fault) {
	if fault == Corrupt && r.Method == http.MethodPut && len(body) > 0 {
		body[len(body)/2] ^= 1
	}
	out, _ := http.NewRequest(r.Method, "http://"+p.server.addr+r.URL.RequestURI(), bytes.NewReader(body)) // It was a valid request.
	if query := out.URL.Query(); query.Has("list-type") && !query.Has("max-keys") {
		out.URL.RawQuery += "&max-keys=" + pageKeys
	}
	out.Header = r.Header.Clone()
	out.Header.Del("Authorization")
	if fault == IgnoreConditions {
		out.Header.Del("If-Match")
		out.Header.Del("If-None-Match")
	}
	reply, err := http.DefaultTransport.RoundTrip(signer.SignV4(*out, accessKey, secretKey, "", region))
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer func() { _ = reply.Body.Close() }()
	answer, err := io.ReadAll(reply.Body)
	if err != nil || fault == LoseReply {
		panic(http.ErrAbortHandler)
	}
	maps.Copy(w.Header(), reply.Header)
	w.WriteHeader(reply.StatusCode)
	if fault == CutBody && len(answer) > 0 {
		_, _ = w.Write(answer[:len(answer)/2])
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}
	_, _ = w.Write(answer) // The client may have left.
}
