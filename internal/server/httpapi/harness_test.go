package httpapi

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

var description = sync.OnceValues(func() (*openapi3.T, error) { return openapi3.NewLoader().LoadFromData(openAPI) })

// api is a client of one node that checks every exchange against the OpenAPI description.
type api struct {
	t      *testing.T
	addr   string
	router routers.Router
	// succeeded holds the operations that have been answered with 200.
	succeeded map[string]bool
	// claim, unless it is empty, goes in each request's header.
	claim string
}

func startNode(t *testing.T) *api {
	t.Parallel()
	return firstNodeOf(t, clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4, Replicas: 1}))
}

func firstNodeOf(t *testing.T, cluster *localcluster.Cluster) *api {
	spec, err := description()
	require.NoError(t, err)
	router, err := legacy.NewRouter(spec)
	require.NoError(t, err)
	return &api{t, cluster.Addrs()[0], router, map[string]bool{}, ""}
}

// handler returns a Handler in the test's own process that is a client of the node.
func (a *api) handler() *Handler {
	h := New(func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", a.addr) }, allowAll, uploadBytes, NewUnwritten(16<<20))
	a.t.Cleanup(func() { _ = h.Close() })
	return h
}

func (a *api) do(method, path, body string) (status int, reply string) {
	a.t.Helper()
	request, err := http.NewRequest(method, "http://"+a.addr+path, strings.NewReader(body))
	require.NoError(a.t, err)
	if a.claim != "" {
		request.Header.Set(claimHeader, a.claim)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(a.t, err)
	defer func() { _ = response.Body.Close() }()
	data, err := io.ReadAll(response.Body)
	require.NoError(a.t, err)

	described := httptest.NewRequest(method, path, strings.NewReader(body))
	described.Header.Set("Content-Type", "application/json")
	input := &openapi3filter.RequestValidationInput{
		Request: described, Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
	}
	if input.Route, input.PathParams, err = a.router.FindRoute(described); response.StatusCode == http.StatusOK {
		require.NoError(a.t, err)
		require.NoError(a.t, openapi3filter.ValidateRequest(a.t.Context(), input))
		a.succeeded[input.Route.Operation.OperationID] = true
	}
	if err == nil {
		answer := &openapi3filter.ResponseValidationInput{RequestValidationInput: input, Status: response.StatusCode, Header: response.Header}
		require.NoError(a.t, openapi3filter.ValidateResponse(a.t.Context(), answer.SetBodyBytes(data)))
	}
	return response.StatusCode, strings.TrimSpace(string(data))
}

// ok runs an operation on the default space, which must succeed.
func (a *api) ok(operation, body string) string {
	a.t.Helper()
	status, reply := a.do("POST", "/v1/spaces/default/"+operation, body)
	require.Equal(a.t, http.StatusOK, status, reply)
	return reply
}

// version returns the key and value that a setting needs, with a comma.
func (a *api) version() string {
	a.t.Helper()
	status, reply := a.do("GET", "/v1/spaces/default", "")
	require.Equal(a.t, http.StatusOK, status, reply)
	return `"version":"` + decode[struct{ Version string }](a.t, reply).Version + `",`
}

// spaceID returns the query with which a space is emptied or dropped.
func (a *api) spaceID(name string) string {
	a.t.Helper()
	status, reply := a.do("GET", "/v1/spaces/"+name, "")
	require.Equal(a.t, http.StatusOK, status, reply)
	return "?space_id=" + decode[struct{ ID json.Number }](a.t, reply).ID.String()
}

// expect compares text, since a JSON comparison would take 1 for 1.0.
func (a *api) expect(operation, body, reply string) {
	a.t.Helper()
	require.Equal(a.t, reply, a.ok(operation, body))
}

func (a *api) refused(method, path, body string, status int, code, cause string) {
	a.t.Helper()
	got, reply := a.do(method, path, body)
	failure := decode[struct {
		Error struct{ Code, Message string }
	}](a.t, reply).Error
	require.Equal(a.t, status, got, reply)
	require.Equal(a.t, code, failure.Code, reply)
	require.Contains(a.t, failure.Message, cause)
}

func decode[T any](t *testing.T, text string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}

// job is a claimed or parked job in a reply.
type job struct {
	Claim    string
	Tuple    json.RawMessage
	Reads    json.RawMessage
	Failures uint32
	Error    string
}

const uploadBytes = 1 << 20

func allowAll(string, wire.Op, string) error { return nil }
