package leader_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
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
			return r.request(&command.Take{IfNone: command.Probe, Pattern: row, Max: tuples / 2})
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
		})
	}
}

func TestFlushingAgainDoesNotRenewTheBudget(t *testing.T) {
	r := newRig(t, 1)
	row := encode("row", strings.Repeat("x", 1000))
	r.store(1000, row)
	var pages []*command.Answer
	for range 20 {
		pages = append(pages, r.send(&command.Scan{Query: queryOf(row), Max: 1000}))
	}
	for answered(pages) == 0 {
		r.turn()
	}
	before := answered(pages)
	for range 20 {
		r.host.Flush()
		r.links.Flush()
	}
	require.LessOrEqual(t, answered(pages), before+2)
	require.True(t, r.host.Busy())
}

func TestHeavyTakesSpillTheirRecordsBetweenTicks(t *testing.T) {
	const takes, size = 40, 256 << 10
	r := newRig(t, 1)
	r.putLargeJobs(1)
	r.do(r.request(&command.Take{Pattern: anyLargeJob, Lease: &wire.Lease{Shared: true}})) // this raises the version
	r.host.MemoryBytes = 32 * size
	heavy := encode("heavy", strings.Repeat("x", size))
	for range takes {
		r.store(1, heavy)
		r.now += 2 * time.Millisecond
		take := r.request(&command.Take{IfNone: command.Probe, Pattern: heavy})
		require.EqualValues(t, 1, r.do(take).Outcome.Count)
	}
	r.host.Tick() // It measures the records. What it spills has yet to be applied.
	require.Less(t, r.host.RecordBytes(), 6*size)
}

func TestLongTurnsGiveBulkWorkMoreBudget(t *testing.T) {
	pagesAfterFiveTurns := func(turnTime time.Duration) int {
		r := newRig(t, 1)
		row := encode("row", strings.Repeat("x", 1000))
		r.store(1000, row)
		var pages []*command.Answer
		for range 100 {
			pages = append(pages, r.send(&command.Scan{Query: queryOf(row), Max: 1000}))
		}
		for answered(pages) == 0 {
			r.turn()
		}
		for range 5 {
			r.now += turnTime
			r.turn()
		}
		return answered(pages)
	}
	require.Greater(t, pagesAfterFiveTurns(40*time.Millisecond), 3*pagesAfterFiveTurns(time.Millisecond))
}
