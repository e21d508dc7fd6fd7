package session

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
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
		s, conn := &Session{}, &connection{raw: tcpio.Wrap(near), watchdog: watchdog{timer: pace.Alarm{Ring: func() {}}}}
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

func TestALateTimerAddsLittleToTheWaitForASilentNode(t *testing.T) {
	const late = 4 * time.Second
	s, conn := &Session{outstanding: 1}, &connection{watchdog: watchdog{timer: pace.Alarm{Ring: func() {}}, askedAt: 1}}
	require.True(t, s.checkNode(conn, time.Second))
	woke := conn.due + late
	for at := woke; s.checkNode(conn, at); at = conn.due {
		require.Less(t, conn.due-woke, time.Second)
	}
}

func TestANodeThatIsStuckIsLeftSoonAfterItsLastReceipt(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		begin(t.Context(), s, take)
		time.Sleep(time.Minute)
		n.change(func() { n.frozen = true })
		n.reply(&wire.Request{}, wire.Reply{Receipt: true})
		heard := time.Now()
		<-all.accepted
		require.Less(t, time.Since(heard), 2*time.Second)
	})
}

func TestASlowNodeThatFreezesIsLeftInTimeForTheNextToAnswer(t *testing.T) {
	for _, pongDelay := range []time.Duration{300 * time.Millisecond, time.Second, 2 * time.Second} {
		script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
			begin(t.Context(), s, take)
			for _, delay := range []time.Duration{300 * time.Millisecond, time.Second, pongDelay} {
				n.change(func() { n.pongDelay = min(delay, pongDelay) })
				time.Sleep(20 * time.Second)
			}
			for pings := n.pingCount(); n.pingCount() == pings; {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(pongDelay)
			require.Equal(t, 1, all.dialCount())
			n.change(func() { n.frozen = true })
			frozen := time.Now()
			<-all.accepted
			require.Less(t, time.Since(frozen), 4*time.Second)
		})
	}
}
