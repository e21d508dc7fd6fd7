package machine

import (
	"bytes"
	"math"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/previews"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var previewedTags = []string{"result", "pose"}

// randomParcel has runs from a few tuples to several blocks.
func randomParcel(t *testing.T, random *rand.Rand) (parcel command.Parcel) {
	for range 1 + random.IntN(3) {
		run, tag := command.Run{Count: 1 + random.Uint32N(3000)>>random.IntN(6)}, previewedTags[random.IntN(2)]
		run.Schedule.Priority = uint8(random.IntN(2))
		if random.IntN(20) == 0 {
			run.Schedule.DelayMillis = 1000
		}
		for range run.Count {
			var err error
			run.Tuples, err = tuple.Append(run.Tuples, tag, random.Int64(), random.Float64())
			require.NoError(t, err)
		}
		parcel.Runs = append(parcel.Runs, run)
	}
	return parcel
}

// randomEntry holds an out or a delivery. Some are repeated, and so store nothing the second time.
func randomEntry(t *testing.T, random *rand.Rand, m *Machine, index uint64) []byte {
	parcel := randomParcel(t, random)
	logged := command.Logged{Command: &command.Out{Request: command.Request{Space: 1, Client: 1, Seq: index, Stamp: index}, Parcel: parcel}}
	if random.IntN(2) == 0 {
		message := command.Seal(1, &parcel)
		logged.Command = &command.Deliver{From: 1, First: m.Outboxes.Received(1) + 1, Messages: []command.Message{message, message}[:1+random.IntN(2)]}
	}
	entry := BeginEntry(nil, index)
	for range 1 + random.IntN(2) {
		entry = command.AppendLogged(entry, &logged, nil)
	}
	return entry
}

func TestAPreviewChangesNoTupleWheneverItEnds(t *testing.T) {
	plain, previewing, random := newSavingRig(t, wire.Version2), newSavingRig(t, wire.Version2), rand.New(rand.NewPCG(3, 4))
	var (
		budget     previews.Budget
		background sync.WaitGroup
		ready      int
	)
	preview := func(index uint64, entry []byte) {
		const limit = 128 << 10
		switch work := previewing.Previews.Begin(index, entry, &budget, limit); {
		case work == nil:
		case random.IntN(3) == 0:
			background.Go(work)
		default:
			work()
		}
	}
	for index := uint64(1); index <= 60; index++ {
		entry := randomEntry(t, random, plain.Machine, index)
		if random.IntN(3) == 0 { // An earlier leader had another entry here.
			preview(index, randomEntry(t, random, plain.Machine, index))
		}
		if random.IntN(5) > 0 {
			preview(index, entry)
		}
		previewing.Previews.Use(index)
		unused := previewing.Previews.Ready()
		previewing.Apply(entry)
		ready += unused - previewing.Previews.Ready()
		plain.Apply(entry)
		if index%16 == 0 {
			previewing.checkpoint()
		}
	}
	preview(61, randomEntry(t, random, plain.Machine, 61))
	previewing.Close()
	background.Wait()
	require.Zero(t, budget.Held())
	require.Greater(t, ready, 10)

	previewing.checkpoint()
	previewing.restart()
	for _, tag := range previewedTags {
		sample, err := tuple.Append(nil, tag, 1, 1.0)
		require.NoError(t, err)
		for priority := range uint8(2) {
			bag := plain.BagOf(1, wire.Waiting.At(priority), sample)
			wanted, count := plain.store.Read(bag, 0, math.MaxUint64, nil)
			got, _ := previewing.store.Read(bag, 0, math.MaxUint64, nil)
			require.NotZero(t, count)
			require.True(t, bytes.Equal(wanted, got))
			require.Equal(t, plain.store.Bag(bag), previewing.store.Bag(bag))
		}
	}
}

func TestManyColumnBlocksArePreviewedUnlessAnUpdateFollowsThem(t *testing.T) {
	encode := func(fields ...any) []byte {
		encoded, err := tuple.Append(nil, fields...)
		require.NoError(t, err)
		return encoded
	}
	var (
		transposer tuple.Transposer
		run        command.Run
		rows       []byte
	)
	for job := 0; len(run.Tuples) < previews.LeastColumnBytes; job++ {
		start := len(rows)
		for pose := range 22 {
			rows = append(rows, encode("pose", 1<<40+job, pose, float64(job*22+pose)/7)...)
		}
		run.Tuples, _ = transposer.Append(run.Tuples, rows[start:])
		run.Count += 22
		require.True(t, tuple.StartsWithColumns(run.Tuples))
	}
	best := wire.Update{Kind: wire.KeepMax, Pattern: encode("best", tuple.Int), Field: 1, Operand: encode("best", 1), Initial: encode("best", 0)}
	for _, updates := range [][]wire.Update{nil, {best}} {
		r := newSavingRig(t, wire.Version4)
		message := command.Seal(1, &command.Parcel{Runs: []command.Run{run}, Updates: updates})
		entry := command.AppendLogged(BeginEntry(nil, 1), &command.Logged{Command: &command.Deliver{From: 1, First: 1, Messages: []command.Message{message}}}, nil)
		r.Previews.Begin(1, entry, new(previews.Budget), 1<<20)()
		r.Previews.Use(1)
		require.Equal(t, 1-len(updates), r.Previews.Ready())
		r.Apply(entry)
		require.Zero(t, r.Previews.Ready())
		got, _ := r.store.Read(r.BagOf(1, wire.Waiting, rows), 0, math.MaxUint64, nil)
		require.True(t, bytes.Equal(rows, got))
		require.EqualValues(t, len(updates), r.store.Bag(r.BagOf(1, wire.Waiting, best.Initial)).Live)
	}
}
