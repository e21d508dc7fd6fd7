package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// caller sends requests on one connection, and reads their replies when it likes.
type caller struct {
	t *testing.T
	*net.TCPConn
	replies *bufio.Reader
}

func dialCaller(t *testing.T, addr string) *caller {
	conn, err := net.Dial("tcp", addr)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return &caller{t, conn.(*net.TCPConn), bufio.NewReader(conn)}
}

func (c *caller) send(path, body string) *caller {
	request, err := http.NewRequest("POST", "http://"+c.RemoteAddr().String()+path, strings.NewReader(body))
	require.NoError(c.t, err)
	require.NoError(c.t, request.Write(c))
	return c
}

func (c *caller) expect(status int, part string) {
	c.t.Helper()
	response, err := http.ReadResponse(c.replies, nil)
	require.NoError(c.t, err)
	defer func() { _ = response.Body.Close() }()
	reply, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, status, response.StatusCode, string(reply))
	require.Contains(c.t, string(reply), part)
}

func TestAPlainRequestThatWaitedAtANodeMissesALaterSpace(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 3, Shards: 2})
	a, frozen := firstNodeOf(t, cluster), cluster.Addrs()[2]
	a.must("PUT", lab, "{}")
	a.must("PUT", "/v1/spaces/other", "{}")
	plain := strings.NewReplacer("PIN", "", "JOBS", anyJob, "SPACE_ID|", "")
	for name, end := range spaceEndings {
		a.must("POST", "/v1/spaces/other/out", `{"tuple":["job",7]}`)
		requests := [][2]string{{"/v1/spaces/other/move", `{` + anyJob + `,"to_space":"lab"}`}}
		for _, op := range []string{"out", "in", "inp", "acknowledge", "update", "claim", "values", "requeue", "move"} {
			requests = append(requests, [2]string{lab + "/" + op, plain.Replace(replays[inLab+op][0])})
		}
		var late []*caller
		for range requests {
			late = append(late, dialCaller(t, frozen).send(lab+"/count", `{`+anyJob+`}`))
			late[len(late)-1].expect(http.StatusOK, "waiting")
		}
		require.NoError(t, cluster.Freeze(2))
		for i, r := range requests { // Each is sent on a connection that is in use, and on one that has not been accepted.
			late[i].send(r[0], r[1])
			late = append(late, dialCaller(t, frozen).send(r[0], r[1]))
		}
		end(a, "lab")
		a.beginCampaign()
		before := a.stateOfLab()

		require.NoError(t, cluster.Signal(2, syscall.SIGCONT))
		for _, c := range late {
			c.expect(http.StatusServiceUnavailable, "space_id")
		}
		require.Equal(t, before, a.stateOfLab(), name)
		late[0].send(lab+"/out", `{"tuple":["repeated",1]}`).expect(http.StatusOK, "{}")
		require.NoError(t, cluster.WaitReady(t.Context()))
	}
}

// endPromptly repeats an ending that took half a second, since it may then have stopped waiting for a starved node.
func endPromptly(a *api, end func(*api, string)) {
	for range 20 {
		began := time.Now()
		if end(a, "lab"); time.Since(began) < 500*time.Millisecond {
			return
		}
	}
	a.t.Fatal("every ending has waited in vain for some node")
}

func TestPlainRequestsGoOnAtEveryNodeAfterAnEmptying(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 3, Shards: 2})
	a := firstNodeOf(t, cluster)
	a.must("PUT", lab, "{}")
	var callers []*caller
	for _, addr := range cluster.Addrs() {
		callers = append(callers, dialCaller(t, addr))
	}
	for range 10 {
		for _, end := range spaceEndings {
			endPromptly(a, end)
			for i, c := range callers { // The campaign is run again with the same IDs.
				write := fmt.Sprintf(`{"tuple":["job",1],"id":"load-%d"}`, i)
				c.send(lab+"/out", write).expect(http.StatusOK, "{}")
				dialCaller(t, cluster.Addrs()[i]).send(lab+"/out", write).expect(http.StatusOK, "{}")
			}
			require.Contains(t, a.must("POST", lab+"/count", `{`+anyJob+`}`), `"waiting":3,`)
		}
	}
}
