package session

import (
	"context"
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
