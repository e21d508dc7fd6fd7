package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/stock"
	"github.com/shardline/shardline/internal/core/gateway/take"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const manyShards = 1024

// newWideRig has a keyed bag of jobs on manyShards.
func newWideRig(t *testing.T) *rig {
	r := newRig(t, wire.LatestVersion)
	r.showCatalog(nil)
	for shard := r.placement.Shards; shard < manyShards; shard++ {
		r.links.OpenServer(shard, rigLeader{r, shard})
	}
	return r
}

func (r *rig) showCatalog(members []catalog.Member) {
	keyed := catalog.Space{ID: 1, Name: "keyed", Keys: map[string]int{"job": 1}}
	r.view = topology.NewView(&catalog.State{Shards: manyShards, Members: members, Spaces: []catalog.Space{keyed}, ClusterVersion: wire.LatestVersion})
}

// takeCalls ends the turn, and returns all the calls that have been made.
func (r *rig) takeCalls() (calls []*leaderCall) {
	r.endTurn()
	calls, r.calls = r.calls, nil
	return calls
}

func TestATakeFromAFullBagAsksFewOfManyShards(t *testing.T) {
	r := newWideRig(t)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpIn, Pattern: anyJob})
	asks := r.takeCalls()
	require.Len(t, asks, take.FirstWidth)
	asks[0].answer(command.Answer{Outcome: command.Outcome{Status: command.Done}, Token: 1})
	offer := w.expectReply().Offer
	w.repeat(func(request *wire.Request) { request.Attempt = offer })
	expectCall[*command.Take](r)
	r.pass(500 * time.Millisecond)
	r.expectNoCall()
}

func TestATakeFromAnEmptyBagSoonWaitsOnEveryShard(t *testing.T) {
	r := newWideRig(t)
	r.connect(1).send(wire.Request{Op: wire.OpIn, Pattern: anyJob})
	asked := map[uint32]bool{}
	for range manyShards/kernel.FanWidth + 2 {
		asks := r.takeCalls()
		require.LessOrEqual(t, len(asks), kernel.FanWidth)
		for _, ask := range asks {
			asked[ask.shard] = true
			ask.answer(status(command.Dry))
		}
	}
	require.Len(t, asked, manyShards)
}

func TestSilentShardsKeepATakeFromNoOther(t *testing.T) {
	r := newWideRig(t)
	r.connect(1).send(wire.Request{Op: wire.OpIn, Pattern: anyJob})
	r.pass(time.Duration(manyShards/kernel.FanWidth+3) * take.AskTimeout)
	require.Len(t, r.takeCalls(), manyShards)
}

func TestEachOfManyGatewaysWatchesFewShardsAtOnceAndAllInTurn(t *testing.T) {
	r := newWideRig(t)
	members := make([]catalog.Member, 64)
	for i := range members {
		members[i] = catalog.Member{ID: uint64(i + 1), Addr: fmt.Sprint("host", i, ":7400"), State: catalog.Active}
	}
	r.showCatalog(members)
	w := r.connect(1)
	var watches []*leaderCall
	for len(watches) < manyShards {
		w.send(wire.Request{Op: wire.OpClaim, Pattern: anyJob})
		r.pass(stock.StockTick)
		for _, call := range r.takeCalls() {
			if _, ok := call.command.(*command.Supply); ok {
				watches = append(watches, call)
			}
		}
	}
	shards, waiting := map[uint32]bool{}, 0
	for _, call := range watches {
		shards[call.shard] = true
		if !call.withdrawn {
			waiting++
		}
	}
	require.Len(t, shards, manyShards)
	require.Equal(t, kernel.FanWidth, waiting)
}

func TestATakerThatAlwaysMeetsANewPoolReachesEveryShard(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, reached := r.connect(1), map[uint32]bool{}
	for range 4 * r.placement.Shards {
		w.send(wire.Request{Op: wire.OpIn, Pattern: encode(tuple.Any, 1)})
		asks := r.takeCalls()
		nearest := slices.MinFunc(asks, func(a, b *leaderCall) int { return cmp.Compare(a.shard, b.shard) })
		nearest.answer(command.Answer{Outcome: command.Outcome{Status: command.Done}, Token: 1})
		offer := w.expectReply().Offer
		w.repeat(func(request *wire.Request) { request.Attempt = offer })
		_, take := expectCall[*command.Take](r)
		take.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Count: 1, Tuples: encode("job", 1)}})
		w.expectReply()
		reached[take.shard] = true
		r.pass(10 * time.Second)
		r.takeCalls()
	}
	require.Len(t, reached, int(r.placement.Shards))
}

func TestAHeadStartKeepsATakeFromNoOtherShard(t *testing.T) {
	for name, end := range map[string]func(*rig, *leaderCall){
		"dry":    func(_ *rig, first *leaderCall) { first.answer(status(command.Dry)) },
		"silent": func(r *rig, _ *leaderCall) { r.pass(2 * take.AskTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, wire.LatestVersion)
			// A pattern's first pool gives no head start.
			earlier := r.connect(2)
			earlier.send(wire.Request{Op: wire.OpIn, Pattern: encode(tuple.Any, 1)})
			earlier.cancel()
			r.pass(10 * time.Second)
			r.takeCalls()

			r.connect(1).send(wire.Request{Op: wire.OpIn, Pattern: encode(tuple.Any, 1)})
			_, first := expectCall[*command.Reserve](r)
			r.expectNoCall()
			end(r, first)
			require.Len(t, r.takeCalls(), int(r.placement.Shards)-1)
		})
	}
}
