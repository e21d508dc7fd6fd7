package shares_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/shares"
	"github.com/shardline/shardline/internal/sys/pace"
)

// campaign has jobs from one time on, each of which takes latency to claim. With a gap, they come one by one.
type campaign struct {
	share                      int
	length, latency, from, gap time.Duration
}

// play returns the part of all slot time between two moments that each campaign has used.
func play(t *testing.T, slots int, from, until time.Duration, campaigns ...campaign) (parts []float64) {
	used, busy := make([]atomic.Int64, len(campaigns)), make([]atomic.Bool, slots)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), until)
		defer cancel()
		var turns sync.WaitGroup
		start := time.Now()
		for i, space := range shares.NewPool(slots, len(campaigns)) {
			c, asked := campaigns[i], new(atomic.Int64)
			space.SetShare(c.share)
			for seed := range slots {
				turn, random := space.NewTurn(), rand.New(rand.NewPCG(uint64(i), uint64(seed)))
				turns.Go(func() {
					defer turn.Leave()
					for _, ok := turn.Await(ctx); ok && ctx.Err() == nil; _, ok = turn.Await(ctx) {
						turn.Ask()
						pace.Sleep(ctx, c.latency+max(c.from+time.Duration(asked.Add(1))*c.gap-time.Since(start), 0))
						slot, ok := turn.Begin(ctx)
						if !ok {
							continue
						}
						assert.False(t, busy[slot].Swap(true), "two jobs are in one slot")
						began, length := time.Since(start), c.length/2+time.Duration(random.Int64N(int64(c.length)))
						pace.Sleep(ctx, length)
						used[i].Add(int64(max(time.Since(start)-max(began, from), 0)))
						busy[slot].Store(false)
						turn.EndJob(length)
					}
				})
			}
		}
		turns.Wait()
	})
	for i := range used {
		parts = append(parts, float64(used[i].Load())/float64(until-from)/float64(slots))
	}
	return parts
}

func TestSlotTimeFollowsTheShares(t *testing.T) {
	const ms, s, minute = time.Millisecond, time.Second, time.Minute
	plain := campaign{share: 1, length: s, latency: ms}
	for name, c := range map[string]struct {
		slots       int
		from, until time.Duration
		campaigns   []campaign
		want        []float64
	}{
		"unequal shares":  {16, 0, minute, []campaign{plain, {share: 2, length: s}, {share: 5, length: s}}, []float64{0.125, 0.25, 0.625}},
		"unequal lengths": {8, 0, minute, []campaign{plain, {share: 1, length: 30 * ms}}, []float64{0.5, 0.5}},
		"one slot":        {1, 0, 10 * minute, []campaign{plain, {share: 3, length: 100 * ms}}, []float64{0.25, 0.75}},
		"an idle share":   {8, 0, minute, []campaign{plain, {share: 9, length: s, from: time.Hour}}, []float64{1, 0}},
		"a trickle":       {10, 0, minute, []campaign{plain, {share: 9, length: s, gap: s}}, []float64{0.9, 0.1}},
		"a latecomer":     {64, 62 * s, 64 * s, []campaign{plain, {share: 1, length: s, from: minute}}, []float64{0.5, 0.5}},
		"a latecomer behind long jobs": {
			64, 62 * minute, 64 * minute, []campaign{{share: 1, length: minute}, {share: 1, length: minute, from: time.Hour}}, []float64{0.5, 0.5},
		},
		"a far space": {1, 0, 5 * time.Hour, []campaign{{share: 1, length: minute}, {share: 1, length: minute, latency: 200 * ms}}, []float64{0.5, 0.5}},
	} {
		t.Run(name, func(t *testing.T) {
			parts := play(t, c.slots, c.from, c.until, c.campaigns...)
			require.InDeltaSlice(t, c.want, parts, 0.02, "%v", parts)
		})
	}
}
