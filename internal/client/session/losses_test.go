package session

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// endings counts how often it is told.
type endings int

func (e *endings) ClaimEnded() { *e++ }

func TestALostClaimsWatcherIsToldOnceWhicheverFrameComesFirst(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		claims := []wire.ClaimID{{Secret: 1}, {Secret: 2}, {Secret: 3}}
		done := begin(t.Context(), s, wire.Request{Op: wire.OpClaim})
		request := n.expect(wire.OpClaim)
		n.reply(&wire.Request{}, wire.Reply{Lost: claims[:1]})
		n.reply(request, wire.Reply{Claims: claims})
		require.NoError(t, (<-done).err)

		told := make([]endings, len(claims))
		for i, claim := range claims {
			s.WatchClaim(claim, &told[i])
			s.HandOn(claim)
		}
		require.Equal(t, []endings{1, 0, 0}, told)
		for range 2 {
			n.reply(&wire.Request{}, wire.Reply{Lost: claims[1:2]})
			synctest.Wait()
			require.Equal(t, []endings{1, 1, 0}, told)
		}
	})
}
