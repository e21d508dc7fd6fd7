package socket

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/sys/deaf"
)

func TestOnlyTheOtherSidesOwnEndCountsAsClosedThere(t *testing.T) {
	vanish := func(t *testing.T, p *pair) {
		require.NoError(t, deaf.Set(p.rawFar, true))
		p.conn.setRetransmitLimit(time.Millisecond)
	}
	for name, c := range map[string]struct {
		end           func(*testing.T, *pair)
		isClosedThere bool
	}{
		"it closes": {func(t *testing.T, p *pair) { require.NoError(t, p.far.Close()) }, true},
		"it resets": {func(t *testing.T, p *pair) {
			require.NoError(t, p.rawFar.SetLinger(0))
			require.NoError(t, p.rawFar.Close())
		}, true},
		"this side closes": {func(_ *testing.T, p *pair) { p.conn.Close() }, false},
		"it vanishes": {func(t *testing.T, p *pair) {
			vanish(t, p)
			p.stage([]byte{1})
			p.writer.Release(true)
		}, false},
		"it vanishes, and a write finds that": {func(t *testing.T, p *pair) {
			vanish(t, p)
			p.conn.Pause()
			p.stage([]byte{1})
			p.writer.Release(true)
			// A pump's read may be under way in spite of the pause, and then finds it first.
			require.Eventually(t, func() bool { return p.conn.HungUp() || p.conn.IsClosed() }, maxWait, time.Millisecond)
			p.stage([]byte{2})
			p.writer.Release(true)
			p.conn.Resume()
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inEveryMode(t, func(t *testing.T, p *pair) {
				c.end(t, p)
				p.seen.awaitClosed(t)
				require.Equal(t, c.isClosedThere, p.conn.WasClosedThere())
			})
		})
	}
}
