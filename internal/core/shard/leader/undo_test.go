package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var anyItem = encode(tuple.String, tuple.Int, tuple.Int)

func undoOf(take command.Command, kept uint32) *command.Undo {
	undo := &command.Undo{Request: *command.RequestOf(take), Kept: kept}
	undo.Seq++
	return undo
}

// raiseVersion brings the log to version 3, with a command that needs that.
func (r *rig) raiseVersion() { r.do(r.request(&command.Undo{})) }

func (r *rig) allItems() []item {
	return itemsOf(r.do(&command.Scan{Query: queryOf(anyItem), Max: limits.BatchTuples}))
}

func TestAnUndoStoresTheTuplesOfEveryBagOnce(t *testing.T) {
	var items []item
	for serial := range int64(30) {
		items = append(items, item{string(rune('a' + serial%3)), 1, serial})
	}
	for _, kept := range []uint32{0, 1, uint32(len(items)) / 2} {
		r := newRig(t, 1)
		r.do(r.request(outOf(items...)))
		r.raiseVersion() // so that a take spans bags
		take := r.request(&command.Take{Pattern: anyItem, Max: limits.BatchTuples})
		taken := itemsOf(r.do(take))
		require.Len(t, taken, len(items))

		r.diskFull = true
		for range 2 {
			require.EqualValues(t, len(taken)-int(kept), r.do(undoOf(take, kept)).Outcome.Count)
			require.Empty(t, itemsOf(r.do(take)), "a late copy of the take")
			require.ElementsMatch(t, taken[kept:], r.allItems())
			r.restart()
		}
	}
}

func TestAnUndoKeepsAJobsPriorityAndFailures(t *testing.T) {
	r := newRig(t, 1)
	job := encode("a", 1, 1)
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: job, Schedule: wire.Schedule{Priority: 3}}}}}))
	claim := r.do(r.request(&command.Take{Pattern: job, Lease: &wire.Lease{Shared: true}}))
	r.do(r.request(settleOne(wire.EndFail, claim.Outcome.Secret)))
	take := r.request(&command.Take{Pattern: job})
	first := r.do(take).Outcome
	require.Len(t, first.Notes, 1)
	require.EqualValues(t, 3, first.Priority)

	waiting := r.do(r.request(&command.Take{Pattern: job}))
	r.do(undoOf(take, 0))
	require.Equal(t, first, waiting.Outcome)
}

func TestAnUndoEndsATakeThatHasNotWon(t *testing.T) {
	r := newRig(t, 1)
	waiting, late := r.request(&command.Take{Pattern: anyItem}), r.request(&command.Take{Pattern: anyItem})
	answer := r.do(waiting)
	for _, take := range []command.Command{waiting, late} {
		require.Equal(t, command.Outcome{Status: command.Done}, r.do(undoOf(take, 0)).Outcome)
	}
	require.Equal(t, command.Refused, answer.Outcome.Status)
	r.do(r.request(outOf(item{"a", 1, 1})))
	r.do(late)
	require.Len(t, r.allItems(), 1)
}

func TestALateUndoLeavesItsSlotsLaterTakesAlone(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOf(item{"a", 1, 1})))
	take := r.request(&command.Take{Pattern: anyItem}).(*command.Take)
	r.do(take)
	undo := undoOf(take, 0)
	r.do(undo)
	take.Seq += 2
	require.Len(t, itemsOf(r.do(take)), 1)
	require.Equal(t, command.Outcome{Status: command.Done}, r.do(undo).Outcome)
	require.Empty(t, r.allItems())
}

func TestAnUndoOfAForgottenTakeSaysSo(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOf(item{"a", 1, 1})))
	take := r.request(&command.Take{Pattern: anyItem})
	r.do(take)
	r.pass(limits.RecordAge+time.Hour, time.Minute)
	require.EqualValues(t, errcode.OutcomeUnknown, r.do(undoOf(take, 0)).Outcome.Code)
}
