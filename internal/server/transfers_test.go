package server_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// beginRequest sends a request's head and so much of its body, and returns what waits for the head of the reply.
// That wait is shorter than the node's patience with a silent caller.
func (f *fixture) beginRequest(line, token string, size, sent int) (status func() int) {
	return f.beginFramed(line, token, fmt.Sprint("Content-Length: ", size), strings.Repeat(" ", sent))
}

// beginChunked is beginRequest for a body of one chunk, whose length the head does not give.
func (f *fixture) beginChunked(line, token string, size, sent int) (status func() int) {
	body := fmt.Sprintf("%x\r\n%s", size, strings.Repeat(" ", sent))
	if sent == size {
		body += "\r\n0\r\n\r\n"
	}
	return f.beginFramed(line, token, "Transfer-Encoding: chunked", body)
}

func (f *fixture) beginFramed(line, token, framing, body string) (status func() int) {
	c := f.dial(0, f.tls)
	c.write(fmt.Appendf(nil, "%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n%s", line, f.Addrs()[0], token, framing, body))
	return func() int {
		require.NoError(f.t, c.SetReadDeadline(time.Now().Add(limits.HTTPTransfer/2)))
		reply, err := http.ReadResponse(bufio.NewReader(c.Conn), nil) //nolint:bodyclose // Closing would read it.
		require.NoError(f.t, err)
		return reply.StatusCode
	}
}

func TestATokenThatMayNotWriteIsRefusedBeforeItsBodyArrives(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 1)
	for _, token := range []string{f.newToken("reader", "--role", "read-only"), f.newToken("stranger", "--space", "other")} {
		require.Equal(t, http.StatusForbidden, f.beginRequest("POST /v1/spaces/default/values", token, 3*mebibyte, 1)())
		require.Equal(t, http.StatusForbidden, f.beginRequest("POST /v1/spaces/default/out", token, 3*mebibyte, 64<<10)())
	}
}

func TestOneTokensSlowUploadsHoldUpNoOtherAndEndWhenItIsRevoked(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 1, smallNode...)
	token := f.newToken("slow")
	var uploads []func() int
	for range 12 {
		uploads = append(uploads, f.beginRequest("POST /v1/spaces/default/values", token, 3*mebibyte, 1),
			f.beginRequest("POST /v1/spaces/default/out", token, 3*mebibyte, 64<<10))
	}
	require.Equal(t, http.StatusOK, f.beginRequest("POST /v1/spaces/default/values", f.token, mebibyte, mebibyte)())
	require.Equal(t, http.StatusBadRequest, f.beginRequest("POST /v1/spaces/default/out", f.token, 100_000, 100_000)(), "blanks are no JSON")
	f.mustRun("token", "revoke", "slow")
	for _, status := range uploads {
		require.Equal(t, http.StatusUnauthorized, status())
	}
}

func TestAStalledChunkedUploadHoldsUpNoOtherToken(t *testing.T) {
	t.Parallel()
	const out = "POST /v1/spaces/default/out"
	f := startSecure(t, 1, smallNode...)
	stalled := f.beginChunked(out, f.newToken("slow"), 100_000, 80_000)
	third := f.newToken("third")
	require.Equal(t, http.StatusBadRequest, f.beginChunked(out, f.token, 300_000, 300_000)(), "blanks are no JSON")
	require.Equal(t, http.StatusBadRequest, f.beginRequest(out, third, 5*mebibyte, 5*mebibyte)(), "blanks are no JSON")
	f.mustRun("token", "revoke", "slow")
	require.Equal(t, http.StatusUnauthorized, stalled())
}

func TestStalledDownloadsHoldUpNeitherTuplesNorSmallValues(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 1, smallNode...)
	large, err := f.connect().Put(f.ctx, bytes.NewReader(make([]byte, 32*mebibyte)))
	require.NoError(t, err)
	small, err := f.connect().Put(f.ctx, bytes.NewReader(make([]byte, 100_000)))
	require.NoError(t, err)
	for i := range 30 {
		if status := f.beginRequest("GET /v1/values/"+large, f.token, 0, 0); i < 6 {
			require.Equal(t, http.StatusOK, status())
		}
	}
	require.Equal(t, http.StatusOK, f.beginRequest("GET /v1/values/"+small, f.token, 0, 0)())
	require.Equal(t, http.StatusBadRequest, f.beginRequest("POST /v1/spaces/default/finish", f.token, 100_000, 100_000)(), "blanks are no JSON")
}

func TestALargeFinishPassesTheLoadsThatWaitForRoom(t *testing.T) {
	t.Parallel()
	f := start(t, 1, smallNode...)
	status, _ := f.request(f.Addrs()[0], "/v1/spaces/default/out", `{"tuple": ["job"]}`)
	require.Equal(t, http.StatusOK, status)
	_, answer := f.request(f.Addrs()[0], "/v1/spaces/default/claim", `{"pattern": ["job"], "lease_ms": 25000}`)
	var job struct{ Claim string }
	require.NoError(t, json.Unmarshal([]byte(answer), &job))
	for range 60 {
		c := f.open(0)
		c.write(c.frame(wire.Request{Op: wire.OpOut, Space: c.defaultSpace(), Tuples: make([]byte, 3_500_000)})[:1000])
		f.beginRequest("POST /v1/spaces/default/out", f.token, 3*mebibyte, 64<<10)
	}
	finish := fmt.Sprintf(`{"claim": %q, "tuple": ["result", %q]}`, job.Claim, strings.Repeat("a", 80_000))
	status, answer = f.request(f.Addrs()[0], "/v1/spaces/default/finish", finish)
	require.Equal(t, http.StatusOK, status, answer)
}
