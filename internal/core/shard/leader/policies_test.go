package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/policy"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// strictView has every setting of gateSettings, and a quota of one byte.
func strictView(version uint64, clusterVersion uint32) *topology.View {
	state := gateCatalog()
	state.Version, state.ClusterVersion = version, clusterVersion
	for _, s := range gateSettings {
		s.apply(state, 1)
	}
	return topology.NewView(state)
}

func (w *wideRig) tryClaim() command.Status {
	return w.cross(w.request(&command.Take{Pattern: anyJobTuple, IfNone: command.Once, Lease: &copyable})).Outcome.Status
}

func (w *wideRig) requireStrictPolicy() {
	require.Equal(w.t, command.Refused, w.cross(w.request(outOf(newRow))).Outcome.Status, "the quota")
	require.Equal(w.t, command.Missed, w.tryClaim(), "the pause")
	w.cross(&command.Deliver{From: 7, First: 1, Messages: []command.Message{command.Seal(space, &parcels(newRow, newRow)[0])}})
	require.Len(w.t, w.held(0, wire.Waiting), 1, "the cap")
}

func (w *wideRig) loggedKindsOn(shard uint32) []command.Kind {
	return (&rig{t: w.t, log: w.shards[shard].log}).loggedKinds()
}

func TestANewLeaderWithAnOldCatalogEnforcesTheLoggedPolicy(t *testing.T) {
	for name, restart := range map[string]func(*wideRig){"from the log": (*wideRig).replay, "from a checkpoint": (*wideRig).restart} {
		t.Run(name, func(t *testing.T) {
			w := newGateRig(t)
			w.view = strictView(5, wire.LatestVersion)
			w.pass(time.Second)
			w.view = topology.NewView(gateCatalog())
			restart(w)
			w.requireStrictPolicy()
		})
	}
}

func TestAPolicyIsLoggedWholeOnlyFromVersion6(t *testing.T) {
	w := newWideRigAt(t, 1, 2, wire.Version5)
	w.at(0, w.request(outOf(item{"job", 0, 0})))
	w.view = strictView(5, wire.Version5)
	w.pass(time.Second)
	require.NotContains(t, w.loggedKindsOn(0), command.KindSetPolicy)
	w.restart()
	w.requireStrictPolicy()

	w.view = strictView(6, wire.Version6)
	w.pass(time.Second)
	w.view = topology.NewView(gateCatalog())
	w.restart()
	w.requireStrictPolicy()
}

// The gateway that ended the pause has died, so no later copy comes.
func TestALateCopyOfAPolicyDoesNotOutlastTheCatalogs(t *testing.T) {
	paused := &policy.Policy{Space: space, Catalog: 3, Jobs: []policy.JobRule{{Bags: string(anyJobTuple)}}}
	for _, late := range []command.Command{&command.SetPolicy{Policy: *paused}, command.PauseOf(paused)} {
		w, state := newGateRig(t), gateCatalog()
		state.Version = 4
		w.view = topology.NewView(state)
		w.pass(time.Second)
		w.cross(late)
		require.Equal(t, command.Done, w.tryClaim(), "%T", late)
	}
}

func TestUpdatesThatLackRoomRestBetweenTheirTries(t *testing.T) {
	w := newGateRig(t)
	w.withholdRoom()
	w.at(0, w.updating(settingBytes(1, 1000)))
	before := len(w.shards[1].log)
	w.pass(2 * time.Second)
	require.InDelta(t, 20, len(w.shards[1].log)-before, 5)
}

// Its sender goes on paying for what it has sent until then.
func TestAShardThatKeepsGrowingStillSaysThatItHasBookedWhatHadArrived(t *testing.T) {
	w, state := newGateRig(t), gateCatalog()
	state.Spaces[0].MaxBytes = 10_000
	w.view = topology.NewView(state)
	w.pass(time.Second)
	deliver := func(number uint64) {
		results := command.Parcel{Runs: []command.Run{{Count: 1, Tuples: encode("result", make([]byte, 500))}}}
		w.at(1, &command.Deliver{From: 7, First: number, Messages: []command.Message{command.Seal(space, &results)}})
	}
	w.shards[0].slow = true
	deliver(1)
	answer := w.at(1, &command.Measure{Catalog: state.Version})
	deliver(2)
	require.Zero(t, *answer)
	w.shards[0].slow = false
	w.settle()
	var sizes command.Sizes
	require.NoError(t, wire.Decode(answer.Body, &sizes))
	require.Zero(t, sizes[0].Ahead)
}

func TestEqualUpdatesThatWouldCreateATupleAreRefusedTogether(t *testing.T) {
	w, state := newGateRig(t), gateCatalog()
	state.Spaces[0] = catalog.Space{ID: space, Name: "full", MaxBytes: w.spaceBytes()}
	w.view = topology.NewView(state)
	w.pass(time.Second)
	var answers []*command.Answer
	for range 50 {
		answers = append(answers, w.start(0, w.updating(adding(9, 1, 0))))
	}
	w.pass(time.Second)
	for _, answer := range answers {
		require.Equal(t, command.Refused, answer.Outcome.Status)
		require.Contains(t, answer.Outcome.Message, "quota")
	}
}
