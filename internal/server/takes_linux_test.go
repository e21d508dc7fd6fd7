package server_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline"
)

// fallSilent drops all that reaches the connection's socket, as the death of its machine would. Some kernels let only root do that.
func (c *rawConn) fallSilent() *net.TCPConn {
	socket := c.Conn.(*tls.Conn).NetConn().(*net.TCPConn)
	require.NoError(c.t, socket.SetKeepAlive(false))
	raw, err := socket.SyscallConn()
	require.NoError(c.t, err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(c.t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}))
	if errors.Is(err, unix.EPERM) && unix.Geteuid() != 0 {
		c.t.Skip("this kernel lets only root filter a socket")
	}
	require.NoError(c.t, err)
	return socket
}

func TestACallerWhoseMachineHasDiedTakesNothing(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 1)
	client := f.connect()
	caller := f.dial(0, f.tls).post(f.token, "in", `{"pattern":["job"]}`)
	f.awaitBlocked(0, 1)
	socket := caller.fallSilent()
	time.Sleep(50 * time.Millisecond) // The silence must be longer than doubtAfter.
	f.mustRun("out", `("job",)`)
	f.eventually(func() bool { return f.count(client, "job").Waiting == 0 })

	// This is what the machine would say once it is back, and spares the test ten seconds.
	require.NoError(t, socket.SetLinger(0))
	require.NoError(t, socket.Close())
	_, err := client.In(f.ctx, shardline.Pattern{"job"})
	require.NoError(t, err)
}

func TestHAProxyEndsTheTakeOfACallerWhoseMachineHasDied(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 3)
	caller := f.dialAddr(f.startHAProxy(), f.tls).post(f.token, "in", `{"pattern":["job"],"id":"take"}`)
	f.awaitBlocked(0, 1)
	caller.fallSilent()
	f.awaitBlocked(0, 0)
}

func TestHAProxyHasATakeWithNoIDRefused(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 3)
	client := f.connect()
	require.NoError(t, client.Out(f.ctx, shardline.Tuple{"job"}))
	status, _ := f.dialAddr(f.startHAProxy(), f.tls).post(f.token, "in", `{"pattern":["job"]}`).answer()
	require.Equal(t, http.StatusBadRequest, status)
	require.EqualValues(t, 1, f.count(client, "job").Waiting)
}

// HAProxy does not see a hang-up behind a body that it has not read, so it must read that without waiting for a node.
func TestHAProxyEndsTheTakeOfACallerThatHangsUpWhileItsNodeIsPaused(t *testing.T) {
	t.Parallel()
	const body = `{"pattern":["job"],"id":"take"}`
	f := startSecure(t, 3)
	caller := f.dialAddr(f.startHAProxy(), f.tls)
	for node := range 3 {
		require.NoError(t, f.Freeze(node))
	}
	caller.write(fmt.Appendf(nil, "POST /v1/spaces/default/in HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n"+
		"Expect: 100-continue\r\nContent-Length: %d\r\n\r\n", f.token, len(body)))
	status, _ := caller.answer()
	require.Equal(t, http.StatusContinue, status)
	caller.write([]byte(body))
	require.NoError(t, caller.Conn.(*tls.Conn).CloseWrite())
	status, _ = caller.answer()
	require.NotEqual(t, http.StatusOK, status)

	for node := range 3 {
		require.NoError(t, f.Signal(node, unix.SIGCONT))
	}
	client := f.connect()
	require.NoError(t, client.Out(f.ctx, shardline.Tuple{"job"}))
	f.awaitBlocked(0, 0)
	require.EqualValues(t, 1, f.count(client, "job").Waiting)
}
