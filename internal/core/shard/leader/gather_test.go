package leader_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var idFirst = encode(tuple.Int, tuple.Any)

// outEach stores (id, value) for each id below count, and returns those tuples.
func (r *rig) outEach(count int, value any) (batch []byte) {
	var parcel command.Parcel
	for id := range count {
		parcel.Runs = append(parcel.Runs, command.Run{Count: 1, Tuples: encode(id, value)})
		batch = append(batch, encode(id, value)...)
	}
	r.do(r.request(&command.Out{Parcel: parcel}))
	return batch
}

func (r *rig) takeMany(most uint32) command.Outcome {
	return r.do(r.request(&command.Take{Pattern: idFirst, IfNone: command.Probe, Max: most})).Outcome
}

func TestABatchSpansBagsOfTheSameTypes(t *testing.T) {
	r := newRig(t, 1)
	numbers, _ := r.outEach(3000, 7), r.outEach(5, true)
	var taken []byte
	r.checkpoint()
	r.restart()
	takes := 0
	for ; len(taken) < len(numbers); takes++ {
		batch := r.takeMany(400)
		require.LessOrEqual(t, batch.Count, uint64(400))
		taken = append(taken, batch.Tuples...)
	}
	require.Equal(t, numbers, taken)
	require.Less(t, takes, 15)
	r.restart()
	require.EqualValues(t, 5, r.count(idFirst))
}

func TestABatchOverManyBagsKeepsToItsBytes(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(0, 0)
	r.outEach(12, make([]byte, limits.BatchBytes/4))
	require.EqualValues(t, 4, r.takeMany(100).Count)
}

func TestClaimsFromManyBagsReturnToTheirOwnWithTheirNotes(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(0, 0)
	jobs := r.outEach(4, 7)
	claim := func() command.Outcome {
		return r.do(r.request(&command.Take{Pattern: idFirst, Max: 10, Lease: &wire.Lease{}})).Outcome
	}
	first := claim()
	require.Equal(t, jobs, first.Tuples)
	r.restart()
	r.do(r.request(settleOne(wire.EndRelease, first.Secret)))
	r.do(r.request(settleOne(wire.EndFinish, first.Secret+1)))
	r.do(r.request(settleOne(wire.EndFail, first.Secret+3)))
	second := claim()
	require.Equal(t, slices.Concat(encode(0, 7), encode(3, 7)), second.Tuples)
	require.Equal(t, []wire.Note{{Index: 1, Failures: 1}}, second.Notes)
	require.EqualValues(t, 1, r.do(&command.Count{Query: queryOf(encode(2, tuple.Int))}).Claimed)
}

func TestSearchesOverManyBagsOnDisk(t *testing.T) {
	r := newRig(t, 1)
	var parcel command.Parcel
	for id := range 5000 {
		parcel.Runs = append(parcel.Runs, command.Run{Count: 1, Tuples: encode(id, 10_000+id%2000)})
	}
	r.do(r.request(&command.Out{Parcel: parcel}))
	r.checkpoint()
	r.restart()
	require.EqualValues(t, 3, r.count(encode(tuple.Int, 10_007)))
	require.EqualValues(t, 4, r.count(encode(ints.Gt(1000), ints.Ge(11_998))))
	require.EqualValues(t, 3500, r.count(encode(ints.Ge(1000).Lt(4500), tuple.Int)))
	top := &command.Top{Query: queryOf(encode(tuple.Int, tuple.Int)), Field: 1, Max: 3}
	require.Equal(t, slices.Concat(encode(1999, 11_999), encode(3999, 11_999), encode(1998, 11_998)), r.do(top).Outcome.Tuples)
}
