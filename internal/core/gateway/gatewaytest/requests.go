package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// fuzzRequests gives check every frame that decodes, with a preparer for these rooms and the placement of its space.
func fuzzRequests(f *testing.F, rooms rooms, check func(t *testing.T, p *preparer, asked *wire.Request, placement tuple.Placement)) {
	job, anyJob := encodeValues("job", 17, 0.5), encodeValues("job", 17, tuple.Float)
	best := wire.Update{Kind: wire.KeepMax, Pattern: anyJob, Field: 2, Operand: job, Initial: job}
	reads := [][]byte{wire.AppendJobField([]byte{0x92, 7}, 1), anyJob}
	finish := wire.Group{Ending: wire.EndFinish, Claims: []uint64{1}, TupleBytes: uint32(len(job)), Updates: 1}
	columns, _ := (&tuple.Transposer{Eager: true}).Append(nil, slices.Concat(job, job, encodeValues("job", 18, 1.5)))
	for _, r := range []wire.Request{
		{Op: wire.OpOut, Tuples: slices.Concat(columns, slices.Repeat(job, 9), columns)},
		{Op: wire.OpOut, Name: "a", Tuples: append(encodeValues(1, []byte{2}, true), job...)},
		{Op: wire.OpClaim, Pattern: encodeValues(tuple.Any, tuple.Int), Max: 2, Lease: &wire.Lease{Millis: 1000}, Attempt: &wire.Attempt{Number: 1}, Reads: reads},
		{Op: wire.OpScan, Pattern: encodeValues(tuple.Where(tuple.Int).Ge(0), tuple.Int), Cursor: clientCursor(1, cursorAt(7, 1))},
		{Op: wire.OpHeld, Pattern: encodeValues(tuple.Any, tuple.Int), Cursor: clientCursor(1, wire.Append(nil, &command.HeldCursor{}))},
		{Op: wire.OpMove, Pattern: anyJob, ToSpace: 2, ToPriority: new(uint8(1))},
		{Op: wire.OpFinish, Claim: &wire.ClaimID{}, Updates: []wire.Update{{Kind: wire.KeepMin, Pattern: anyJob, Field: 2, Operand: slices.Concat(job, job), Initial: job}}},
		{Op: wire.OpFinish, Claim: &wire.ClaimID{}, Updates: []wire.Update{{Kind: wire.Add, Pattern: anyJob, Field: 2, Operand: []byte("\x91\x01\x91\x01\x91\x02"), Initial: job}}},
		{Op: wire.OpFinish, Claim: &wire.ClaimID{}, Updates: []wire.Update{{Kind: wire.KeepMin, Pattern: anyJob, Field: 2, Operand: job, Initial: job, Numbers: 6}}},
		{Op: wire.OpUndo, Pattern: anyJob, Kept: 1},
		{Op: wire.OpUpdate, Updates: []wire.Update{{Kind: wire.Add, Pattern: anyJob, Field: 2, Operand: encodeValues(1)}}},
		{Op: wire.OpUpdate, Updates: []wire.Update{{Kind: wire.Swap, Pattern: anyJob, Operand: job, Expected: job}}},
		{Op: wire.OpFinish, Claim: &wire.ClaimID{Shard: 1}, Tuples: job, Updates: []wire.Update{best}, Pattern: anyJob, Reads: reads},
		{
			Op: wire.OpSettle, Name: "a", Shard: 1, Tuples: slices.Concat(job, job), Updates: []wire.Update{best, best}, Pattern: anyJob, Max: 9, Reads: reads,
			Groups: []wire.Group{finish, {Ending: wire.EndFail, Claims: []uint64{2, 3}, Error: "no"}, {Ending: wire.EndReturn}, finish},
		},
	} {
		f.Add(wire.Append(nil, &r), false)
		f.Add(wire.Append(nil, &r), true)
	}
	viewAt := func(version uint32) *topology.View {
		return topology.NewView(&catalog.State{Shards: 8, Spaces: []catalog.Space{{ID: 1, Name: "a"}, {ID: 2, Name: "b"}}, ClusterVersion: version})
	}
	views := map[bool]*topology.View{false: viewAt(wire.OldestVersion), true: viewAt(wire.LatestVersion)}
	f.Fuzz(func(t *testing.T, frame []byte, isUpgraded bool) {
		var asked wire.Request
		if wire.Decode(frame, &asked) != nil {
			return
		}
		check(t, newPreparer(rooms, views[isUpgraded]), &asked, tuple.Placement{Space: 1, Shards: 8, Keys: map[string]int{"job": 1}})
	})
}

// oneRoom serves every request with an operation from its function.
type oneRoom struct {
	rooms
	New func() operation
}

func (o oneRoom) operationFor(*wire.Request, bool, *topology.View) operation { return o.New() }

// cursorAt returns a shard's cursor into the bag of a tuple.
func cursorAt(values ...any) []byte {
	return command.Cursor{From: 3, Until: 9, Signature: tuple.AppendSignature(nil, tuple.Fields(encodeValues(values...), nil))}.Encode()
}

// valueBytes is the size of a batch's tuples as rows in their shortest form, without its schedules.
func valueBytes(t *testing.T, batch []byte) (size int) {
	for len(batch) > 0 {
		rest, err := msgp.Skip(batch)
		require.NoError(t, err)
		if !wire.StartsWithSchedule(batch) {
			require.NoError(t, tuple.Each(batch[:len(batch)-len(rest)], func(fields []tuple.Field) bool {
				size += len(tuple.AppendFields(nil, fields))
				return true
			}))
		}
		batch = rest
	}
	return size
}

// operands counts those of all the updates.
func operands(updates []wire.Update) (count int) {
	for _, u := range updates {
		for rest := u.Operand; len(rest) > 0; count++ {
			_, rest = tuple.Cut(rest)
		}
	}
	return count
}

// requireRouted checks that the parcels have these effects, each whole and bound for its own shard.
func requireRouted(t *testing.T, placement *tuple.Placement, parcels []command.Parcel, tupleBytes, updates int) {
	for _, parcel := range parcels {
		requireFirstIsHome := func(batch []byte) (rest []byte) {
			fields, rest, err := tuple.Read(batch, nil)
			require.NoError(t, err)
			require.Equal(t, parcel.Shard, placement.Shard(fields, tuple.AppendSignature(nil, fields)))
			return rest
		}
		for _, run := range parcel.Runs {
			tupleBytes -= valueBytes(t, run.Tuples)
			run.Tuples = tuple.Rows(run.Tuples)
			rest := run.Tuples
			for range run.Count {
				rest = requireFirstIsHome(rest)
			}
			require.Empty(t, rest)
		}
		updates -= operands(parcel.Updates)
		for _, u := range parcel.Updates {
			require.Empty(t, requireFirstIsHome(u.Initial))
		}
	}
	require.Zero(t, tupleBytes)
	require.Zero(t, updates)
}

// allParcels opens all of a command's effects.
func allParcels(t *testing.T, c *command.Settle) []command.Parcel {
	var parcels []command.Parcel
	for _, message := range slices.Concat(c.Local, c.Messages) {
		parcel, err := new(command.Opener).Open(&message)
		require.NoError(t, err)
		parcels = append(parcels, *parcel)
	}
	return parcels
}
