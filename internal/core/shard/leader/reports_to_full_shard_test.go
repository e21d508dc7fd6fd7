package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAReportOvertakesTheResultsThatAFullShardRefusesAndCountsOnce(t *testing.T) {
	for name, fault := range map[string]func(*wideRig){
		"calm":      func(*wideRig) {},
		"elections": func(w *wideRig) { w.elect(0, true); w.elect(1, true) },
		"restart":   (*wideRig).restart,
		"replay":    (*wideRig).replay,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWideRig(t, 1, 2)
			w.view = topology.NewView(&catalog.State{Shards: 2, ClusterVersion: wire.LatestVersion, Spaces: []catalog.Space{{ID: space, Name: "default"}}})
			w.host.ListBag = func(uint64, tuple.Signature, func(error)) {}
			group := command.FanIn{ID: 7, Shard: 0, Members: 3}
			members := group
			members.Home = 1
			out := w.request(&command.Out{}).(*command.Out)
			out.Parcel = command.Parcel{Shard: 1, Runs: []command.Run{
				{Count: 1, Tuples: encode("last"), FanIn: group, Schedule: wire.Schedule{DelayMillis: wire.UntilGroupEnds}},
				{Count: 3, Tuples: append(append(encode("member", 1), encode("member", 2)...), encode("member", 3)...), FanIn: members, Schedule: wire.Schedule{Member: true}},
			}}
			require.Equal(t, command.Done, w.at(1, out).Outcome.Status)
			finish := func(pattern []byte, messages ...command.Message) {
				claim := w.at(1, w.request(&command.Take{Pattern: pattern, Lease: &wire.Lease{Millis: 3600_000}}))
				settle := command.SettleOne(command.Request{}, wire.EndFinish, claim.Outcome.Secret, "")
				settle.Messages = messages
				w.at(1, w.request(settle))
				w.pass(200 * time.Millisecond)
				fault(w)
				w.pass(200 * time.Millisecond)
			}
			finishOther := func() {
				w.at(1, w.request(outOf(item{"job", 0, 0})))
				finish(anyJobTuple, command.Seal(space, &command.Parcel{Runs: []command.Run{{Count: 1, Tuples: encode("result")}}}))
			}
			count := func(name string) uint64 {
				signature, _ := tuple.MustParsePattern(encode(name)).Signature()
				return w.shards[0].store.Bag(store.NewBagKey(space, wire.Waiting, signature)).Live
			}
			member := encode("member", tuple.Int)

			w.shards[0].diskFull = true
			finishOther()
			finish(member)
			finish(member)
			logged := len(w.shards[0].log)
			w.pass(time.Second)
			require.Len(t, w.shards[0].log, logged, "the full shard goes on logging")
			w.shards[0].diskFull = false
			w.pass(time.Second)
			require.EqualValues(t, 1, count("result"))
			require.Zero(t, count("last"), "a report has counted twice")

			w.shards[0].diskFull = true
			finishOther()
			finish(member)
			require.EqualValues(t, 1, count("last"))
			require.EqualValues(t, 1, count("result"))
		})
	}
}
