// Package vectors_test holds the Go code to testdata/vectors, which other clients share.
package vectors_test

import (
	"encoding/hex"
	"encoding/json"
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/claimid"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

type vector struct {
	Fields, Tuple, Pattern json.RawMessage
	Name, Hex, ID          string
	Matches                bool
	Space, Secret          uint64
	Shard                  uint32
}

func load(t *testing.T, name string) (vectors []vector) {
	data, err := os.ReadFile("../../../testdata/vectors/" + name + ".json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &vectors))
	require.NotEmpty(t, vectors)
	return vectors
}

func encode[Text ~string | ~[]byte](t *testing.T, text Text) []byte {
	encoded, err := notation.ParsePattern(nil, []byte(text))
	require.NoError(t, err)
	return encoded
}

func TestEncoding(t *testing.T) {
	for _, v := range load(t, "encoding") {
		encoded := encode(t, v.Fields)
		require.Equal(t, v.Hex, hex.EncodeToString(encoded), "%s", v.Fields)
		values, _, err := tuple.Decode(encoded)
		require.NoError(t, err)
		fromValues, err := tuple.Append(nil, values...)
		require.NoError(t, err)
		require.Equal(t, encoded, fromValues)
	}
}

func TestMatchingAndPlacement(t *testing.T) {
	for _, v := range load(t, "matching") {
		stored, pattern := encode(t, v.Tuple), tuple.MustParsePattern(encode(t, v.Pattern))
		require.Equal(t, v.Matches, pattern.Matches(stored), "%s and %s", v.Tuple, v.Pattern)
		if !v.Matches {
			continue
		}
		for _, keys := range []map[string]int{nil, {"k": 1}} {
			placement := tuple.Placement{Space: 1, Shards: 4096, Keys: keys}
			fields := tuple.Fields(stored, nil)
			searched, _ := placement.Candidates(pattern)
			require.Contains(t, searched, placement.Shard(fields, tuple.AppendSignature(nil, fields)))
		}
	}
}

func TestRequests(t *testing.T) {
	job, claim := encode(t, `("job", ?int)`), &wire.ClaimID{Shard: 5, Secret: math.MaxUint64 - 1}
	requests := map[string]wire.Request{
		"named out":         {Op: wire.OpOut, Name: "load-17", Tuples: encode(t, `("job", 17)`)},
		"take many":         {Op: wire.OpIn, Pattern: job, Max: 10},
		"take with a token": {Op: wire.OpIn, Pattern: job, Token: math.MaxUint64 - 2},
		"hinted out":        {Op: wire.OpOut, Tuples: encode(t, `("job", 17)`), Attempt: &wire.Attempt{Number: 1, Shard: 5}},
		"swap": {Op: wire.OpUpdate, Updates: []wire.Update{
			{Kind: wire.Swap, Pattern: job, Expected: encode(t, `("job", 1)`), Operand: encode(t, `("job", 2)`)},
		}},
		"claim": {Op: wire.OpClaim, Pattern: job, Lease: &wire.Lease{Millis: 1500, Detached: true, MaxAgeMillis: 60000, Tries: 3}},
		"finish": {Op: wire.OpFinish, Claim: claim, Tuples: encode(t, `("result", 1.5)`), Updates: []wire.Update{
			{Kind: wire.Add, Pattern: encode(t, `("done", ?int)`), Field: 1, Operand: encode(t, `(1)`), Initial: encode(t, `("done", 0)`)},
		}},
		"fail":        {Op: wire.OpFail, Claim: claim, Error: "no"},
		"top":         {Op: wire.OpTop, Pattern: job, Field: 1, Max: 10, Lowest: true},
		"scan parked": {Op: wire.OpScan, Area: wire.Parked, Pattern: job},
	}
	for _, v := range load(t, "requests") {
		want := requests[v.Name]
		want.Slot, want.Seq, want.Stamp, want.Space = 2, 3, 4, 1
		body, err := hex.DecodeString(v.Hex)
		require.NoError(t, err)
		var got wire.Request
		require.NoError(t, wire.Decode(body, &got))
		require.Equal(t, want, got, v.Name)
	}
}

func TestClaimIDs(t *testing.T) {
	for _, v := range load(t, "claim_ids") {
		handle := claimid.Handle{Space: v.Space, Claim: wire.ClaimID{Shard: v.Shard, Secret: v.Secret}}
		require.Equal(t, v.ID, handle.String())
		parsed, err := claimid.Parse(v.ID)
		require.NoError(t, err)
		require.Equal(t, handle, parsed)
	}
}
