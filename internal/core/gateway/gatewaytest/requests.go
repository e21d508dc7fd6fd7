package gatewaytest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// FuzzRequests gives check every frame that decodes, with a preparer for these rooms and the placement of its space.
func FuzzRequests(f *testing.F, rooms kernel.Rooms, check func(t *testing.T, p *kernel.Preparer, asked *wire.Request, placement tuple.Placement)) {
	job, anyJob := Encode("job", 17, 0.5), Encode("job", 17, tuple.Float)
	best := wire.Update{Kind: wire.KeepMax, Pattern: anyJob, Field: 2, Operand: job, Initial: job}
	reads := [][]byte{wire.AppendJobField([]byte{0x92, 7}, 1), anyJob}
	finish := wire.Group{Ending: wire.EndFinish, Claims: []uint64{1}, TupleBytes: uint32(len(job)), Updates: 1}
	columns, _ := (&tuple.Transposer{Eager: true}).Append(nil, slices.Concat(job, job, Encode("job", 18, 1.5)))
	for _, r := range []wire.Request{
		{Op: wire.OpOut, Tuples: slices.Concat(columns, slices.Repeat(job, 9), columns)},
		{Op: wire.OpOut, Name: "a", Tuples: append(Encode(1, []byte{2}, true), job...)},
		{Op: wire.OpClaim, Pattern: Encode(tuple.Any, tuple.Int), Max: 2, Lease: &wire.Lease{Millis: 1000}, Attempt: &wire.Attempt{Number: 1}, Reads: reads},
		{Op: wire.OpScan, Pattern: Encode(tuple.Where(tuple.Int).Ge(0), tuple.Int), Cursor: kernel.ClientCursor(1, CursorAt(7, 1))},
		{Op: wire.OpHeld, Pattern: Encode(tuple.Any, tuple.Int), Cursor: kernel.ClientCursor(1, wire.Append(nil, &command.HeldCursor{}))},
		{Op: wire.OpMove, Pattern: anyJob, ToSpace: 2, ToPriority: new(uint8(1))},
		{Op: wire.OpFinish, Claim: &wire.ClaimID{}, Updates: []wire.Update{{Kind: wire.KeepMin, Pattern: anyJob, Field: 2, Operand: slices.Concat(job, job), Initial: job}}},
		{Op: wire.OpFinish, Claim: &wire.ClaimID{}, Updates: []wire.Update{{Kind: wire.Add, Pattern: anyJob, Field: 2, Operand: []byte("\x91\x01\x91\x01\x91\x02"), Initial: job}}},
		{Op: wire.OpFinish, Claim: &wire.ClaimID{}, Updates: []wire.Update{{Kind: wire.KeepMin, Pattern: anyJob, Field: 2, Operand: job, Initial: job, Numbers: 6}}},
		{Op: wire.OpUndo, Pattern: anyJob, Kept: 1},
		{Op: wire.OpUpdate, Updates: []wire.Update{{Kind: wire.Add, Pattern: anyJob, Field: 2, Operand: Encode(1)}}},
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
		check(t, kernel.NewPreparer(rooms, views[isUpgraded]), &asked, tuple.Placement{Space: 1, Shards: 8, Keys: map[string]int{"job": 1}})
	})
}

// OneRoom serves every request with an operation from its function.
type OneRoom struct {
	kernel.Rooms
	New func() kernel.Operation
}

func (o OneRoom) OperationFor(*wire.Request, bool, *topology.View) kernel.Operation { return o.New() }

// CursorAt returns a shard's cursor into the bag of a tuple.
func CursorAt(values ...any) []byte {
	return command.Cursor{From: 3, Until: 9, Signature: tuple.AppendSignature(nil, tuple.Fields(Encode(values...), nil))}.Encode()
}

// ValueBytes is the size of a batch's tuples as rows in their shortest form, without its schedules.
func ValueBytes(t *testing.T, batch []byte) (size int) {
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

// Operands counts those of all the updates.
func Operands(updates []wire.Update) (count int) {
	for _, u := range updates {
		for rest := u.Operand; len(rest) > 0; count++ {
			_, rest = tuple.Cut(rest)
		}
	}
	return count
}

// RequireRouted checks that the parcels have these effects, each whole and bound for its own shard.
func RequireRouted(t *testing.T, placement *tuple.Placement, parcels []command.Parcel, tupleBytes, updates int) {
	for _, parcel := range parcels {
		requireFirstIsHome := func(batch []byte) (rest []byte) {
			fields, rest, err := tuple.Read(batch, nil)
			require.NoError(t, err)
			require.Equal(t, parcel.Shard, placement.Shard(fields, tuple.AppendSignature(nil, fields)))
			return rest
		}
		for _, run := range parcel.Runs {
			tupleBytes -= ValueBytes(t, run.Tuples)
			run.Tuples = tuple.Rows(run.Tuples)
			rest := run.Tuples
			for range run.Count {
				rest = requireFirstIsHome(rest)
			}
			require.Empty(t, rest)
		}
		updates -= Operands(parcel.Updates)
		for _, u := range parcel.Updates {
			require.Empty(t, requireFirstIsHome(u.Initial))
		}
	}
	require.Zero(t, tupleBytes)
	require.Zero(t, updates)
}

// AllParcels opens all of a command's effects.
func AllParcels(t *testing.T, c *command.Settle) []command.Parcel {
	var parcels []command.Parcel
	for _, message := range slices.Concat(c.Local, c.Messages) {
		parcel, err := new(command.Opener).Open(&message)
		require.NoError(t, err)
		parcels = append(parcels, *parcel)
	}
	return parcels
}
