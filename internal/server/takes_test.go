package server_test

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// post writes an HTTP request and does not wait for its reply.
func (c *rawConn) post(token, operation, body string) *rawConn {
	c.write(fmt.Appendf(nil, "POST /v1/spaces/default/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		operation, token, len(body), body))
	return c
}

// answer returns the status 0 if the connection ends first.
func (c *rawConn) answer() (status int, body string) { return readAnswer(c.reader) }

func readAnswer(reader *bufio.Reader) (status int, body string) {
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		return 0, err.Error()
	}
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(text)
}

// awaitBlocked waits until so many requests wait at their leaders.
func (f *fixture) awaitBlocked(node int, want uint64) {
	f.t.Helper()
	f.eventually(func() bool {
		var bags struct{ Blocked []struct{ Waiters uint64 } }
		status, text := f.request(f.Addrs()[node], "/v1/bags", "", "Authorization", "Bearer "+f.token)
		var waiters uint64
		if status == http.StatusOK {
			require.NoError(f.t, json.Unmarshal([]byte(text), &bags))
		}
		for _, row := range bags.Blocked {
			waiters += row.Waiters
		}
		return status == http.StatusOK && waiters == want
	})
}

func (f *fixture) count(client *shardline.Client, pattern ...any) shardline.Counts {
	f.t.Helper()
	counts, err := client.Count(f.ctx, pattern)
	require.NoError(f.t, err)
	return counts
}

func TestHTTPRequestsOfANodeThatHasGoneLoseNothing(t *testing.T) {
	for signal, want := range map[syscall.Signal]int{syscall.SIGTERM: http.StatusServiceUnavailable, syscall.SIGKILL: 0} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			const bags = 12
			f := start(t, 3)
			producer := f.connectAs("", f.Addrs()[1])
			var callers []*rawConn
			var jobs []shardline.Tuple
			takeOf := func(bag int) string { return fmt.Sprintf(`{"pattern":[%d,"job"],"id":"take-%[1]d"}`, bag) }
			for bag := range bags {
				callers = append(callers, f.dial(0, nil).post("", "in", takeOf(bag)), f.dial(0, nil).post("", "claim", fmt.Sprintf(`{"pattern":[%d,"job"]}`, bag)))
				jobs = append(jobs, shardline.Tuple{bag, "job"}, shardline.Tuple{bag, "job"})
			}
			f.awaitBlocked(1, uint64(len(callers)))
			require.NoError(t, f.Signal(0, signal))
			<-f.Exited(0)
			for _, caller := range callers {
				status, body := caller.answer()
				require.Equal(t, want, status, body)
			}
			require.NoError(t, producer.OutMany(f.ctx, jobs))
			for bag := range bags {
				_, body := f.dial(1, nil).post("", "in", takeOf(bag)).answer()
				require.JSONEq(t, fmt.Sprintf(`{"tuple":[%d,"job"]}`, bag), body)
				require.EqualValues(t, 1, f.count(producer, bag, "job").Waiting, "the job of the claim is gone")
			}
		})
	}
}

func TestWaitingHTTPTakesAreServedInOrder(t *testing.T) {
	t.Parallel()
	f := start(t, 1)
	client := f.connect()
	var callers []*rawConn
	for i := range 6 { // Claims without an ID wait in another way than takes.
		operation, body := "in", fmt.Sprintf(`{"pattern":["job",{"any":"int"}],"id":"%d"}`, i)
		if i%2 == 0 {
			operation, body = "claim", `{"pattern":["job",{"any":"int"}]}`
		}
		callers = append(callers, f.dial(0, nil).post("", operation, body))
		f.awaitBlocked(0, uint64(i+1))
	}
	for i, caller := range callers {
		require.NoError(t, client.Out(f.ctx, shardline.Tuple{"job", i}))
		_, body := caller.answer()
		require.Contains(t, body, fmt.Sprintf(`"tuple":["job",%d]`, i))
	}
}

func TestAHangUpAfterFurtherBytesEndsTheTake(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 1)
	const health = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"
	for _, further := range []string{"\r\n", health} {
		caller := f.dial(0, f.tls).post(f.token, "in", `{"pattern":["job"],"id":"take"}`)
		f.awaitBlocked(0, 1)
		caller.write([]byte(further))
		require.NoError(t, caller.Close())
		f.awaitBlocked(0, 0)
	}

	pipelining := f.dial(0, f.tls).post(f.token, "in", `{"pattern":["job"],"id":"take"}`)
	f.awaitBlocked(0, 1)
	pipelining.write([]byte(health))
	f.mustRun("out", `("job",)`)
	for _, want := range []string{`{"tuple":["job"]}`, "ok"} {
		_, body := pipelining.answer()
		require.Equal(t, want, strings.TrimSpace(body))
	}
}

func TestRevokingATokenLosesNoTuple(t *testing.T) {
	t.Parallel()
	const callers, jobs = 16, 200_000
	f := startSecure(t, 3)
	root, addr := f.connect(), f.Addrs()[0]
	ways := map[string]func(token string, pattern shardline.Pattern) (take func() bool){
		"http": func(token string, pattern shardline.Pattern) func() bool {
			c := f.dial(0, f.tls)
			return func() bool {
				status, body := c.post(token, "in", fmt.Sprintf(`{"pattern":[%q],"id":%q}`, pattern[0], rand.Text())).answer()
				assert.Contains(t, []int{http.StatusOK, http.StatusUnauthorized}, status, body)
				return status == http.StatusOK
			}
		},
		"library": func(token string, pattern shardline.Pattern) func() bool {
			client := f.connectAs(token, addr)
			return func() bool {
				_, err := client.In(f.ctx, pattern)
				return err == nil
			}
		},
	}
	for name, connect := range ways {
		token, stock := f.newToken(name), make([]shardline.Tuple, jobs)
		for i := range stock {
			stock[i] = shardline.Tuple{name}
		}
		require.NoError(t, root.OutMany(f.ctx, stock))
		var taken atomic.Int64
		var loops sync.WaitGroup
		for range callers {
			take := connect(token, shardline.Pattern{name})
			loops.Go(func() {
				for take() {
					taken.Add(1)
				}
			})
		}
		f.eventually(func() bool { return taken.Load() > 10*callers })
		f.mustRun("token", "revoke", name)
		loops.Wait()
		require.EqualValues(t, jobs, taken.Load()+f.count(root, name).Waiting, name)
	}
}

func TestAVisitorWithoutATokenCannotKeepItsConnection(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 1)
	const unsentBody = "POST /v1/spaces/" + admin.DefaultSpace + "/out HTTP/1.1\r\nHost: localhost\r\nContent-Length: 10\r\n\r\n"
	plain, secure, healthy := f.dial(0, nil), f.dial(0, f.tls), f.dial(0, f.tls)
	for c, request := range map[*rawConn]string{plain: unsentBody, secure: unsentBody, healthy: "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"} {
		require.NoError(t, c.SetDeadline(time.Now().Add(maxWait/2)))
		c.write([]byte(request))
		status, body := c.answer()
		require.NotZero(t, status, body)
		c.requireEnd()
	}
}
