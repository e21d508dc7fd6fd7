package session

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const manyClaims = limits.Slots + limits.SpareSlots + 1000

func holdManyClaims(t *testing.T, s *Session, n *node) (claims []wire.ClaimID) {
	for secret := range uint64(manyClaims) {
		claims = append(claims, wire.ClaimID{Secret: secret + 1})
	}
	done := begin(t.Context(), s, claim)
	n.reply(n.expect(wire.OpClaim), wire.Reply{Claims: claims})
	require.NoError(t, (<-done).err)
	for synctest.Wait(); len(n.requests) > 0; {
		require.True(t, n.expect(wire.OpPing).Check)
	}
	return claims
}

// answerReleases takes several seconds in all.
func answerReleases(t *testing.T, n *node) {
	released := map[wire.ClaimID]bool{}
	for i := range manyClaims {
		if i%1000 == 0 {
			time.Sleep(settleWait / 3)
		}
		request := n.expect(wire.OpRelease)
		released[*request.Claim] = true
		n.reply(request, wire.Reply{})
	}
	require.Len(t, released, manyClaims)
}

func TestMoreClaimsThanSlotsAreAllReleased(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		s.Abandon(claim.Space, holdManyClaims(t, s, n))
		answerReleases(t, n)
		synctest.Wait()

		holdManyClaims(t, s, n)
		closed := make(chan error, 1)
		go func() { closed <- s.Close() }()
		answerReleases(t, n)
		require.NoError(t, <-closed)
	})
}

func TestCloseReportsReleasesThatItCouldNotSend(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		holdManyClaims(t, s, n)
		requireCode(t, errcode.OutcomeUnknown, s.Close())
	})
}

func TestARefusedResendMayHaveRunBefore(t *testing.T) {
	for code, request := range map[errcode.Code]wire.Request{errcode.Unauthorized: out, errcode.Overloaded: {Op: wire.OpAdmin, Name: admin.EmptySpace}} {
		script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
			done := begin(t.Context(), s, request)
			n.reply(n.expect(request.Op), wire.Reply{Code: string(code)})
			requireCode(t, code, (<-done).err)

			done = begin(t.Context(), s, request)
			n.expect(request.Op)
			n.crash()
			n = <-all.accepted
			n.reply(n.expect(request.Op), wire.Reply{Code: string(code)})
			requireCode(t, errcode.OutcomeUnknown, (<-done).err)
		})
	}
}

func TestANamedTakeThatWasResentTimesOut(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		take, timedOut := wire.Request{Op: wire.OpIn, Name: "a"}, wire.Reply{Code: string(errcode.Timeout)}
		done := begin(t.Context(), s, take)
		n.reply(n.expect(wire.OpIn), timedOut)
		requireCode(t, errcode.Timeout, (<-done).err)

		done = begin(t.Context(), s, take)
		require.True(t, n.expect(wire.OpIn).Fresh)
		n.crash()
		n = <-all.accepted
		resent := n.expect(wire.OpIn)
		require.False(t, resent.Fresh)
		n.reply(resent, timedOut)
		requireCode(t, errcode.Timeout, (<-done).err)
	})
}

func TestANamedTakeThatWasResentIsRefused(t *testing.T) {
	for _, refusal := range []errcode.Code{errcode.DiskFull, errcode.Overloaded} {
		script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
			take, refused := wire.Request{Op: wire.OpIn, Name: "a"}, wire.Reply{Code: string(refusal), Message: "no room"}
			done := begin(t.Context(), s, take)
			n.reply(n.expect(wire.OpIn), refused)
			requireCode(t, refusal, (<-done).err)

			done = begin(t.Context(), s, take)
			n.expect(wire.OpIn)
			unnamed := begin(t.Context(), s, wire.Request{Op: wire.OpClaim})
			n.expect(wire.OpClaim)
			n.crash()
			n = <-all.accepted
			n.reply(n.expect(wire.OpIn), refused)
			n.reply(n.expect(wire.OpClaim), refused)
			err := (<-done).err
			requireCode(t, refusal, err)
			require.ErrorContains(t, err, "no room")
			requireCode(t, refusal, (<-unnamed).err)
		})
	}
}
