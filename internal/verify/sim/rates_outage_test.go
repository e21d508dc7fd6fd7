package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// ratedScript has workers at every node on a wide bag with a rate, and checks every window against that.
type ratedScript struct {
	*wideScript
	rate   int
	starts []time.Duration
	// byShard counts the starts of the present window.
	byShard map[uint32]int
}

func playRatedScript(t *testing.T, rate int, script func(*ratedScript)) {
	playWideScript(t, 5, []string{"job"}, func(w *wideScript) {
		r := &ratedScript{wideScript: w, rate: rate, byShard: map[uint32]int{}}
		w.spread("job", 12*(20+10*rate))
		w.operator.mustSet(w.task, bagSetting(w.space, encode("job", tuple.Int), admin.BagChoice{Rate: float64(rate)}))
		for i := range 40 {
			c := w.newClientAt(w.servers[i%len(w.servers)])
			w.Spawn(func(t *world.Task) { r.work(t, c) })
		}
		w.task.Sleep(3*time.Second, 3*time.Second)
		script(r)
	})
}

func (r *ratedScript) work(t *world.Task, c *client) {
	for {
		claim := wire.Request{Op: wire.OpClaim, Space: r.space, Pattern: encode("job", tuple.Int)}
		claims := c.start(claim, forever).wait(t).Claims
		if len(claims) == 0 {
			continue
		}
		r.starts = append(r.starts, r.Now())
		r.byShard[claims[0].Shard]++
		first, _ := slices.BinarySearch(r.starts, r.Now()-rateWindow)
		if count := len(r.starts) - first; float64(count) > 10.35*float64(r.rate)+2 { // One more for each of two keepers.
			r.Failf("%d jobs started in 10 s, which passes the rate of %d", count, r.rate)
		}
		c.start(wire.Request{Op: wire.OpFinish, Space: r.space, Claim: &claims[0]}, forever).wait(t)
	}
}

// nextWindow returns the part of the rate that a window reaches, once a change has settled.
func (r *ratedScript) nextWindow() float64 {
	r.task.Sleep(rateWindow, rateWindow)
	before := len(r.starts)
	clear(r.byShard)
	r.task.Sleep(rateWindow, rateWindow)
	return float64(len(r.starts)-before) / float64(10*r.rate)
}

func TestAWideBagWithARateGoesOnWhileItsHomeIsDown(t *testing.T) {
	for name, rate := range map[string]int{"slow": 2, "fast": 40} {
		t.Run(name, func(t *testing.T) {
			playRatedScript(t, rate, func(r *ratedScript) {
				r.stopHomeOf("job")
				var live float64
				for shard := range uint32(12) {
					if r.hasMajority(shard) {
						live++
					}
				}
				require.InDelta(t, live/12, r.nextWindow(), 0.1, "the shards that are up do not get their part of the rate")
				r.restartAll()
				require.InDelta(t, 1, r.nextWindow(), 0.1, "the home has not got the whole rate back")
			})
		})
	}
}

func TestBothSidesOfAPartitionShareAWideBagsRate(t *testing.T) {
	playRatedScript(t, 40, func(r *ratedScript) {
		view := r.servers[0].node.Cluster().View()
		var side []*world.Machine
		for _, v := range r.servers {
			if slices.Contains(view.Replicas(r.homeOf("job"))[:2], v.id) {
				side = append(side, v.Machine)
			}
		}
		heal := r.Net.Isolate(side...)
		require.Greater(t, r.nextWindow(), 0.9, "one side has stopped: %v", r.byShard)
		heal()
		require.Greater(t, r.nextWindow(), 0.9)
	})
}
