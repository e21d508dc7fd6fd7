package tuple

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

func encode(t testing.TB, values ...any) []byte {
	encoded, err := Append(nil, values...)
	require.NoError(t, err)
	return encoded
}

func shardOf(p *Placement, encoded []byte) uint32 {
	fields := Fields(encoded, nil)
	return p.Shard(fields, AppendSignature(nil, fields))
}

func TestMatchingIsTyped(t *testing.T) {
	ones := []any{1, 1.0, "1", []byte("1"), true}
	for i, stored := range ones {
		for j, asked := range ones {
			require.Equal(t, i == j, MustParsePattern(encode(t, asked)).Matches(encode(t, stored)))
			require.Equal(t, i == j, MustParsePattern(encode(t, Int+Kind(j))).Matches(encode(t, stored)))
		}
		require.True(t, MustParsePattern(encode(t, Any)).Matches(encode(t, stored)))
		require.False(t, MustParsePattern(encode(t, Any, Any)).Matches(encode(t, stored)))
	}
}

func TestEqualValuesMatchAndShareAShard(t *testing.T) {
	p := &Placement{Space: 1, Shards: 4096}
	for _, pair := range [][2][]byte{
		{encode(t, 0.0), encode(t, math.Copysign(0, -1))},
		{encode(t, math.NaN()), encode(t, math.Float64frombits(0xfff8000000000123))},
		{encode(t, 200), {0x91, 0xd3, 0, 0, 0, 0, 0, 0, 0, 200}},
	} {
		require.True(t, MustParsePattern(pair[0]).Matches(pair[1]))
		require.Equal(t, shardOf(p, pair[0]), shardOf(p, pair[1]))
	}
}

func TestCandidatesIncludeTheShardOfEveryMatch(t *testing.T) {
	for _, keys := range []map[string]int{nil, {"job": 1}, {"job": 7}} {
		p := &Placement{Space: 3, Shards: 64, Keys: keys}
		values := []any{"job", 17, "CCO"}
		for choice := range 27 {
			var pattern []any
			for i, kind := range []Kind{String, Int, String} {
				pattern = append(pattern, []any{values[i], kind, Any}[choice/[]int{1, 3, 9}[i]%3])
			}
			shards, directed := p.Candidates(MustParsePattern(encode(t, pattern...)))
			require.Contains(t, shards, shardOf(p, encode(t, values...)), "%v with keys %v", pattern, keys)
			require.True(t, !directed || len(shards) == 1)
		}
	}
}

func TestAKeyPutsAJobBesideItsResults(t *testing.T) {
	p := &Placement{Space: 2, Shards: 64, Keys: map[string]int{"job": 1, "result": 1}}
	used := map[uint32]bool{}
	for id := range 2000 {
		shard := shardOf(p, encode(t, "job", id, "CCO"))
		require.Equal(t, shard, shardOf(p, encode(t, "result", id, 3, 0.5)))
		used[shard] = true
	}
	require.Len(t, used, 64)
}

func TestWhatCannotBeATupleIsRefused(t *testing.T) {
	for code, cases := range map[errcode.Code][][]any{
		errcode.Invalid:  {{}, {nil}, {uint64(math.MaxUint64)}, {"\xff"}, {[]int{1}}},
		errcode.TooLarge: {make([]any, 65), {strings.Repeat("x", 1<<20)}},
	} {
		for _, values := range cases {
			_, err := Append(nil, values...)
			require.ErrorIs(t, err, &errcode.Error{Code: code})
		}
	}
}

// FuzzRead holds the decoder to the promise that the shards rely on: what it accepts,
// every other function can handle.
func FuzzRead(f *testing.F) {
	f.Add(encode(f, "job", -17, 2.5, []byte{0}, true))
	f.Add(encode(f, "job", Int, Any))
	f.Add([]byte{0xdc, 0, 1, 0xca, 0x7f, 0xc0, 0, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		fields, rest, err := Read(data, nil)
		if err != nil {
			return
		}
		first, after := Cut(data)
		require.True(t, bytes.Equal(rest, after))
		if CheckValues(fields) != nil {
			return
		}
		signature := AppendSignature(nil, fields)
		require.True(t, MustParsePattern(AppendFields(nil, fields)).Matches(first))
		require.True(t, MustParsePattern(signature.Pattern()).Matches(first))
		require.True(t, MustParsePattern(first).Admits(signature))
	})
}

func TestIntsAndFloatsShareAShardExceptInOldSpaces(t *testing.T) {
	p := &Placement{Space: 1, Shards: 4096}
	old := &Placement{Space: 1, Shards: 4096, SplitsNumbers: true}
	ints := encode(t, "result", 1, 180, -11)
	for _, other := range [][]byte{encode(t, "result", 1, 180, -7.5), encode(t, "result", 1.5, 180.16, -7.5)} {
		require.Equal(t, shardOf(p, ints), shardOf(p, other))
		require.Equal(t, old.Hash(AppendSignature(nil, Fields(other, nil))), shardOf(old, other))
		require.NotEqual(t, shardOf(old, ints), shardOf(old, other))
	}
}
