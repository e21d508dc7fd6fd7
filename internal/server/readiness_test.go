package server_test

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHAProxyServesTheShardsThatStillHaveALeader(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 4)
	front, client := f.startHAProxy(), f.connect()
	status := func(addr, path string) int {
		status, _ := f.request(addr, path, "")
		return status
	}
	f.eventually(func() bool { return !f.holds(client, f.Addrs()[0]) })
	f.Kill(2)
	f.Kill(3)
	for _, addr := range f.Addrs()[:2] {
		f.eventually(func() bool { return status(addr, "/readyz") == http.StatusServiceUnavailable })
		require.Equal(t, http.StatusOK, status(addr, "/readyz?shards=any"))
		require.Equal(t, http.StatusBadRequest, status(addr, "/readyz?shards=some"))
	}
	// The balancer checks each node once a second.
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(poll) {
		require.Equal(t, http.StatusOK, status(front, "/healthz"))
	}
}

// When a node's death leaves a shard without a leader, the other nodes may say so before the balancer
// has noticed the death. Stand-ins for the nodes fix that order.
func TestHAProxyPassesOverADeadNodeThatItStillTakesForTheOnlyReadyOne(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 1)
	pem := f.nodePEM()
	certificate, err := tls.X509KeyPair(pem, pem)
	require.NoError(t, err)
	var nodes [3]struct {
		*httptest.Server
		lacksLeader atomic.Bool
		checks      atomic.Int32
	}
	var addrs []string
	for i := range nodes {
		node := &nodes[i]
		node.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/readyz" && node.lacksLeader.Load() {
				node.checks.Add(1)
				if r.URL.Query().Get("shards") != "any" {
					w.WriteHeader(http.StatusServiceUnavailable)
				}
			}
		}))
		node.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
		node.StartTLS()
		t.Cleanup(node.Close)
		addrs = append(addrs, node.Listener.Addr().String())
	}
	front := f.startHAProxyFor(addrs)
	nodes[0].lacksLeader.Store(true)
	nodes[1].lacksLeader.Store(true)
	f.eventually(func() bool { return min(nodes[0].checks.Load(), nodes[1].checks.Load()) >= 4 })
	nodes[2].Close()
	for range nodes { // One of these is sent to the dead node first.
		status, answer := f.request(front, "/healthz", "")
		require.Equal(t, http.StatusOK, status, answer)
	}
}
