package session

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var wonLate = wire.Reply{Tuples: won.Tuples, Count: 1, HeldBack: true}

// arrived returns the requests that have come so far.
func (n *node) arrived() (requests []*wire.Request) {
	for synctest.Wait(); len(n.requests) > 0; {
		requests = append(requests, <-n.requests)
	}
	return requests
}

// fillThrottle has a node hold takes back, and returns those that the session then keeps under way.
func fillThrottle(t *testing.T, s *Session, n *node) []*wire.Request {
	beginMany := func(count int) []*wire.Request {
		for range count {
			begin(t.Context(), s, take)
		}
		return n.arrived()
	}
	for _, request := range beginMany(2 * firstTakes) {
		n.reply(request, wonLate)
	}
	synctest.Wait()
	return beginMany(firstTakes)
}

func TestTakesWaitInTheSessionWhileTheirLikesAreHeldBack(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		underWay := fillThrottle(t, s, n)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, (<-begin(ctx, s, take)).err, &errcode.Error{Code: errcode.Timeout})
		require.Empty(t, n.arrived(), "the time-out cost the node nothing")

		otherPattern, named := take, take
		otherPattern.Pattern, named.Name = []byte("other"), "may have won"
		for _, passes := range []wire.Request{otherPattern, named, claim, out} {
			begin(t.Context(), s, passes)
			n.expect(passes.Op)
		}

		next := begin(t.Context(), s, take)
		n.expectNothing()
		n.reply(underWay[0], won)
		n.reply(n.expect(wire.OpIn), won)
		require.NoError(t, (<-next).err)
	})
}

func TestTheTakesUnderWayFollowTheNodesRoom(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		underWay := fillThrottle(t, s, n)
		for range 2000 {
			begin(t.Context(), s, take)
		}
		answerRounds := func(rounds int, reply wire.Reply) {
			for range rounds {
				synctest.Wait()
				for _, request := range underWay {
					n.reply(request, reply)
				}
				underWay = n.arrived()
			}
		}
		answerRounds(15, wonLate)
		require.Len(t, underWay, leastTakes)
		answerRounds(25, won)
		require.Greater(t, len(underWay), 10*firstTakes)
		time.Sleep(throttleMemory)
		answerRounds(10, won)
		require.Empty(t, underWay)
		s.mu.Lock()
		defer s.mu.Unlock()
		require.Empty(t, s.throttles)
	})
}

func TestNeitherALullNorTimeOutsLetTheNextBurstPass(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		for _, request := range fillThrottle(t, s, n) {
			n.reply(request, won)
		}
		synctest.Wait()
		for range 10 * firstTakes {
			begin(t.Context(), s, take)
		}
		for range 3 {
			underWay := n.arrived()
			require.Len(t, underWay, firstTakes)
			for _, request := range underWay {
				n.reply(request, wire.Reply{Code: string(errcode.Timeout)})
			}
		}
	})
}

func TestATakeThatWouldTimeOutOnItsWayLetsTheNextGo(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		underWay := fillThrottle(t, s, n)
		for i, timeout := range []time.Duration{250 * time.Millisecond, time.Minute} {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			numbered := take
			numbered.Max = uint32(i)
			begin(ctx, s, numbered)
			synctest.Wait()
		}
		time.Sleep(100 * time.Millisecond)
		n.reply(underWay[0], wonLate)
		n.reply(underWay[1], wonLate)
		require.EqualValues(t, 1, n.expect(wire.OpIn).Max)
	})
}

func TestTheFirstBurstWaitsInTheSessionUntilTheNodeShowsRoom(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		const burst = 2000
		setHeldBack := func(is bool) {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.holdsBack, n.pongDelay = is, 10*time.Millisecond
		}
		setHeldBack(true)
		for range burst {
			begin(t.Context(), s, take)
		}
		time.Sleep(time.Second)
		first := len(n.arrived())
		require.LessOrEqual(t, first, 2*manyOpen+2)

		setHeldBack(false)
		var later int
		for later == 0 {
			time.Sleep(time.Millisecond)
			later = len(n.arrived())
		}
		require.Less(t, later, first, "one pong doubles the limit once")
		time.Sleep(60 * time.Millisecond)
		require.Equal(t, burst, first+later+len(n.arrived()), "a crowd is parked in a few round trips, with no reply to any take")
	})
}

func TestTheFirstBurstToADistantNodeLeavesAtOnce(t *testing.T) {
	const burst = 2000
	// A slow greeting alone is no distance.
	for reply, leaveAtOnce := range map[time.Duration]bool{100 * time.Millisecond: true, time.Millisecond: false} {
		inBubble(t, func(t *testing.T, all *nodes) {
			all.pongDelay = 100 * time.Millisecond
			s := distantNode(t, all, all.pongDelay)
			defer func() { _ = s.Close() }()
			n := <-all.accepted
			done := begin(t.Context(), s, out)
			request := n.expect(wire.OpOut)
			time.Sleep(reply)
			n.reply(request, wire.Reply{})
			require.NoError(t, (<-done).err)
			for range burst {
				begin(t.Context(), s, take)
			}
			require.Equal(t, leaveAtOnce, len(n.arrived()) == burst)
		})
	}
}

func TestACrowdIsParkedWhileOtherRepliesKeepTheWatchdogQuiet(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		const crowd = 500
		n.mu.Lock()
		n.holdsBack = true
		n.mu.Unlock()
		for range crowd {
			begin(t.Context(), s, take)
		}
		time.Sleep(time.Millisecond)
		parked := len(n.arrived())
		n.mu.Lock()
		n.holdsBack = false
		n.mu.Unlock()
		for range 10 {
			begin(t.Context(), s, out)
			for _, request := range n.arrived() {
				if request.Op == wire.OpOut {
					n.reply(request, wire.Reply{})
				} else {
					parked++
				}
			}
			time.Sleep(pingAfter / 5)
		}
		require.Equal(t, crowd, parked)
	})
}

func TestTakesOfDifferentPatternsNeverWaitInTheSession(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		for i := range 10 * manyOpen {
			own := take
			own.Pattern = []byte(strconv.Itoa(i))
			begin(t.Context(), s, own)
		}
		require.Len(t, n.arrived(), 10*manyOpen)
	})
}

func TestTheNewestTakeGoesFirstOnceTheOldestHasUsedHalfItsTime(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		underWay := fillThrottle(t, s, n)
		for i := range 4 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			numbered := take
			numbered.Max = uint32(i)
			begin(ctx, s, numbered)
			time.Sleep(100 * time.Millisecond)
		}
		n.reply(underWay[0], won)
		require.EqualValues(t, 0, n.expect(wire.OpIn).Max)
		time.Sleep(300 * time.Millisecond)
		for i, next := range []int{3, 2, 1} { // None is passed over for good.
			n.reply(underWay[1+i], won)
			require.EqualValues(t, next, n.expect(wire.OpIn).Max)
		}
	})
}

func TestTakesKeepInStepWithOutsThatAreHeldBack(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		underWay := fillThrottle(t, s, n)
		for range 10 {
			begin(t.Context(), s, out)
		}
		outs := n.arrived()
		for range 100 {
			begin(t.Context(), s, take)
		}
		n.reply(outs[0], wire.Reply{HeldBack: true})
		for _, request := range underWay {
			n.reply(request, won)
		}
		require.Len(t, n.arrived(), leastTakes)
		for _, request := range outs[1:] {
			n.reply(request, wire.Reply{HeldBack: true})
		}
		more := len(n.arrived())
		require.Equal(t, len(outs)-1-leastTakes, more, "each out lets one take go")

		time.Sleep(time.Second)
		require.Len(t, n.arrived(), firstTakes-leastTakes-more, "the room comes back with no further reply")
	})
}

func TestATakeWhoseTimeEndsAsItsTurnComesIsNotSent(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		fillThrottle(t, s, n)
		ctx, cancel := context.WithCancel(t.Context())
		late := begin(ctx, s, take)
		synctest.Wait()
		s.mu.Lock()
		s.leaveThrottle(s.throttles[kindOf(&take)])
		cancel()
		s.mu.Unlock()
		require.ErrorIs(t, (<-late).err, context.Canceled)
		n.expectNothing()
	})
}

func TestClosingEndsTheTakesThatWaitInTheSession(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		fillThrottle(t, s, n)
		var waiting []<-chan outcome
		for range 10 * firstTakes {
			waiting = append(waiting, begin(context.Background(), s, take))
		}
		n.expectNothing()
		_ = s.Close()
		for _, done := range waiting {
			require.ErrorIs(t, (<-done).err, ErrClosed)
		}
	})
}
