package gateway

import (
	"cmp"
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

func fuzzSeed(f *testing.F, values ...any) []byte {
	encoded, err := tuple.Append(nil, values...)
	require.NoError(f, err)
	return encoded
}

func cursorAt(f *testing.F, values ...any) []byte {
	return command.Cursor{From: 3, Until: 9, Signature: tuple.AppendSignature(nil, tuple.Fields(fuzzSeed(f, values...), nil))}.Encode()
}

// Shards trust what passes the check, so each tuple must be whole and bound for its own shard, and
// each group must keep exactly its own effects.
func FuzzRequest(f *testing.F) {
	job, anyJob := fuzzSeed(f, "job", 17, 0.5), fuzzSeed(f, "job", 17, tuple.Float)
	best := wire.Update{Kind: wire.KeepMax, Pattern: anyJob, Field: 2, Operand: job, Initial: job}
	reads := [][]byte{wire.AppendJobField([]byte{0x92, 7}, 1), anyJob}
	finish := wire.Group{Ending: wire.EndFinish, Claims: []uint64{1}, TupleBytes: uint32(len(job)), Updates: 1}
	columns, _ := (&tuple.Transposer{Eager: true}).Append(nil, slices.Concat(job, job, fuzzSeed(f, "job", 18, 1.5)))
	for _, r := range []wire.Request{
		{Op: wire.OpOut, Tuples: slices.Concat(columns, slices.Repeat(job, 9), columns)},
		{Op: wire.OpOut, Name: "a", Tuples: append(fuzzSeed(f, 1, []byte{2}, true), job...)},
		{Op: wire.OpClaim, Pattern: fuzzSeed(f, tuple.Any, tuple.Int), Max: 2, Lease: &wire.Lease{Millis: 1000}, Attempt: &wire.Attempt{Number: 1}, Reads: reads},
		{Op: wire.OpScan, Pattern: fuzzSeed(f, tuple.Where(tuple.Int).Ge(0), tuple.Int), Cursor: clientCursor(1, cursorAt(f, 7, 1))},
		{Op: wire.OpHeld, Pattern: fuzzSeed(f, tuple.Any, tuple.Int), Cursor: clientCursor(1, wire.Append(nil, &command.HeldCursor{}))},
		{Op: wire.OpMove, Pattern: anyJob, ToSpace: 2, ToPriority: new(uint8(1))},
		{Op: wire.OpFinish, Claim: &wire.ClaimID{}, Updates: []wire.Update{{Kind: wire.KeepMin, Pattern: anyJob, Field: 2, Operand: slices.Concat(job, job), Initial: job}}},
		{Op: wire.OpFinish, Claim: &wire.ClaimID{}, Updates: []wire.Update{{Kind: wire.Add, Pattern: anyJob, Field: 2, Operand: []byte("\x91\x01\x91\x01\x91\x02"), Initial: job}}},
		{Op: wire.OpFinish, Claim: &wire.ClaimID{}, Updates: []wire.Update{{Kind: wire.KeepMin, Pattern: anyJob, Field: 2, Operand: job, Initial: job, Numbers: 6}}},
		{Op: wire.OpUndo, Pattern: anyJob, Kept: 1},
		{Op: wire.OpUpdate, Updates: []wire.Update{{Kind: wire.Add, Pattern: anyJob, Field: 2, Operand: fuzzSeed(f, 1)}}},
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
		p, placement := &preparer{view: views[isUpgraded]}, tuple.Placement{Space: 1, Shards: 8, Keys: map[string]int{"job": 1}}
		_, freshErr := p.prepare(new(asked), placement)
		// What a preparer remembers of earlier requests must change no verdict.
		_, err := p.prepare(&wire.Request{Op: wire.OpFinish, Claim: &wire.ClaimID{}, Updates: []wire.Update{best}, Pattern: anyJob, Reads: reads}, placement)
		require.NoError(t, err)
		r, err := p.prepare(&asked, placement)
		require.Equal(t, freshErr, err)
		if err != nil {
			return
		}
		for _, template := range r.Reads {
			_, err := tuple.ParsePattern(wire.FillTemplate(nil, template, r.Pattern))
			require.NoError(t, err)
		}
		switch o := r.operation.(type) {
		case *out:
			requireRouted(t, &r.placement, o.parcels, valueBytes(t, r.Tuples), 0)
		case *settle:
			if r.Op != wire.OpSettle {
				requireRouted(t, &r.placement, o.groups[0].effects, valueBytes(t, r.Tuples), operands(r.Updates))
				break
			}
			require.Len(t, r.Groups, len(o.groups)+len(o.refusals))
			tupleBytes, updates := 0, 0
			for _, g := range o.groups {
				own, ownUpdates := r.Tuples, r.Updates
				for _, earlier := range r.Groups[:g.index] {
					own, ownUpdates = own[earlier.TupleBytes:], ownUpdates[earlier.Updates:]
				}
				size, count := valueBytes(t, own[:g.TupleBytes]), operands(ownUpdates[:g.Updates])
				requireRouted(t, &r.placement, g.effects, size, count)
				tupleBytes, updates = tupleBytes+size, updates+count
			}
			losers := 0
			for _, c := range o.candidates {
				losers += operands(c.parcel().Updates)
			}
			requireRouted(t, &r.placement, allParcels(t, o.pack(&p.packer, 0)), tupleBytes, updates)
			requireRouted(t, &r.placement, allParcels(t, cmp.Or(o.packed, o.pack(&p.packer, len(o.candidates)))), tupleBytes, updates-losers)
		}
	})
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

func operands(updates []wire.Update) (count int) {
	for _, u := range updates {
		for rest := u.Operand; len(rest) > 0; count++ {
			_, rest = tuple.Cut(rest)
		}
	}
	return count
}

func allParcels(t *testing.T, c *command.Settle) []command.Parcel {
	var parcels []command.Parcel
	for _, message := range slices.Concat(c.Local, c.Messages) {
		parcel, err := new(command.Opener).Open(&message)
		require.NoError(t, err)
		parcels = append(parcels, *parcel)
	}
	return parcels
}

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

// A client's cursor reaches a shard if it can be read and its pattern admits it.
func FuzzCursor(f *testing.F) {
	pattern := fuzzSeed(f, tuple.Any, tuple.Int)
	f.Add(pattern, command.Cursor{Signature: append([]byte{255}, make([]byte, 300)...)}.Encode())
	f.Add(pattern, cursorAt(f, "job", 1))
	f.Add(fuzzSeed(f, tuple.Where(tuple.Int).Ge(0), tuple.Int), cursorAt(f, 7, 1))
	f.Fuzz(func(t *testing.T, pattern, cursor []byte) {
		at, ok := command.ReadCursor(cursor)
		if p, err := tuple.ParsePattern(pattern); ok && err == nil && p.Admits(at.Signature) {
			require.Equal(t, cursor, at.Encode())
			require.Len(t, at.Signature.Shape(), 1+len(p.Fields))
			require.NotEmpty(t, at.Signature.Pattern())
		}
	})
}
