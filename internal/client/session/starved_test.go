package session

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/sys/tcpio"
)

func TestANodeIsNotSilentWhileItsRepliesLieUnread(t *testing.T) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer port.Close()
	near, err := net.Dial("tcp", port.Addr().String())
	require.NoError(t, err)
	defer near.Close()
	far, err := port.Accept()
	require.NoError(t, err)
	defer far.Close()
	outlastsAMinute := func() bool {
		s, conn := &Session{}, &connection{raw: tcpio.Wrap(near), watchdog: watchdog{timer: time.NewTimer(time.Hour)}}
		for conn.due < time.Minute {
			if !s.checkNode(conn, conn.due) {
				return false
			}
		}
		return true
	}
	require.False(t, outlastsAMinute())
	_, err = far.Write([]byte("pong"))
	require.NoError(t, err)
	require.Eventually(t, outlastsAMinute, time.Minute, time.Millisecond)
}
