package cli_test

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWorkerWaitsOutAnOutageUntilItIsDrained(t *testing.T) {
	t.Parallel()
	const libraryLimit = 10 * time.Second
	s := newShell(t, startCluster(t))
	down, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer down.Close()
	require.NoError(t, down.SetDeadline(time.Now().Add(maxWait)))
	worker := s.start("work", `("job", ?int)`, "--addr", down.Addr().String(), "--", "true")
	nextTry := func() time.Time {
		conn, err := down.Accept()
		require.NoError(t, err, "the worker has given up")
		require.NoError(t, conn.Close())
		return time.Now()
	}
	first := nextTry()
	for last := first; last.Sub(first) <= libraryLimit; {
		last = nextTry()
	}
	worker.signal(syscall.SIGUSR1).exits(0)
}
