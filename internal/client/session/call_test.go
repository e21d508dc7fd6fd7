package session

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var (
	take  = wire.Request{Op: wire.OpIn, Space: 3, Pattern: []byte("pattern")}
	out   = wire.Request{Op: wire.OpOut, Space: 3, Tuples: []byte("tuple")}
	claim = wire.Request{Op: wire.OpClaim, Space: 3, Pattern: []byte("pattern")}
	won   = wire.Reply{Tuples: []byte("prize"), Count: 1}
)

func requireCode(t *testing.T, code errcode.Code, err error) {
	t.Helper()
	require.Error(t, err)
	require.Equal(t, code, errcode.From(err).Code, "%v", err)
}

func TestSlotsAreReusedWithHigherSeq(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		blocked := begin(t.Context(), s, take)
		first := n.expect(wire.OpIn)
		for seq := uint64(1); seq <= 3; seq++ {
			done := begin(t.Context(), s, out)
			request := n.expect(wire.OpOut)
			require.NotEqual(t, first.Slot, request.Slot)
			require.Equal(t, seq, request.Seq)
			n.reply(&wire.Request{Slot: request.Slot, Seq: seq + 1}, wire.Reply{Code: "invalid"})
			n.reply(&wire.Request{Slot: 99, Seq: seq}, wire.Reply{Code: "invalid"})
			n.reply(request, wire.Reply{})
			require.NoError(t, (<-done).err)
		}
		n.reply(first, won)
		require.Equal(t, won.Tuples, (<-blocked).reply.Tuples)
	})
}

func TestResendsUnchangedWithItsLastAttempt(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		time.Sleep(2 * time.Second)
		done := begin(t.Context(), s, take)
		first := n.expect(wire.OpIn)
		require.EqualValues(t, testStamp+2000, first.Stamp)

		time.Sleep(time.Second)
		offer := &wire.Attempt{Number: 1, Shard: 5, Reservation: 9}
		n.reply(first, wire.Reply{Offer: offer})
		commit := n.expect(wire.OpIn)
		require.Equal(t, offer, commit.Attempt)
		require.EqualValues(t, testStamp+3000, commit.Stamp)

		crashed := time.Now()
		n.crash()
		next := <-all.accepted
		require.NotEqual(t, n.addr, next.addr)
		require.Equal(t, n.hello.Client, next.hello.Client)
		require.Equal(t, commit, next.expect(wire.OpIn))
		require.Zero(t, time.Since(crashed))
		next.reply(commit, won)
		require.NoError(t, (<-done).err)

		begin(t.Context(), s, take)
		require.GreaterOrEqual(t, next.expect(wire.OpIn).Stamp, commit.Stamp, "the new node's clock is behind")
	})
}

func TestHintIsUsedOnceByTheSameTakeInTime(t *testing.T) {
	hint := &wire.Attempt{Number: 1, Shard: 4}
	named, otherPattern, otherSpace := take, take, take
	named.Name, otherPattern.Pattern, otherSpace.Space = "n", []byte("other"), 4
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		run := func(request wire.Request, hint *wire.Attempt) *wire.Attempt {
			done := begin(t.Context(), s, request)
			sent := n.expect(request.Op)
			n.reply(sent, wire.Reply{Hint: hint})
			require.NoError(t, (<-done).err)
			return sent.Attempt
		}
		require.Nil(t, run(take, hint))
		require.Nil(t, run(named, nil))
		require.Nil(t, run(otherPattern, nil))
		require.Nil(t, run(otherSpace, nil))
		require.Equal(t, hint, run(take, nil))
		require.Nil(t, run(take, hint))
		time.Sleep((wire.HintMillis + 1) * time.Millisecond)
		require.Nil(t, run(take, nil))
	})
}

func TestOnlyAClaimsFirstCopyIsFresh(t *testing.T) {
	hint, claim := &wire.Attempt{Number: 1, Shard: 4}, take
	claim.Op = wire.OpClaim
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		done := begin(t.Context(), s, claim)
		n.reply(n.expect(wire.OpClaim), wire.Reply{Hint: hint})
		require.NoError(t, (<-done).err)
		time.Sleep(time.Minute)
		done = begin(t.Context(), s, claim)
		first := n.expect(wire.OpClaim)
		require.Equal(t, hint, first.Attempt)
		require.True(t, first.Fresh)
		n.crash()
		n, first.Fresh = <-all.accepted, false
		require.Equal(t, first, n.expect(wire.OpClaim))
		n.reply(first, wire.Reply{})
		require.NoError(t, (<-done).err)
	})
}

// giveUp starts a request and lets its context end. It returns the Cancel.
func giveUp(t *testing.T, s *Session, n *node, request wire.Request) (*wire.Request, <-chan outcome) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	t.Cleanup(cancel)
	done := begin(ctx, s, request)
	want := n.expect(request.Op)
	want.Cancel, want.Fresh = true, false
	require.Equal(t, want, n.expect(request.Op))
	return want, done
}

func TestConfirmedCancelIsATimeout(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		cancel, done := giveUp(t, s, n, take)
		n.reply(cancel, wire.Reply{Offer: &wire.Attempt{Number: 1}})
		n.expectNothing()
		n.reply(cancel, wire.Reply{Code: string(errcode.Timeout)})
		err := (<-done).err
		requireCode(t, errcode.Timeout, err)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestTakeThatBeatsItsCancelIsReturned(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		cancel, done := giveUp(t, s, n, take)
		n.reply(cancel, won)
		require.Equal(t, won.Tuples, (<-done).reply.Tuples)
	})
}

func TestASettingThatIsGivenUpIsCancelled(t *testing.T) {
	for _, request := range []wire.Request{{Op: wire.OpSetBag}, {Op: wire.OpAdmin, Name: admin.Unpause}, {Op: wire.OpAdmin, Name: admin.SetSpace}} {
		script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
			cancel, done := giveUp(t, s, n, request)
			n.reply(cancel, wire.Reply{Code: string(errcode.OutcomeUnknown)})
			requireCode(t, errcode.OutcomeUnknown, (<-done).err)
		})
	}
}

func TestReadTimesOutAtOnce(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		start := time.Now()
		_, done := giveUp(t, s, n, wire.Request{Op: wire.OpRd})
		requireCode(t, errcode.Timeout, (<-done).err)
		require.Equal(t, time.Second, time.Since(start))
	})
}

func TestADiscardedTupleIsNotPutBackAsAWaitingOne(t *testing.T) {
	for _, area := range []wire.Area{wire.Delayed, wire.Parked} {
		script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
			discard := take
			discard.Area = area
			cancel, done := giveUp(t, s, n, discard)
			requireCode(t, errcode.OutcomeUnknown, (<-done).err)
			n.reply(cancel, won)
			n.expectNothing()
		})
	}
}

func TestUnknownNamedTakeKeepsItsTupleForTheRetry(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		named := take
		named.Name = "mine"
		cancel, done := giveUp(t, s, n, named)
		requireCode(t, errcode.OutcomeUnknown, (<-done).err)
		n.reply(cancel, won)
		n.expectNothing()
	})
}

func TestUnknownClaimIsReleased(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		cancel, done := giveUp(t, s, n, claim)
		requireCode(t, errcode.OutcomeUnknown, (<-done).err)
		ids := []wire.ClaimID{{Shard: 1, Secret: 1}, {Shard: 1, Secret: 2}}
		n.reply(cancel, wire.Reply{Claims: ids})
		require.Equal(t, ids, []wire.ClaimID{*n.expect(wire.OpRelease).Claim, *n.expect(wire.OpRelease).Claim})
	})
}

func TestUnsentRequestIsUnavailableAndNeverSent(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		all.goDown()
		n.crash()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := (<-begin(ctx, s, out)).err
		requireCode(t, errcode.Unavailable, err)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorContains(t, err, "connection refused")
		all.comeUp()
		(<-all.accepted).expectNothing()
	})
}

func TestCloseSaysWhatIsKnown(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		taking := begin(t.Context(), s, take)
		n.expect(wire.OpIn)
		writing := begin(t.Context(), s, out)
		n.expect(wire.OpOut)
		closed := make(chan error)
		go func() { closed <- s.Close() }()
		cancel := n.expect(wire.OpIn)
		require.True(t, cancel.Cancel)
		n.reply(cancel, wire.Reply{Code: string(errcode.Timeout)})

		requireCode(t, errcode.Unavailable, (<-taking).err)
		err := (<-writing).err
		requireCode(t, errcode.OutcomeUnknown, err)
		require.NotErrorIs(t, err, ErrClosed, "that code promises no effect")
		requireCode(t, errcode.OutcomeUnknown, <-closed)
		requireCode(t, errcode.Unavailable, (<-begin(t.Context(), s, out)).err)
	})
}

func TestNoSpaceDropsTheCachedID(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		for _, want := range []uint64{take.Space, take.Space + 1} {
			go func() { n.reply(n.expect(wire.OpSpace), wire.Reply{Space: want}) }()
			for range 2 {
				id, err := s.SpaceID(t.Context(), "s")
				require.NoError(t, err)
				require.Equal(t, want, id)
			}
			done := begin(t.Context(), s, take)
			n.reply(n.expect(wire.OpIn), wire.Reply{Code: string(errcode.NoSpace)})
			requireCode(t, errcode.NoSpace, (<-done).err)
		}
	})
}

func TestLimitsAreRefusedBeforeSending(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		requireCode(t, errcode.TooLarge, (<-begin(t.Context(), s, wire.Request{Op: wire.OpOut, Tuples: make([]byte, limits.FrameBytes)})).err)
		n.expectNothing()
		for range limits.Slots {
			begin(context.Background(), s, wire.Request{Op: wire.OpRd})
		}
		synctest.Wait()
		requireCode(t, errcode.Overloaded, (<-begin(t.Context(), s, take)).err)
	})
}

func TestBlockedCallsLeaveSlotsForOthers(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		for range limits.Slots {
			begin(context.Background(), s, wire.Request{Op: wire.OpRd})
		}
		synctest.Wait()
		require.Len(t, n.requests, limits.Slots)
		for range limits.Slots {
			n.expect(wire.OpRd)
		}
		requireCode(t, errcode.Overloaded, (<-begin(t.Context(), s, wire.Request{Op: wire.OpIn})).err)
		done := begin(t.Context(), s, out)
		n.reply(n.expect(wire.OpOut), wire.Reply{})
		require.NoError(t, (<-done).err)

		for range 20_480 - limits.Slots {
			begin(context.Background(), s, out)
		}
		synctest.Wait()
		require.Len(t, n.requests, limits.SpareSlots)
		requireCode(t, errcode.Overloaded, (<-begin(t.Context(), s, out)).err)
		n.reply(n.expect(wire.OpOut), wire.Reply{})
		synctest.Wait()
		begin(context.Background(), s, out)
		synctest.Wait()
		require.Len(t, n.requests, limits.SpareSlots, "a freed slot is used again")
	})
}
