package fleet

import (
	"crypto/rand"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// connectOver returns a line, and both ends of a connection over it.
func connectOver(t *testing.T, site Site) (l *line, near net.Conn, far *net.TCPConn) {
	t.Parallel()
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	l = newLine(newLink(site), 0, true, func(err error) { assert.NoError(t, err) })
	near, err = l.dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, accepted.SetDeadline(time.Now().Add(time.Minute)))
	t.Cleanup(func() { _, _ = near.Close(), accepted.Close() })
	return l, near, accepted.(*net.TCPConn)
}

func TestASlowLinkDeliversEverythingButNoSoonerThanItCan(t *testing.T) {
	_, near, far := connectOver(t, Site{RoundTrip: 200 * ms, Mbit: 8})
	sent, echoed := make([]byte, 100_000), make([]byte, 100_000)
	_, _ = rand.Read(sent)
	go func() {
		all, _ := io.ReadAll(io.LimitReader(far, int64(len(sent))))
		_, _ = far.Write(all)
	}()
	began := time.Now()
	_, err := near.Write(sent)
	require.NoError(t, err)
	_, err = io.ReadFull(near, echoed)
	require.NoError(t, err)
	require.Equal(t, sent, echoed)
	require.GreaterOrEqual(t, time.Since(began), 399*ms, "100 ms each way for the bytes, and the round trip")
}

func TestThePeersKernelHearsNothingOverACutLine(t *testing.T) {
	l, near, far := connectOver(t, Site{})
	l.cut()
	_, err := near.Write([]byte("lost"))
	require.NoError(t, err)
	require.NoError(t, near.Close())
	require.NoError(t, far.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 1}))
	_, err = far.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ETIMEDOUT)
}

func TestThePeerHearsOfASeveredLine(t *testing.T) {
	l, _, far := connectOver(t, Site{})
	l.sever()
	_, err := far.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestAConnectionOutlivesABriefCut(t *testing.T) {
	l, near, far := connectOver(t, Site{})
	l.cut()
	for _, end := range []net.Conn{near, far} {
		_, err := end.Write([]byte("late"))
		require.NoError(t, err)
	}
	l.mend()
	for _, end := range []net.Conn{near, far} {
		text, err := io.ReadAll(io.LimitReader(end, 4))
		require.NoError(t, err)
		require.Equal(t, "late", string(text))
	}
}
