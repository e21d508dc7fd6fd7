package leader_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// ofOneFinish marks updates as a gateway does.
func ofOneFinish(updates ...wire.Update) []wire.Update {
	packer := command.Packer{}
	packer.Begin(0, 1)
	packer.AddRequest(command.Request{Space: space}, 0, true)
	packer.AddGroup(wire.EndFinish, []uint64{1}, "", []command.Parcel{{Updates: updates}})
	parcel, _ := new(command.Opener).Open(&packer.Settle().Local[0])
	return parcel.Updates
}

func (w *wideRig) holds(it item) bool {
	for shard := range w.shards {
		for _, held := range w.held(uint32(shard), wire.Waiting) {
			if held == it {
				return true
			}
		}
	}
	return false
}

func TestNoUpdateOfAFinishIsSeenBeforeAnEarlierOne(t *testing.T) {
	const nowhere = 3
	for places := range uint32(64) {
		w := newWideRig(t, 1, 3)
		for key := range int64(3) {
			if shard := places >> (2 * key) % 4; shard != nowhere {
				w.put(shard, item{"a", key, 0})
			}
		}
		answer := w.start(1, w.finishing(1, ofOneFinish(adding(0, 1, 0), adding(1, 1, 0), adding(2, 1, 0))...))
		for turn := 0; answer.Outcome.Status == command.Undecided; turn++ {
			require.Less(t, turn, 200)
			w.shards[1].slow = turn%5 != 0
			w.turn()
			for key := range int64(2) {
				require.False(t, w.holds(item{"a", key + 1, 1}) && !w.holds(item{"a", key, 1}), "places %06b", places)
			}
		}
		require.True(t, w.holds(item{"a", 2, 1}))
	}
}

func TestAnUpdateThatMissesOnAPartHoldsBackTheRestOfItsFinish(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.put(1, item{"a", 2, 0})
	try := &command.Try{Bag: bagA, Number: 1}
	for _, u := range append(ofOneFinish(adding(1, 1, 0), adding(2, 1, 0)), adding(2, 10, 0)) {
		u.Initial = nil
		try.Trials = append(try.Trials, command.Trial{Update: u, IsEffect: true})
	}
	w.at(1, try)
	require.Equal(t, []item{{"a", 2, 10}}, w.held(1, wire.Waiting))
}

func TestALongFinishGetsThroughMoreRoundsThanRunAtOnce(t *testing.T) {
	w := newWideRig(t, 1, 3)
	var updates []wire.Update
	for key := range int64(400) {
		if key%4 < 3 {
			w.put(uint32(key%4), item{"a", key, 0})
		}
		updates = append(updates, adding(key, 1, 0), adding(key/2, 1, 0))
	}
	require.Equal(t, command.Done, w.at(1, w.finishing(1, ofOneFinish(updates...)...)).Outcome.Status)
}

func TestAPendingUpdateHoldsUpOnlyItsOwnFinish(t *testing.T) {
	w := newWideRig(t, 1, 3)
	w.put(0, item{"a", 2, 10})
	w.put(2, item{"a", 1, 10})
	stuck, bystander := w.finishing(1, adding(1, 1, 0)), w.finishing(1, adding(2, 1, 0))
	w.shards[2].frozen = true
	w.at(1, stuck)
	require.Equal(t, command.Done, w.at(1, bystander).Outcome.Status)

	w.pass(100 * time.Millisecond)
	w.restart()
	answer := w.at(1, stuck)
	w.pass(2 * time.Second)
	require.True(t, w.links.IsStalled(link.Stall{From: 1, Space: space}))
	require.False(t, w.links.IsStalled(link.Stall{From: 1}))
	w.at(1, &command.CarryOn{Arrived: 2, Running: w.at(0, &command.Deliver{From: 1}).Claims})
	require.Equal(t, command.Undecided, answer.Outcome.Status)
	w.shards[2].frozen = false
	w.settle()
	require.Equal(t, command.Done, answer.Outcome.Status)
	require.True(t, w.holds(item{"a", 1, 11}))
}

func TestACancelThatWaitsForAPartLeavesItsWindow(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.put(1, item{"a", 1, 10})
	w.shards[1].slow = true
	sent := w.updating(adding(1, 1, 0))
	w.at(0, sent)
	w.restart()
	w.shards[1].frozen = true
	w.at(0, cancelOf(sent))
	w.pass(2 * time.Second)
	require.True(t, w.links.IsStalled(link.Stall{Space: space}))
}

func TestTheCancelOfAnyCopyEndsAnUpdateWhoseCallerHasGone(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.shards[1].frozen = true
	w.at(0, withName("n", w.updating(adding(1, 1, 0))))
	w.restart()
	repeat := withName("n", w.updating(adding(1, 1, 0)))
	w.at(0, repeat)
	require.Equal(t, command.Cancelled, w.at(0, cancelOf(repeat)).Outcome.Status)
	w.shards[1].frozen = false
	w.pass(time.Second)
	require.Empty(t, w.held(0, wire.Waiting))
}

func TestAnUpdateWaitsForAShipmentThatMayBringItsMatch(t *testing.T) {
	for _, tag := range []string{"a", "narrow"} {
		for _, from := range []string{"client", "home", "other shard"} {
			t.Run(fmt.Sprint(tag, " ", from), func(t *testing.T) {
				w := newWideRig(t, 1, 2)
				u := adding(1, 1, 0)
				u.Pattern, u.Initial = encode(tag, 1, tuple.Int), encode(tag, 1, 0)
				shard, update := uint32(0), w.updating(u)
				if from == "other shard" {
					shard = 1
				}
				if from != "client" {
					update = w.finishing(shard, u)
				}
				stage := func(stage command.Stage) command.Message {
					return (&command.Announcement{Stage: stage, Shipment: 9, Pattern: encode(tag, tuple.Int, tuple.Int)}).Message(0, space)
				}
				w.at(0, &command.Deliver{From: 5, First: 1, Messages: []command.Message{stage(command.Coming)}})
				answer := w.at(shard, update)
				require.Equal(t, command.Undecided, answer.Outcome.Status)
				batch := command.Seal(space, &command.Parcel{Runs: []command.Run{{Count: 1, Tuples: encode(tag, 1, 1000)}}})
				w.at(0, &command.Deliver{From: 5, First: 2, Messages: []command.Message{batch, stage(command.Complete)}})
				require.Equal(t, command.Done, answer.Outcome.Status)
				require.EqualValues(t, 1, w.at(0, &command.Count{Query: queryOf(encode(tag, 1, 1001))}).Outcome.Count)
			})
		}
	}
}

func TestPendingUpdatesHaveABoundThatHoldsUpNoOthers(t *testing.T) {
	for _, from := range []string{"client", "home", "other shard"} {
		t.Run(from, func(t *testing.T) {
			w := newWideRig(t, 1, 3)
			texts := command.Bag{Space: space, Signature: tuple.AppendSignature(nil, tuple.Fields(encode("t", 0, ""), nil))}
			set := func(key int) wire.Update {
				row := encode("t", key, strings.Repeat("x", 200_000))
				return wire.Update{Kind: wire.Set, Pattern: encode("t", key, tuple.String), Operand: row, Initial: row}
			}
			w.at(0, w.updating(set(-1)))
			w.at(0, &command.Widen{Bag: texts})
			w.at(0, &command.Enlist{Bag: texts, Shards: []uint32{2}, Order: command.Open})
			w.put(1, item{"a", 1, 10})
			most := 0
			w.host.OnApplied = func(_ uint32, _ uint64, m *machine.Machine) { most = max(most, m.Updates.PendingBytes()) }
			w.shards[2].frozen = true
			var answers []*command.Answer
			for key := range 30 {
				if shard, isFinish := map[string]uint32{"home": 0, "other shard": 1}[from]; isFinish {
					answers = append(answers, w.at(shard, w.finishing(shard, set(key))))
				} else {
					answers = append(answers, w.at(0, w.updating(set(key))))
				}
			}
			atHome, ofAnotherBag := w.at(0, w.updating(set(-1))), w.at(0, w.updating(adding(1, 1, 0)))
			w.pass(100 * time.Millisecond)
			require.Equal(t, command.Done, atHome.Outcome.Status)
			require.Equal(t, command.Done, ofAnotherBag.Outcome.Status)
			w.shards[2].frozen = false
			w.pass(100 * time.Millisecond)
			require.Less(t, most, 5<<20)
			if from == "client" { // A finish that has stood by is sent again by its gateway.
				require.Equal(t, command.Done, answers[len(answers)-1].Outcome.Status)
			}
		})
	}
}
