package leader

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
)

func answered(answers []*command.Answer) int {
	return len(slices.DeleteFunc(slices.Clone(answers), func(a *command.Answer) bool { return a.Outcome.Status == command.Undecided }))
}

func (r *rig) store(count int, encoded []byte) {
	run := command.Run{Count: uint32(count), Tuples: bytes.Repeat(encoded, count)}
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
}

func TestSmallWorkPassesBulkWork(t *testing.T) {
	const tuples, calls = 1000, 50
	row := encode("row", strings.Repeat("x", 1000))
	for name, bulk := range map[string]func(*rig) command.Command{
		"scans": func(*rig) command.Command { return &command.Scan{Query: queryOf(row), Max: tuples} },
		"takes": func(r *rig) command.Command {
			return r.request(&command.Take{Patience: command.Probe, Pattern: row, Max: tuples / 2})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			for range calls / 2 {
				r.store(tuples, row)
			}
			var answers []*command.Answer
			for range calls {
				answers = append(answers, r.send(bulk(r)))
			}
			small := r.send(r.request(outOf(item{"a", 1, 1})))
			for small.Outcome.Status == command.Undecided {
				r.turn()
			}
			require.Less(t, answered(answers), calls/4)
			r.settle()
			require.Equal(t, calls, answered(answers))
			require.Zero(t, r.host.budget.pickedBytes)
		})
	}
}

func TestFlushingAgainDoesNotRenewTheBudget(t *testing.T) {
	r := newRig(t, 1)
	ran := 0
	for range 3 {
		l := r.host.leaders[0]
		l.queueSearch(func() { ran++; l.spend(turnBudget) })
	}
	r.host.Flush()
	r.host.Flush()
	require.Equal(t, 1, ran)
	require.True(t, r.host.Busy())
	r.host.EndTurn()
	r.host.Flush()
	require.Equal(t, 2, ran)
}

func TestHeavyTakesSpillTheirRecordsBetweenTicks(t *testing.T) {
	const takes, size = 40, 256 << 10
	r := newRig(t, 1)
	r.host.MemoryBytes = 4 * size * recordsShare
	heavy := encode("heavy", strings.Repeat("x", size))
	for client := range uint64(takes) {
		r.store(1, heavy)
		r.now += 2 * time.Millisecond
		take := r.request(&command.Take{Patience: command.Probe, Pattern: heavy})
		command.RequestOf(take).Client = 1001 + 2*client
		require.EqualValues(t, 1, r.do(take).Outcome.Count)
	}
	require.Less(t, r.host.leaders[0].machine.RecordBytes(), 6*size)
}
