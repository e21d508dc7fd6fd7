package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// idleBytes is what the nodes send each other in five seconds, once they have settled.
func (w *wideScript) idleBytes() uint64 {
	w.task.Sleep(3*time.Second, 3*time.Second)
	before := w.Net.Bytes
	w.task.Sleep(5*time.Second, 5*time.Second)
	return w.Net.Bytes - before
}

func TestUnusedQuotasCostNothingAndStayExact(t *testing.T) {
	playWideScript(t, 3, nil, func(w *wideScript) {
		const quota = 100_000
		limited := func(n int) uint64 {
			space := w.operator.createSpace(w.task, admin.Space{Name: fmt.Sprint("s", n)})
			w.operator.admin(w.task, admin.SetSpace, admin.SpaceChange{Name: space.Name, MaxBytes: new(int64(quota))})
			require.Empty(t, w.operator.do(w.task, wire.Request{Op: wire.OpOut, Space: space.ID, Tuples: encode("kept", n)}).Code)
			return space.ID
		}
		limited(-1)
		w.space = limited(0)
		one := w.idleBytes()
		for n := 1; n < 100; n++ {
			limited(n)
		}
		require.Less(t, w.idleBytes(), 2*one)

		// These also take sizes out of the middle of the bookings, and put them back.
		before := w.Net.Bytes
		for _, bytes := range []int64{0, quota} {
			w.operator.admin(w.task, admin.SetSpace, admin.SpaceChange{Name: "s0", MaxBytes: &bytes})
			w.task.Sleep(time.Second, time.Second)
		}
		require.Less(t, w.Net.Bytes-before, one)

		// Each write goes to a shard that has heard of the others' only by what has changed.
		out := func(bag int) string {
			w.task.Sleep(time.Second, time.Second)
			return w.operator.do(w.task, wire.Request{Op: wire.OpOut, Space: w.space, Tuples: encode(fmt.Sprint("bag", bag), make([]byte, quota/10))}).Code
		}
		for bag := range 10 {
			require.Empty(t, out(bag))
		}
		for bag := range 10 {
			require.Equal(t, string(errcode.DiskFull), out(10+bag))
			w.operator.must(w.task, wire.Request{Op: wire.OpIn, Pattern: encode(fmt.Sprint("bag", bag), tuple.Bytes)})
			require.Empty(t, out(10+bag))
		}
	})
}

func TestAnUnusedSlowRateOfAWideBagCostsNothingAndStillEarnsItsNextStart(t *testing.T) {
	var names []string
	for n := range 20 {
		names = append(names, fmt.Sprint("job", n))
	}
	playWideScript(t, 3, names, func(w *wideScript) {
		const period = 4 * time.Minute
		start := func(name string) time.Duration {
			claim := w.operator.start(wire.Request{Op: wire.OpClaim, Space: w.space, Pattern: encode(name, tuple.Int)}, forever).wait(w.task).Claims[0]
			w.operator.must(w.task, wire.Request{Op: wire.OpFinish, Claim: &claim})
			return w.Now()
		}
		for _, name := range names {
			w.spread(name, 3)
			w.operator.mustSet(w.task, bagSetting(w.space, encode(name, tuple.Int), admin.BagChoice{Rate: 1 / period.Seconds()}))
		}
		before, startedAt := w.idleBytes(), map[string]time.Duration{}
		for _, name := range names {
			startedAt[name] = start(name)
		}
		least := w.idleBytes()
		for range 4 { // The claims' pools close, and some of these times are between two loans.
			least = min(least, w.idleBytes())
		}
		require.Less(t, least, 2*before)

		w.task.Sleep(period/2, period/2)
		require.InDelta(t, period.Seconds(), (start("job0") - startedAt["job0"]).Seconds(), period.Seconds()/20)
		w.task.Sleep(period/2, period/2)
		asked := w.Now()
		rested := start("job1")
		require.Less(t, rested-asked, time.Second)
		require.InDelta(t, period.Seconds(), (start("job1") - rested).Seconds(), period.Seconds()/20, "a full bucket has gained more")
	})
}
