package machine

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/requests"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A follower's blocks are reused all the while, and yet a retry of a large take gets the tuples that it took.
func TestALargeTakeIsRecordedWhateverBecomesOfItsBlocks(t *testing.T) {
	r, random := newSavingRig(t, wire.Version2), rand.New(rand.NewPCG(1, 2))
	type answered struct {
		request command.Request
		tuples  []byte
	}
	latest, mostUnjoinedSeen := make([]answered, 2*requests.MostUnjoined), 0
	check := func(past answered) {
		if past.tuples != nil {
			require.True(t, bytes.Equal(past.tuples, r.Requests.Decided(&past.request).Tuples))
		}
	}
	for step := range uint64(250) {
		r.Stamp = 1e9 + step
		slot := random.IntN(len(latest))
		switch choice := random.IntN(100); {
		case choice == 0:
			r.Requests.Spill(&command.Spill{Before: r.Stamp, Parts: 2})
		case choice == 1:
			r.checkpoint()
			r.restart()
		case choice < 10:
			check(latest[slot])
		case choice < 20:
			r.Requests.Acknowledge(&latest[slot].request)
			latest[slot] = answered{}
		default:
			count := 200 + random.IntN(100)
			var batch []byte
			for range count {
				batch = append(batch, r.newJob(400)...)
			}
			bag := r.BagOf(1, wire.Waiting, batch)
			first := r.insert(bag, count, batch)
			if choice >= 98 { // the blocks are then shared with a checkpoint, or read from the disk
				r.checkpoint()
			}
			if choice == 98 {
				r.restart()
			}
			middle := first + random.Uint64N(uint64(count))
			pattern, err := tuple.Append(nil, "job", tuple.Int, tuple.Bytes)
			require.NoError(t, err)
			take := &command.Take{Request: command.Request{Space: 1, Client: 2*uint64(slot) + 1, Seq: r.Stamp, Stamp: r.Stamp}}
			take.Pattern = pattern
			spans := []command.Span{{First: first, End: middle}, {First: middle, End: math.MaxUint64}}
			logged := command.Logged{Command: take}
			logged.Pick = &command.Pick{Signature: bag.Signature(), Spans: spans, Bytes: uint32(len(batch))}
			latest[slot] = (answered{take.Request, batch})
			if choice < 30 {
				outcome, _ := r.Execute(&logged)
				require.True(t, bytes.Equal(batch, outcome.Tuples))
			} else {
				r.Apply(command.AppendLogged(BeginEntry(nil, r.Stamp), &logged, nil))
			}
		}
		mostUnjoinedSeen = max(mostUnjoinedSeen, r.Requests.Unjoined())
	}
	require.Equal(t, requests.MostUnjoined, mostUnjoinedSeen)
	for _, past := range latest {
		check(past)
	}
	r.Requests.Forget(math.MaxUint64)
	require.Zero(t, r.Requests.RecordBytes())
	require.Zero(t, r.Requests.Unjoined())
}
