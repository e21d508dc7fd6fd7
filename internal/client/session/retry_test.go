package session

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var wonClaim = wire.Reply{Claims: []wire.ClaimID{{Shard: 1, Secret: 1}}}

// winLate has a named claim win after its caller has left, and returns that request.
func winLate(t *testing.T, s *Session, n *node) wire.Request {
	named := claim
	named.Name = "mine"
	cancel, done := giveUp(t, s, n, named)
	requireCode(t, errcode.OutcomeUnknown, (<-done).err)
	n.reply(cancel, wonClaim)
	n.expectNothing()
	return named
}

func TestANamedClaimThatWinsLateIsHeldForItsRetry(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		named := winLate(t, s, n)
		n.crash()
		n = <-all.accepted
		require.Equal(t, wonClaim.Claims, n.hello.Claims)
		done := begin(t.Context(), s, named)
		n.reply(n.expect(wire.OpClaim), wonClaim)
		require.NoError(t, (<-done).err)
		time.Sleep(2 * retryWait)
		n.expectNothing()
		require.Empty(t, all.accepted)
	})
}

func TestANamedClaimThatNobodyRetriesIsLeftToRunOut(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		winLate(t, s, n)
		n = <-all.accepted
		require.Empty(t, n.hello.Claims)
		winLate(t, s, n)
		require.NoError(t, s.Close())
		require.Nil(t, <-n.requests, "a release")
	})
}

func TestAnOutThatWasSentTwiceAsksWhetherItRanInADroppedSpace(t *testing.T) {
	for answer, want := range map[errcode.Code]errcode.Code{"": errcode.NoSpace, errcode.Timeout: errcode.OutcomeUnknown, errcode.NoSpace: errcode.OutcomeUnknown} {
		script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
			done := begin(t.Context(), s, out)
			n.expect(wire.OpOut)
			n.crash()
			n = <-all.accepted
			n.reply(n.expect(wire.OpOut), wire.Reply{Code: string(errcode.NoSpace)})
			inquiry := n.expect(wire.OpOut)
			require.True(t, inquiry.IsInquiry())
			n.reply(inquiry, wire.Reply{Code: string(answer)})
			requireCode(t, want, (<-done).err)
		})
	}
}

func TestANamedMoveThatWasSentTwiceMayHaveRunInADroppedSpace(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		done := begin(t.Context(), s, wire.Request{Op: wire.OpMove, Name: "move"})
		n.expect(wire.OpMove)
		n.crash()
		n = <-all.accepted
		n.reply(n.expect(wire.OpMove), wire.Reply{Code: string(errcode.NoSpace)})
		requireCode(t, errcode.OutcomeUnknown, (<-done).err)
	})
}

func TestStampsFollowAClockThatIsSetFarBack(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		for _, clock := range []uint64{testStamp + uint64(limits.StampLead.Milliseconds()), testStamp} {
			n.reply(&wire.Request{}, wire.Reply{Stamp: clock})
			synctest.Wait()
			begin(t.Context(), s, out)
			require.Equal(t, clock, n.expect(wire.OpOut).Stamp)
		}
	})
}
