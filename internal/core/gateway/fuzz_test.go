package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func fuzzSeed(f *testing.F, values ...any) []byte {
	encoded, err := tuple.Append(nil, values...)
	require.NoError(f, err)
	return encoded
}

// Shards trust what passes the check, so each tuple must be whole and bound for its own shard.
func FuzzRequest(f *testing.F) {
	job, anyJob := fuzzSeed(f, "job", 17, 0.5), fuzzSeed(f, "job", 17, tuple.Float)
	best := wire.Update{Kind: wire.KeepMax, Pattern: anyJob, Field: 2, Operand: job, Initial: job}
	for _, r := range []wire.Request{
		{Op: wire.OpOut, Name: "a", Tuples: append(fuzzSeed(f, 1, []byte{2}, true), job...)},
		{Op: wire.OpClaim, Pattern: fuzzSeed(f, tuple.Any, tuple.Int), Max: 2, Lease: &wire.Lease{Millis: 1000}, Attempt: &wire.Attempt{Number: 1}},
		{Op: wire.OpUpdate, Updates: []wire.Update{{Kind: wire.Add, Pattern: anyJob, Field: 2, Operand: fuzzSeed(f, 1)}}},
		{Op: wire.OpUpdate, Updates: []wire.Update{{Kind: wire.Swap, Pattern: anyJob, Operand: job, Expected: job}}},
		{Op: wire.OpFinish, Claim: &wire.ClaimID{Shard: 1}, Tuples: job, Updates: []wire.Update{best}, Pattern: anyJob},
	} {
		f.Add(wire.Append(nil, &r))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		p := &Request{Request: &wire.Request{}, placement: tuple.Placement{Space: 1, Shards: 8, Keys: map[string]int{"job": 1}}}
		if wire.Decode(frame, p.Request) != nil || p.check() != nil || p.Op != wire.OpOut {
			return
		}
		routed := 0
		for _, parcel := range p.parcels {
			for _, run := range parcel.Runs {
				routed += len(run.Tuples)
				rest := run.Tuples
				for range run.Count {
					fields, after, err := tuple.Read(rest, nil)
					require.NoError(t, err)
					require.Equal(t, parcel.Shard, p.placement.Shard(fields, tuple.AppendSignature(nil, fields)))
					rest = after
				}
				require.Empty(t, rest)
			}
		}
		require.Len(t, p.Tuples, routed)
	})
}

// A client's cursor reaches a shard if it can be read and its pattern admits it.
func FuzzCursor(f *testing.F) {
	pattern := fuzzSeed(f, tuple.Any, tuple.Int)
	f.Add(pattern, command.Cursor{Signature: append([]byte{255}, make([]byte, 300)...)}.Encode())
	f.Add(pattern, command.Cursor{From: 3, Until: 9, Signature: tuple.AppendSignature(nil, tuple.Fields(fuzzSeed(f, "job", 1), nil))}.Encode())
	f.Fuzz(func(t *testing.T, pattern, cursor []byte) {
		at, ok := command.ReadCursor(cursor)
		if p, err := tuple.ParsePattern(pattern); ok && err == nil && p.Admits(at.Signature) {
			require.Equal(t, cursor, at.Encode())
			require.Len(t, at.Signature.Shape(), 1+len(p.Fields))
		}
	})
}
