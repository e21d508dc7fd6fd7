package sockowner

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func connect(t *testing.T, host string) (dialled, accepted *net.TCPConn) {
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		t.Skipf("this machine has no %s: %v", host, err)
	}
	defer listener.Close()
	// A port that is bound by name is not shared with other connections.
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(host)}}
	near, err := dialer.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	far, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near.(*net.TCPConn), far.(*net.TCPConn)
}

func TestBothEndsOfOurOwnConnectionPass(t *testing.T) {
	require.NoError(t, Supported())
	for _, host := range []string{"127.0.0.1", "127.0.0.9", "::1"} {
		t.Run(host, func(t *testing.T) {
			dialled, accepted := connect(t, host)
			require.NoError(t, RequireSameUser(dialled))
			require.NoError(t, RequireSameUser(accepted))
			require.NoError(t, dialled.CloseWrite())
			require.NoError(t, RequireSameUser(accepted), "a client may end its request by closing one direction")
		})
	}
}

func TestAClosedSocketHasNoOwner(t *testing.T) {
	dialled, accepted := connect(t, "127.0.0.1")
	require.NoError(t, dialled.Close())
	require.Error(t, RequireSameUser(accepted))
}

func TestAListenerOnTheSamePortDoesNotStandInForAClosedSocket(t *testing.T) {
	dialled, accepted := connect(t, "127.0.0.1")
	require.NoError(t, dialled.SetLinger(0))
	require.NoError(t, dialled.Close())
	listener, err := net.Listen("tcp", dialled.LocalAddr().String())
	require.NoError(t, err)
	defer listener.Close()
	require.Error(t, RequireSameUser(accepted))
}
