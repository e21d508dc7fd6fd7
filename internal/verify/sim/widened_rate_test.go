package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestWideningABagDoesNotCountTheTimeOfItsRateTwice(t *testing.T) {
	playWideScript(t, 3, nil, func(w *wideScript) {
		const period = time.Minute
		jobs := encode("job", tuple.Int)
		start := func() time.Duration {
			w.operator.must(w.task, wire.Request{Op: wire.OpOut, Tuples: encode("job", 1)})
			claim := w.operator.start(wire.Request{Op: wire.OpClaim, Space: w.space, Pattern: jobs}, forever).wait(w.task).Claims[0]
			w.operator.must(w.task, wire.Request{Op: wire.OpFinish, Claim: &claim})
			return w.Now()
		}
		w.operator.mustSet(w.task, bagSetting(w.space, jobs, admin.BagChoice{Rate: 1 / period.Seconds()}))
		first := start()
		w.task.Sleep(period/2, period/2)
		w.operator.mustSet(w.task, bagSetting(w.space, jobs, admin.BagChoice{Width: "wide"}))
		require.InDelta(t, period.Seconds(), (start() - first).Seconds(), period.Seconds()/20)
	})
}
