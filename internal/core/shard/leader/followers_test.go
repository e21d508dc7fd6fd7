package leader_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// follower is a rig's replica while another leads, and applies off the loop.
type follower struct {
	*rig
	// onLoop and offLoop count the entries that have been applied.
	onLoop, offLoop int
}

func follow(r *rig) *follower {
	f := &follower{rig: r}
	r.settle()
	r.replica.Follow()
	r.host.ApplyFollowersOffLoop(true)
	r.host.OnApplied = func(uint32, uint64, *machine.Machine) {
		if r.offLoop.Load() {
			f.offLoop++
		} else {
			f.onLoop++
		}
	}
	return f
}

// commit gives the replica an entry as consensus would.
func (f *follower) commit(entry []byte) {
	isReady := false
	if f.replica.(consensus.Fetcher).Fetch([][]byte{entry}, func() { isReady = true }) {
		for f.runWork(); !isReady; f.runWork() {
			f.host.Flush()
		}
	}
	f.log, f.applied = append(f.log, entry), f.applied+1
	f.replica.Apply(uint64(f.trimmed+f.applied), entry)
}

func (f *follower) entryOf(logged command.Logged) []byte {
	logged.Command = f.request(logged.Command)
	command.RequestOf(logged.Command).Space = space
	return command.AppendLogged(machine.BeginEntry(nil, f.links.Clock.Now()), &logged, nil)
}

func (f *follower) commitOuts(entries, tuples int) {
	run := command.Run{Count: uint32(tuples), Tuples: bytes.Repeat(encode("b", 1, 1), tuples)}
	for range entries {
		f.commit(f.entryOf(command.Logged{Command: &command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}}))
	}
}

// startBatch ends a turn that has had a tick. The batch's work does not run yet.
func (f *follower) startBatch() {
	f.host.Tick()
	f.host.EndTurn()
}

func (f *follower) requireOuts(count uint64) {
	require.Equal(f.t, count, f.count(query{"b", -1}.pattern()))
}

func TestAFollowerAppliesItsEntriesOffTheLoop(t *testing.T) {
	f := follow(newRig(t, 1))
	f.commitOuts(10, 1)
	f.startBatch()
	f.commitOuts(5, 1)
	require.Len(t, f.work, 1)
	f.runWork()
	f.startBatch()
	f.runWork()
	require.Equal(t, []int{0, 15}, []int{f.onLoop, f.offLoop})
	f.replica.Lead(2)
	f.requireOuts(15)
}

func TestAFollowerCatchesUpBeforeItLeads(t *testing.T) {
	f := follow(newRig(t, 1))
	f.commitOuts(10, 1)
	f.startBatch()
	f.commitOuts(5, 1)
	f.replica.Lead(2)
	require.Equal(t, 15, f.onLoop)
	f.requireOuts(15)
	require.Zero(t, f.offLoop, "the batch that was recalled runs late, and must do nothing")
}

func TestACheckpointHasAFollowersBacklog(t *testing.T) {
	f := follow(newRig(t, 1))
	f.commitOuts(10, 1)
	f.startBatch()
	f.commitOuts(5, 1)
	f.checkpoint()
	f.restart()
	f.requireOuts(15)
}

func TestTheLoopAppliesEntriesItselfIfNoOtherCoreDoes(t *testing.T) {
	const entries, tuples, mostBacklogBytes = 400, 1000, 1 << 20
	f := follow(newRig(t, 1))
	for committed := 1; committed <= entries; committed++ {
		f.commitOuts(1, tuples)
		f.startBatch()
		require.LessOrEqual(t, (committed-f.onLoop-1)*len(f.log[len(f.log)-1]), mostBacklogBytes)
	}
	f.replica.Lead(2)
	f.requireOuts(entries * tuples)
}

func TestAFollowerCatchesUpWithoutWaitingForTheDisk(t *testing.T) {
	t.Parallel()
	leading, key := newDeepRig(t), int64(deepTuples/2)
	leading.probe(key)
	leading.send(leading.request(&command.Take{IfNone: command.Probe, Pattern: query{"a", key}.pattern()}))
	leading.settle()
	take := machine.MarkCold(leading.log[len(leading.log)-1])

	f := follow(newDeepRig(t))
	f.seq = leading.seq
	f.commitOuts(1, 1)
	f.shard.Bag(store.NewBagKey(space, wire.Waiting, tuple.AppendSignature(nil, tuple.Fields(encode("a", 0, 0), nil))))
	f.startBatch()
	before := f.loopReads.Load()
	f.commit(take)
	f.replica.Save()
	require.Equal(t, 1, f.onLoop)
	require.Equal(t, before, f.loopReads.Load())
	f.replica.Lead(2)
	require.Empty(t, f.probe(key))
}

// Gateways keep their loads to a trickle while a node says that it has small requests.
func TestAFollowerWeighsAnEntryOfColumnsOnceItIsApplied(t *testing.T) {
	const count = 5000
	var rows []byte
	for n := range count {
		rows = append(rows, encode("cell", 1<<20+n, 7)...)
	}
	blocks, rest := new(tuple.Transposer).Append(nil, rows)
	f := follow(newRig(t, 1))
	hasSmallCalls := func() bool {
		f.startBatch()
		f.runWork()
		return f.host.NodeLoad().HasSmallCalls
	}
	f.commit(f.entryOf(command.Logged{Command: &command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: count, Tuples: append(blocks, rest...)}}}}}))
	require.Less(t, len(f.log[len(f.log)-1]), 16<<10)
	require.False(t, hasSmallCalls())
	f.commitOuts(1, 1)
	require.True(t, hasSmallCalls())
}
