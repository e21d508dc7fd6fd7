package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// try gives a read up after so many turns, and then returns nil.
func (r *rig) try(read command.Command, turns int) (answer *command.Answer) {
	call := r.links.Call(0, copyOf(read), func(a *command.Answer) { answer = new(*a) })
	for ; turns > 0 && answer == nil; turns-- {
		r.turn()
	}
	if answer == nil {
		r.links.Withdraw(call, nil)
	}
	r.pass(2*time.Second, time.Second)
	return answer
}

// turnsOf returns how many turns a read needs.
func (r *rig) turnsOf(read command.Command) (turns int) {
	r.beside(read, func() { turns++ })
	return turns
}

// longReads are of a bag of (deep, key, key % 2), whose matches no index can pick out.
func longReads(r *rig) (matches int64, reads map[string]command.Command) {
	tuples := threshold.Of[int64](400_000, 4000)
	run := command.Run{Count: uint32(tuples)}
	for key := range tuples {
		run.Tuples = append(run.Tuples, encode("deep", key, key%2)...)
	}
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
	pattern := encode("deep", tuple.Int, tuple.Where(tuple.Int).Ge(1))
	top := command.Top{Query: queryOf(pattern), Field: 1, Max: uint32(tuples / 8)}
	return tuples / 2, map[string]command.Command{
		"count":       &command.Count{Query: queryOf(pattern)},
		"top":         &top,
		"top of each": &command.TopOfEach{Top: top, Patterns: [][]byte{pattern}},
	}
}

func TestShortTriesOfALongReadGetOn(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	_, reads := longReads(r)
	for name, read := range reads {
		want := r.do(read).Outcome
		whole := r.turnsOf(read)
		require.Greater(t, whole, 8, name)
		var answer *command.Answer
		for tries := 0; answer == nil; tries++ {
			require.Less(t, tries, whole, "each try of a %s begins anew", name)
			answer = r.try(read, whole/2)
		}
		require.Equal(t, want, answer.Outcome, name)
		again := r.try(read, whole/2)
		require.NotNil(t, again, "a %s whose other shards were late begins anew", name)
		require.Equal(t, want, again.Outcome, name)
	}
}

func TestShortTriesOfALongProbeGetOn(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.host.MemoryBytes = 256 << 20
	longReads(r)
	probeAbove := func(least int) command.Command {
		return &command.Read{Query: queryOf(encode("deep", tuple.Where(tuple.Int).Ge(least), tuple.Where(tuple.Int).Ge(2))), IfNone: command.Probe}
	}
	r.do(probeAbove(0))
	whole := r.turnsOf(probeAbove(1))
	require.Greater(t, whole, 4)
	var answer *command.Answer
	for tries := 0; answer == nil; tries++ {
		require.Less(t, tries, whole, "each try begins anew")
		answer = r.try(probeAbove(2), whole-2)
	}
	require.Equal(t, command.None, answer.Outcome.Status)
	r.do(r.request(outOf(item{"deep", 7, 2})))
	require.Equal(t, command.Done, r.do(probeAbove(2)).Outcome.Status)
}

func TestAResumedReadSeesWhatHappenedBeforeItsCall(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	matches, reads := longReads(r)
	next := 2 * matches
	changes := []func(){
		func() { next++; r.do(r.request(outOf(item{"deep", next, 1}))) },
		func() { r.do(r.request(&command.Take{Pattern: encode("deep", next, 1), IfNone: command.Probe})) },
		func() { r.do(r.request(outOf(item{"deep", -next, 1}))) },
		func() { r.do(r.request(addOne("deep", 2*matches-2))) },
		func() {
			r.do(r.request(&command.Take{Pattern: encode("deep", 2*matches-2, tuple.Int), IfNone: command.Probe}))
		},
	}
	for _, name := range []string{"count", "top", "top of each"} {
		read := reads[name]
		for i, change := range slices.Concat(changes, changes) {
			require.Nil(t, r.try(read, 4), name)
			if i >= len(changes) { // This leaves a walk that has ended.
				r.do(read)
			}
			change()
			resumed := r.do(read).Outcome
			r.pass(time.Minute, 10*time.Second)
			fresh, turns := r.send(read), 0
			for ; fresh.Outcome.Status == command.Undecided; turns++ {
				r.turn()
			}
			require.Greater(t, turns, 4, "the walk is kept for ever")
			require.Equal(t, fresh.Outcome, resumed, "%s after change %d", name, i)
		}
	}
}
