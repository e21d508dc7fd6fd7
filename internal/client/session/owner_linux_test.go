package session

import (
	"io"
	"net"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// listenAsOtherUser makes its socket on a thread that has another user's file-system ID. It
// welcomes every client, and sends on greeted whether the client had said anything.
func listenAsOtherUser(t *testing.T, host string) (addr string, greeted <-chan bool) {
	made, spoke := make(chan net.Listener, 1), make(chan bool, 8)
	go func() {
		runtime.LockOSThread() // The thread ends with its goroutine.
		_ = unix.Setfsuid(61002)
		listener, _ := net.Listen("tcp", net.JoinHostPort(host, "0"))
		made <- listener
	}()
	listener := <-made
	if listener == nil || unix.Geteuid() != 0 {
		t.Skip("this needs root, and the address ", host)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, err := conn.Read(make([]byte, 1))
			spoke <- err == nil
			_, _ = conn.Write(wire.AppendFrame(nil, &wire.Welcome{Version: wire.Version, ClusterVersion: wire.OldestVersion, Cluster: 1}))
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}
	}()
	return listener.Addr().String(), spoke
}

func TestAClientWithoutTLSRefusesAnotherUsersNode(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "127.0.0.9", "::1"} {
		t.Run(host, func(t *testing.T) {
			addr, greeted := listenAsOtherUser(t, host)
			_, err := Dial(t.Context(), Config{Addrs: []string{addr}})
			require.ErrorIs(t, err, &errcode.Error{Code: errcode.Forbidden})
			require.False(t, <-greeted)

			t.Setenv("SHARDLINE_CREDENTIALS", "")
			t.Setenv(trustVariable, "1")
			config, err := Config{Addrs: []string{addr}}.Resolve("")
			require.NoError(t, err)
			s, err := Dial(t.Context(), config)
			require.NoError(t, err)
			_ = s.Close()
		})
	}
}
