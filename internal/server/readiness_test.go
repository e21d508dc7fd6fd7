package server_test

import (
	"net/http"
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
