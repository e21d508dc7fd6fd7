package leader_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// storeNumbered fills a bag with (name, 0) and so on, and returns a count that has to look at them all.
func (r *rig) storeNumbered(name string, tuples int) *command.Count {
	run := command.Run{Count: uint32(tuples)}
	for i := range tuples {
		run.Tuples = append(run.Tuples, encode(name, i)...)
	}
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
	return &command.Count{Query: queryOf(encode(name, tuple.Where(tuple.Int).Ge(0)))}
}

func TestACountDoesNotWaitBehindTheLongCountsOfAnotherBag(t *testing.T) {
	t.Parallel()
	r, tuples := newRig(t, 1), threshold.Of(300_000, 3000)
	long, short := r.storeNumbered("long", tuples), r.storeNumbered("short", 10)
	r.checkpoint()
	r.restart()
	var crowd []*command.Answer
	for range threshold.Of(70, 5) {
		crowd = append(crowd, r.send(long))
	}
	count := r.send(short)
	for count.Outcome.Status == command.Undecided {
		r.turn()
	}
	require.EqualValues(t, 10, count.Outcome.Count)
	require.Zero(t, answered(crowd))
	r.settle()
	for _, a := range crowd {
		require.EqualValues(t, tuples, a.Outcome.Count)
	}
}

func TestCountsOfMoreBagsThanHavePlacesAllEnd(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	var counts []*command.Count
	for bag := range 20 {
		counts = append(counts, r.storeNumbered(fmt.Sprint("bag", bag), 50))
	}
	r.checkpoint()
	r.restart()
	var answers []*command.Answer
	for i := range 2000 {
		answers = append(answers, r.send(counts[i/100]))
	}
	r.settle()
	for _, a := range answers {
		require.EqualValues(t, 50, a.Outcome.Count)
	}
}
