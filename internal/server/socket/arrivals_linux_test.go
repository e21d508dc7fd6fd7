package socket

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInputKeepsTheMarkThatItCameAfter(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	port, err := NewPort(listener, 1)
	require.NoError(t, err)
	defer func() { _ = port.Close() }()
	far, err := net.Dial("tcp", port.Addr().String())
	require.NoError(t, err)
	defer func() { _ = far.Close() }()
	send := func(q *queue) {
		_, err := far.Write([]byte{0})
		require.NoError(t, err)
		require.NoError(t, q.raw.Read(q.look))
	}

	send(port.queue)
	port.Mark(2)
	raw, err := port.Accept()
	require.NoError(t, err)
	near := New(raw)
	defer near.Close()
	port.Follow(near)
	q := near.transport.queue.Load()
	read := func() uint64 {
		_, err := near.Stream().Read(make([]byte, 1))
		require.NoError(t, err)
		return near.ArrivedAfter()
	}
	require.EqualValues(t, 1, read(), "it waited to be accepted")

	port.Mark(3)
	send(q)
	port.Mark(4)
	require.EqualValues(t, 3, read(), "it waited to be read")

	port.Mark(5)
	send(q)
	require.EqualValues(t, 5, read())
	require.NoError(t, far.Close())
	require.NoError(t, q.raw.Read(q.look))
	require.EqualValues(t, 1, near.ArrivedAfter(), "its sender has left, and the network may have held it")
}

func TestAPortThatIsNeverEmptyMarksItsLaterConnections(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	port, err := NewPort(listener, 1)
	require.NoError(t, err)
	defer func() { _ = port.Close() }()
	waiting := uint64(0)
	connect := func() {
		far, err := net.Dial("tcp", port.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = far.Close() })
		for queued := waiting; waiting == queued; { // The port's side of the handshake may end later.
			require.NoError(t, port.queue.raw.Control(func(fd uintptr) { waiting, _ = backlog(fd) }))
		}
	}

	want := []uint64{1, 1, 2, 4, 4}
	for i, mark := range want {
		for earlier := want[max(i-1, 0)]; earlier < mark; earlier++ {
			port.Mark(earlier + 1)
		}
		connect()
	}
	var got []uint64
	for range want {
		conn, err := port.Accept()
		require.NoError(t, err)
		require.NoError(t, conn.Close())
		got = append(got, port.queue.taken.Load())
	}
	require.Equal(t, want, got)
}
