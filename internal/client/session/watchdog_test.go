package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestThePatienceWithASilentNodeFollowsItsReplies(t *testing.T) {
	const quick, slow = 5 * time.Millisecond, 120 * time.Millisecond
	for name, c := range map[string]struct {
		usual, last time.Duration
		leftAfter   int
	}{
		"prompt":      {quick, quick, 225},
		"slow":        {slow, slow, 480},
		"lately slow": {quick, slow, 480},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
				exchange := func(took time.Duration) {
					done := begin(t.Context(), s, out)
					request := n.expect(wire.OpOut)
					time.Sleep(took)
					n.reply(request, wire.Reply{})
					require.NoError(t, (<-done).err)
					time.Sleep(10 * time.Second) // The worker runs its job.
				}
				for range 20 {
					exchange(c.usual)
				}
				n.change(func() { n.pongDelay = c.last })
				exchange(c.last)
				n.change(func() { n.frozen = true })
				start := time.Now()
				begin(t.Context(), s, out)
				(<-all.accepted).expect(wire.OpOut)
				require.InDelta(t, c.leftAfter, time.Since(start).Milliseconds(), 20)
			})
		})
	}
}
