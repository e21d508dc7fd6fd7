package session

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

func answerAfter(t *testing.T, s *Session, n *node, wait time.Duration, times int) {
	for range times {
		done := begin(t.Context(), s, wire.Request{Op: wire.OpSettle})
		request := n.expect(wire.OpSettle)
		time.Sleep(wait)
		n.reply(request, wire.Reply{})
		require.NoError(t, (<-done).err)
	}
}

// timeToLeave freezes a node, and returns how long a request then waits for it.
func timeToLeave(t *testing.T, all *nodes, s *Session, n *node) time.Duration {
	n.change(func() { n.frozen = true })
	began := time.Now()
	begin(t.Context(), s, wire.Request{Op: wire.OpSettle})
	<-all.accepted
	return time.Since(began)
}

func TestANodeWhoseRepliesAreSlowGetsFewPingsAndIsStillLeftInTime(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		n.change(func() { n.pongDelay = 40 * time.Millisecond })
		answerAfter(t, s, n, 2*time.Second, 20)
		require.LessOrEqual(t, n.pingCount(), 3)
		require.Less(t, timeToLeave(t, all, s, n), 4*time.Second)
	})
}

func TestSlowRepliesBesidePromptPongsDoNotPutOffLeaving(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		n.change(func() { n.pongDelay = time.Millisecond })
		answerAfter(t, s, n, 2*time.Second, 3)
		require.Less(t, timeToLeave(t, all, s, n), 700*time.Millisecond)
	})
}

func TestANodeThatIsPromptAgainIsLeftAsSoonAsBefore(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		answerAfter(t, s, n, 2*time.Second, 2)
		answerAfter(t, s, n, time.Millisecond, 3)
		require.Less(t, timeToLeave(t, all, s, n), 700*time.Millisecond)
	})
}

func TestGoroutinesThatBeginTogetherShareALookUpButNotItsRefusal(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		var callers sync.WaitGroup
		lookUp := func(name string, wanted uint64) {
			callers.Go(func() {
				if id, _ := s.SpaceID(t.Context(), name); id != wanted {
					t.Errorf("%s has the ID %d, and not %d", name, id, wanted)
				}
			})
			synctest.Wait()
		}
		lookUp("old", 7)
		lookUp("old", 7)
		n.reply(n.expect(wire.OpSpace), wire.Reply{Space: 7})
		n.expectNothing()

		lookUp("new", 0)
		lookUp("new", 8)
		n.reply(n.expect(wire.OpSpace), wire.Reply{Code: "no_space"})
		n.reply(n.expect(wire.OpSpace), wire.Reply{Space: 8})
		callers.Wait()
	})
}

func TestAnAnsweredRequestBringsNoPingsForOneThatHasLongWaited(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		begin(t.Context(), s, wire.Request{Op: wire.OpWait})
		n.expect(wire.OpWait)
		time.Sleep(10 * time.Second)
		before := n.pingCount()
		for range 20 {
			answerAfter(t, s, n, time.Millisecond, 1)
			time.Sleep(2 * time.Second)
		}
		require.Equal(t, before, n.pingCount())
	})
}
