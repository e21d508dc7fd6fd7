package server_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline"
)

// fallSilent drops all that reaches the connection's socket, as the death of its machine would. Some kernels let only root do that.
func (c *rawConn) fallSilent() {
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
}

// The balancer passes bytes on and says nothing of itself. It accepts the reply, although its caller has vanished.
func TestARepeatRecoversATupleBehindASilentBalancer(t *testing.T) {
	t.Parallel()
	const body = `{"pattern":["job",{"any":"int"}],"id":"take"}`
	f := startSecure(t, 3)
	client := f.connect()
	front, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = front.Close() }()
	back := f.dial(0, nil)
	go func() {
		if accepted, err := front.Accept(); err == nil {
			defer func() { _ = accepted.Close() }()
			go func() { _, _ = io.Copy(back.Conn, accepted) }()
			_, _ = io.Copy(accepted, back.Conn)
		}
	}()
	caller := f.dialAddr(front.Addr().String(), f.tls).post(f.token, "in", body)
	f.awaitBlocked(0, 1)
	caller.fallSilent()
	require.NoError(t, client.OutMany(f.ctx, []shardline.Tuple{{"job", 1}, {"job", 2}}))
	f.eventually(func() bool { return f.count(client, "job", shardline.Int).Waiting == 1 })

	_, reply := f.dial(1, f.tls).post(f.token, "in", body).answer()
	require.JSONEq(t, `{"tuple":["job",1]}`, reply)
	require.EqualValues(t, 1, f.count(client, "job", shardline.Int).Waiting)
}

func TestHAProxyEndsTheTakeOfACallerWhoseMachineHasDied(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 3)
	caller := f.dialAddr(f.startHAProxy(), f.tls).post(f.token, "in", `{"pattern":["job"],"id":"take"}`)
	f.awaitBlocked(0, 1)
	caller.fallSilent()
	f.awaitBlocked(0, 0)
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
