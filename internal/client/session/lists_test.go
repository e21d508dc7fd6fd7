package session

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func holdClaims(t *testing.T, s *Session, n *node, count int) {
	claims := make([]wire.ClaimID, count)
	for i := range claims {
		claims[i].Secret = 1<<63 + uint64(i)
	}
	done := begin(t.Context(), s, wire.Request{Op: wire.OpClaim})
	n.reply(n.expect(wire.OpClaim), wire.Reply{Claims: claims, ClusterVersion: wire.OldestVersion})
	require.NoError(t, (<-done).err)
	for _, claim := range claims {
		s.HandOn(claim)
	}
}

func TestMoreClaimsThanAFrameHoldsAreAllListedAfterAReconnection(t *testing.T) {
	const count = 600_000
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		holdClaims(t, s, n, count)
		n.crash()
		select {
		case n = <-all.accepted:
		case <-time.After(time.Second):
			require.FailNow(t, "no node could read the greeting")
		}
		listed, list := map[wire.ClaimID]bool{}, n.hello.Claims
		n.reply(n.expect(wire.OpPing), wire.Reply{Code: string(errcode.Overloaded)})
		for {
			for _, claim := range list {
				listed[claim] = true
			}
			if len(listed) == count {
				return
			}
			ping := n.expect(wire.OpPing)
			require.False(t, ping.Check)
			n.reply(ping, wire.Reply{})
			list = ping.Claims
		}
	})
}

func TestClaimsThatHaveEndedElsewhereAreForgotten(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		holdClaims(t, s, n, wire.ListedClaims+1)
		first, second := n.expect(wire.OpPing), n.expect(wire.OpPing)
		require.True(t, first.Check)
		n.reply(first, wire.Reply{Claims: first.Claims})
		n.reply(second, wire.Reply{})
		synctest.Wait()
		n.crash()
		require.Equal(t, second.Claims, (<-all.accepted).hello.Claims)
	})
}
