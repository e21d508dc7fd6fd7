package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// shipAll moves all items to a space that spreads them over both shards.
func shipAll(r *rig, stopsAtLoads bool) command.Command {
	to := &command.Move{Space: 9, Shards: 2, Keys: []command.SpaceKey{{Name: "a", Field: 1}}}
	return r.request(&command.Ship{Take: command.Take{Pattern: anyItem, Max: 100, IfNone: command.Probe, Move: to}, StopsAtLoads: stopsAtLoads})
}

func someItems() command.Command {
	out := outOf().(*command.Out)
	for key := range int64(20) {
		out.Parcel.Runs = append(out.Parcel.Runs, parcels(item{"a", key, 0})[0].Runs...)
	}
	return out
}

func (r *rig) countItems() uint64 { return r.do(&command.Count{Query: queryOf(anyItem)}).Outcome.Count }

func TestAShipmentLeavesOnlyOnceItsTargetExpectsIt(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(someItems()))
	r.far.down = true
	for range 3 {
		r.do(shipAll(r, false))
		r.pass(2*time.Second, env.TickInterval)
		require.EqualValues(t, 20, r.countItems())
		r.checkpoint()
		r.restart()
	}
	move := r.do(shipAll(r, false))
	require.Equal(t, command.Done, r.do(&command.Arrivals{Space: 9}).Outcome.Status, "no tuple is on its way")
	r.far.down = false
	r.pass(time.Second, env.TickInterval)
	require.EqualValues(t, 20, move.Outcome.Count)
	require.NotEmpty(t, r.far.items)
	require.Equal(t, []command.Stage{command.Coming, command.Withdrawn, command.Coming, command.Complete}, r.far.stages)
}

func TestAShipmentIsNotCutShortByItsSearch(t *testing.T) {
	r := newRig(t, 1)
	const count = 20_000
	var tuples []byte
	for key := range count {
		tuples = append(tuples, encode("a", key, key%2)...)
	}
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: count, Tuples: tuples}}}}))
	move := shipAll(r, false).(*command.Ship)
	move.Pattern, move.Max = encode("a", tuple.Int, tuple.Where(tuple.Int).Gt(0)), count
	answer := r.do(move)
	r.pass(5*env.TickInterval, env.TickInterval)
	require.EqualValues(t, count/2, answer.Outcome.Count)
}

func TestANewLeaderWithdrawsAShipment(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(someItems()))
	r.far.down = true
	r.do(shipAll(r, false))
	r.checkpoint()
	r.restart()
	r.far.down = false
	r.pass(3*env.TickInterval, env.TickInterval)
	require.Equal(t, []command.Stage{command.Coming, command.Withdrawn}, r.far.stages)
	require.EqualValues(t, 20, r.countItems())
}

func TestAShipmentToAFullShardIsRefused(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(someItems()))
	r.far.full = true
	for range 2 {
		move := r.do(shipAll(r, false))
		r.pass(3*env.TickInterval, env.TickInterval)
		require.EqualValues(t, errcode.DiskFull, move.Outcome.Code)
	}
	require.EqualValues(t, 20, r.countItems())
}

func TestAMoveThatAnEarlierCopyHasWonIsNotRefusedForAFullShard(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(someItems()))
	move := shipAll(r, false)
	require.EqualValues(t, 20, r.do(move).Outcome.Count)
	r.do(r.request(someItems()))
	r.far.full = true
	other := r.do(shipAll(r, false))
	r.pass(3*env.TickInterval, env.TickInterval)
	require.EqualValues(t, errcode.DiskFull, other.Outcome.Code)

	// The Close is what a copy logs that was still waiting for its announcement.
	for _, late := range []command.Command{move, &command.Close{Request: *command.RequestOf(move), Ending: command.TargetFull}, move} {
		answer := r.do(late)
		r.pass(3*env.TickInterval, env.TickInterval)
		require.Equal(t, command.Done, answer.Outcome.Status)
		require.EqualValues(t, 20, answer.Outcome.Count)
	}
	require.EqualValues(t, 20, r.countItems())
}

// announce delivers the far shard's message with this number.
func (r *rig) announce(number uint64, a command.Announcement) {
	r.do(&command.Deliver{From: farShard, First: number, Messages: []command.Message{a.Message(0, space)}})
}

func TestProbesWaitForTheShipmentsThatWereAnnounced(t *testing.T) {
	r := newRig(t, 1)
	mine := encode("a", tuple.Int, tuple.Int)
	probe := func(pattern []byte) *command.Answer {
		return r.do(&command.Read{Query: queryOf(pattern), IfNone: command.Probe})
	}
	r.do(r.request(outOf(item{"a", 1, 0})))
	r.do(r.request(&command.Take{Pattern: mine}))
	r.announce(1, command.Announcement{Stage: command.Coming, Shipment: 7, Pattern: mine})
	r.checkpoint()
	r.restart()
	require.Equal(t, command.None, probe(encode("b", tuple.Int, tuple.Int)).Outcome.Status)
	require.Zero(t, r.do(&command.BagVersions{Space: space, Patterns: [][]byte{mine}}).Versions[0])
	absent, written := encode("a", 2, tuple.Int), probe(encode("a", 3, tuple.Int))
	read, take := probe(absent), r.do(r.request(&command.Take{Pattern: absent, IfNone: command.Probe}))
	wait := r.do(&command.Watch{Query: queryOf(absent), InProgress: true})
	r.do(r.request(outOf(item{"a", 3, 0})))
	require.Equal(t, command.Done, written.Outcome.Status)

	r.announce(2, command.Announcement{Stage: command.Coming, Shipment: 8, Pattern: mine})
	r.pass(11*time.Second, 10*env.TickInterval)
	require.NotEmpty(t, r.far.reminders)
	for _, answer := range []*command.Answer{read, take, wait} {
		require.Equal(t, command.Undecided, answer.Outcome.Status)
	}
	r.announce(3, command.Announcement{Stage: command.Complete, Shipment: 7})
	require.Equal(t, []command.Status{command.None, command.None, command.Dry}, []command.Status{read.Outcome.Status, take.Outcome.Status, wait.Outcome.Status})
	require.Equal(t, command.Undecided, probe(absent).Outcome.Status)
}

func (r *rig) probeItems() *command.Answer {
	return r.do(&command.Read{Query: queryOf(anyItem), IfNone: command.Probe})
}

func TestAFullShardHearsThatAShipmentHasEnded(t *testing.T) {
	for name, test := range map[string]struct {
		number uint64
		stage  command.Stage
		want   command.Status
	}{
		"withdrawn":                   {4, command.Withdrawn, command.None},
		"complete":                    {4, command.Complete, command.None},
		"withdrawn behind a parcel":   {5, command.Withdrawn, command.None},
		"complete behind its tuples":  {5, command.Complete, command.Undecided},
		"a copy of an old withdrawal": {2, command.Withdrawn, command.Undecided},
	} {
		for _, isFull := range []bool{true, false} {
			r := newRig(t, 1)
			for i, stage := range []command.Stage{command.Coming, command.Withdrawn, command.Coming} {
				r.announce(uint64(i+1), command.Announcement{Stage: stage, Shipment: 7, Pattern: anyItem})
			}
			r.diskFull = isFull
			waiting := r.probeItems()
			r.announce(test.number, command.Announcement{Stage: test.stage, Shipment: 7})
			require.Equal(t, test.want, waiting.Outcome.Status, name)
			r.restart()
			require.Equal(t, test.want, r.probeItems().Outcome.Status, name)
		}
	}
}

func TestAFullShardExpectsNoNewShipment(t *testing.T) {
	r := newRig(t, 1)
	r.announce(1, command.Announcement{Stage: command.Coming, Shipment: 7, Pattern: anyItem})
	r.diskFull = true
	end, coming := command.Announcement{Stage: command.Withdrawn, Shipment: 7}, command.Announcement{Stage: command.Coming, Shipment: 8, Pattern: anyItem}
	both := &command.Deliver{From: farShard, First: 2, Messages: []command.Message{end.Message(0, space), coming.Message(0, space)}}
	require.Equal(t, command.Missed, r.do(both).Outcome.Status)
}

func TestAProbeTellsItsGatewayOfAnOverdueShipmentForAsLongAsItWaits(t *testing.T) {
	r := newRig(t, 1)
	var told []link.Stall
	r.links.OnOverdue = func(stall link.Stall) { told = append(told, stall) }
	r.announce(1, command.Announcement{Stage: command.Coming, Shipment: 7, Pattern: anyItem})
	waiting := r.probeItems()
	for range 3 {
		require.Empty(t, told)
		r.pass(1500*time.Millisecond, env.TickInterval)
		require.Contains(t, told, link.Stall{From: farShard, To: 0})
		told = nil
	}
	r.announce(2, command.Announcement{Stage: command.Withdrawn, Shipment: 7})
	r.pass(2*time.Second, env.TickInterval)
	require.Equal(t, command.None, waiting.Outcome.Status)
	require.Empty(t, told)
}

func TestASourceHandsOutTheEndsOfItsShipments(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(someItems()))
	r.far.down = true
	r.do(shipAll(r, false))
	r.pass(2*time.Second, env.TickInterval)
	decoded, _, err := command.Decode(r.do(&command.Carry{To: farShard, EndsFrom: 1}).Body)
	require.NoError(t, err)
	end := decoded.(*command.Deliver)
	require.EqualValues(t, 2, end.First)
	require.Len(t, end.Messages, 1)
	announcement, err := end.Messages[0].Announcement()
	require.NoError(t, err)
	require.Equal(t, command.Withdrawn, announcement.Stage)
	require.Empty(t, r.do(&command.Carry{To: farShard, EndsFrom: 3}).Body)
}

func TestASourceWithdrawsAShipmentThatItHasForgotten(t *testing.T) {
	r := newRig(t, 1)
	r.do(&command.Abandon{Shipment: 7, Expecter: new(uint32(farShard)), Space: 9})
	require.Equal(t, []command.Stage{command.Withdrawn}, r.far.stages)
}

func TestAShipmentStopsOnlyWhereNumberedJobsMayHaveCome(t *testing.T) {
	for name, test := range map[string]struct {
		id                string
		movedIn, fromLoad bool
	}{
		"no load":    {id: "mine"},
		"unnumbered": {id: wire.LoadBatch + wire.UnnumberedPlan + "0a/0"},
		"numbered":   {id: "load/fa/0", fromLoad: true},
		"moved in":   {id: "mine", movedIn: true, fromLoad: true},
	} {
		for _, isSaved := range []bool{false, true} {
			r := newRig(t, 1)
			r.do(withName(test.id, r.request(someItems())))
			r.announce(1, command.Announcement{Stage: command.Coming, Shipment: 7, Pattern: anyItem, FromLoad: test.movedIn})
			if isSaved {
				r.checkpoint()
				r.restart()
			}
			first := r.do(withName("move", shipAll(r, true)))
			require.Equal(t, test.fromLoad, first.Outcome.Status == command.FromLoad, name)
			require.EqualValues(t, 20, r.do(withName("move", shipAll(r, false))).Outcome.Count, name)
		}
	}
}

func TestAShipmentGetsATupleThatIsUpdatedAllTheTime(t *testing.T) {
	for field := uint32(1); field <= 2; field++ { // The first is the key in the new space.
		r := newRig(t, 1)
		r.do(r.request(outOf(item{"a", 1, 0})))
		add := func() {
			r.send(r.request(&command.Update{Update: wire.Update{Kind: wire.Add, Pattern: encode("a", tuple.Int, tuple.Int), Field: field, Operand: encode(1)}}))
		}
		add()
		move := r.send(shipAll(r, false))
		for range 50 { // Each entry is applied two rounds after it was proposed.
			add()
			r.links.Flush()
			r.host.Flush()
			if len(r.log) > r.applied+1 {
				r.replica.Apply(0, r.log[r.applied])
				r.applied++
			}
			r.host.EndTurn()
		}
		require.EqualValues(t, 1, move.Outcome.Count)
		r.pass(3*env.TickInterval, env.TickInterval)
		require.Equal(t, 2*countStage(r.far.stages, command.Coming), len(r.far.stages))
		require.Len(t, r.far.items, countStage(r.far.stages, command.Complete))
	}
}

func TestAShipmentIsWithdrawnAsSoonAsItsCallIsAnswered(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(someItems()))
	r.far.down = true
	move := shipAll(r, false)
	first := r.do(move)
	r.do(r.request(someItems())) // The twin announces these.
	twin := r.do(move)
	r.far.down = false
	r.pass(10*env.TickInterval, env.TickInterval)
	require.Equal(t, []uint64{20, 20}, []uint64{first.Outcome.Count, twin.Outcome.Count})
	require.Equal(t, []command.Stage{command.Coming, command.Coming, command.Complete, command.Withdrawn}, r.far.stages)
}

func TestARepeatedAttemptKeepsItsShipmentGoing(t *testing.T) {
	for _, firstLeaves := range []bool{false, true} {
		r := newRig(t, 1)
		r.do(r.request(someItems()))
		r.far.down = true
		move := withName("move", shipAll(r, false)).(*command.Ship)
		move.Space, move.IfNone, move.Attempt = space, command.Once, 1
		first := r.links.Call(0, copyOf(move), nil)
		r.settle()
		repeat := r.do(move)
		if firstLeaves {
			r.links.Withdraw(first, nil)
		}
		r.pass(2*env.TickInterval, env.TickInterval)
		r.far.down = false
		r.pass(10*env.TickInterval, env.TickInterval)
		require.Equal(t, command.Done, repeat.Outcome.Status)
		require.EqualValues(t, 20, repeat.Outcome.Count)
		require.Equal(t, []command.Stage{command.Coming, command.Complete}, r.far.stages)
		require.False(t, first.Waiting())
	}
}

func TestAShipmentEndsOnceAllItsCopiesAreWithdrawn(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(someItems()))
	r.far.down = true
	move := withName("move", shipAll(r, false)).(*command.Ship)
	move.Space, move.IfNone, move.Attempt = space, command.Once, 1
	copies := []*link.Call{r.links.Call(0, copyOf(move), nil), r.links.Call(0, copyOf(move), nil)}
	r.settle()
	for _, call := range copies {
		r.links.Withdraw(call, nil)
	}
	r.pass(2*env.TickInterval, env.TickInterval)
	r.far.down = false
	r.pass(10*env.TickInterval, env.TickInterval)
	require.Equal(t, []command.Stage{command.Coming, command.Withdrawn}, r.far.stages)
	require.EqualValues(t, 20, r.countItems())
}

func countStage(stages []command.Stage, wanted command.Stage) int {
	return len(slices.DeleteFunc(slices.Clone(stages), func(stage command.Stage) bool { return stage != wanted }))
}

func TestAMoveToADroppedSpaceLeavesItsNameOpen(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(someItems()))
	r.do(&command.Drop{Space: 8})
	moveTo := func(target uint64) command.Outcome {
		move := shipAll(r, false).(*command.Ship)
		move.Name, move.Move.Space = "n", target
		answer := r.do(move)
		r.pass(3*env.TickInterval, env.TickInterval)
		return answer.Outcome
	}
	require.EqualValues(t, errcode.NoSpace, moveTo(8).Code)
	require.EqualValues(t, 20, moveTo(9).Count)
	require.EqualValues(t, 20, moveTo(8).Count)
}

// Under a later leader, the space may have been emptied, and the name be that of a new request.
func TestADeposedLeaderDoesNotRepeatWhatANamedTakeEndedWith(t *testing.T) {
	r := newRig(t, 1)
	named := func(take *command.Take, name string) command.Command {
		take.Name = name
		return r.request(take)
	}
	none := &command.Take{Pattern: anyItem, IfNone: command.Probe}
	require.Equal(t, command.None, r.status(named(none, "none")))
	r.do(r.request(someItems()))
	require.Equal(t, command.Done, r.status(named(moveTo(1, anyItem, 100), "moved")))
	r.outvoted = true
	require.Equal(t, command.Undecided, r.status(named(none, "none")))
	require.Equal(t, command.Undecided, r.status(named(moveTo(1, anyItem, 100), "moved")))
}
