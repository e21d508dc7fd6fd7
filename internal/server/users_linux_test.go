package server_test

import (
	"bufio"
	"net"
	"net/http"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const otherUser = 61002

// dialAsOtherUser makes its socket on a thread that has another user's file-system ID,
// which is what gives a socket its owner. The thread ends with its goroutine.
func dialAsOtherUser(t *testing.T, addr string) net.Conn {
	if os.Geteuid() != 0 {
		t.Skip("acting as a second user needs root")
	}
	var conn net.Conn
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := unix.Setfsuid(otherUser)
		if err == nil {
			conn, err = net.Dial("tcp", addr)
		}
		done <- err
	}()
	require.NoError(t, <-done)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func statusForOtherUser(t *testing.T, addr, path string) int {
	conn := dialAsOtherUser(t, addr)
	_, err := conn.Write([]byte("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	return response.StatusCode
}

func TestANodeWithoutCredentialsServesOnlyItsOwnUser(t *testing.T) {
	f := start(t, 1)
	addr := f.Addrs()[0]
	f.roundTrip(f.connectAs("", addr))
	for path, want := range map[string]int{"/healthz": 200, "/readyz": 200, "/": 403, "/v1/status": 403, "/metrics": 403, "/debug/pprof/heap": 403} {
		require.Equal(t, want, statusForOtherUser(t, addr, path), path)
	}

	const greeting = `{"version":1,"addr":"127.0.0.1:1","to":"listener"}`
	for name, opening := range map[string][]byte{
		"client": wire.AppendFrame([]byte(wire.ClientPreamble), &wire.Hello{Version: wire.Version, Client: 1}),
		"peer":   []byte(wire.PeerPreamble + "\x00\x00\x00" + string(rune(len(greeting))) + greeting),
	} {
		conn := dialAsOtherUser(t, addr)
		_, err := conn.Write(opening)
		require.NoError(t, err)
		answer, _ := bufio.NewReader(conn).ReadString(0xff) // read until the node hangs up
		require.Contains(t, answer, "serves only its own user", name)
		require.True(t, name == "peer" || strings.Contains(answer, string(errcode.Forbidden)))
	}
}

func TestTrustLocalUsersLetsOtherUsersIn(t *testing.T) {
	f := start(t, 1, "--trust-local-users")
	require.Equal(t, 200, statusForOtherUser(t, f.Addrs()[0], "/v1/status"))
}

func TestDevNeverTakesAnotherClusterForItsOwn(t *testing.T) {
	f := start(t, 1)
	_, port, err := net.SplitHostPort(f.Addrs()[0])
	require.NoError(t, err)
	output := f.mustRefuse("dev", "--nodes", "1", "--port", port, "--data", t.TempDir())
	require.Contains(t, output, "is in use")
	require.NotContains(t, output, "ready 127")
}
