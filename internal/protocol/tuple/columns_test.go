package tuple

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func results(id int64) (rows []byte) {
	for pose := range 22 {
		rows, _ = Append(rows, "result", id, pose, 1/float64(int64(pose)+id))
	}
	return rows
}

func transposed(rows []byte) []byte {
	blocks, rest := new(Transposer).Append(nil, rows)
	return append(blocks, rest...)
}

// requireSameTuples checks every reader of a mixed batch against its rows.
func requireSameTuples(t *testing.T, rows, mixed []byte) {
	require.Equal(t, rows, Rows(mixed))
	require.Equal(t, len(rows), RowBytes(mixed))
	require.Equal(t, Fields(rows, nil), Fields(mixed, nil))
	require.Equal(t, rows[:Size(rows)], FirstRow(mixed))
	rest, count := rows, 0
	require.NoError(t, Each(mixed, func(fields []Field) bool {
		want, after, err := Read(rest, nil)
		require.NoError(t, err)
		require.NoError(t, CheckValues(fields))
		require.Equal(t, AppendFields(nil, want), AppendFields(nil, fields))
		if rest, count = after, count+1; count%22 == 0 || count == 1 {
			head, tail := Split(mixed, count)
			require.Equal(t, rows[:len(rows)-len(rest)], Rows(head))
			require.Equal(t, len(rest), RowBytes(tail))
		}
		return true
	}))
	require.Empty(t, rest)
}

func TestAJobsResultsTakeLittleMoreThanTheirScores(t *testing.T) {
	rows := results(7 << 32)
	block := transposed(rows)
	require.Len(t, block, 22*8+28)
	requireSameTuples(t, rows, block)
}

func TestBlocksKeepEveryValue(t *testing.T) {
	edges := []int64{math.MinInt64, math.MinInt32, math.MinInt16, -128, -32, 0, 127, 255, math.MaxUint16, math.MaxUint32, math.MaxInt64}
	blocks := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		columns := []func(i int) any{func(int) any { return strings.Repeat("long name", 8) }}
		for range 1 + random.IntN(20) {
			base, spread := edges[random.IntN(len(edges))]-random.Int64N(20), uint64(1)<<random.IntN(64)
			kinds := []func(int) any{
				func(i int) any { return base + int64(i) },
				func(int) any { return base + int64(random.Uint64N(spread)) },
				func(int) any { return math.Float64frombits(random.Uint64N(spread) << 1) },
				func(int) any { return random.Uint64N(spread) == 0 },
				func(int) any { return strings.Repeat("é", int(random.Uint64N(min(spread, 20)))) },
				func(int) any { return make([]byte, random.Uint64N(min(spread, 300))) },
			}
			kind := kinds[random.IntN(len(kinds))]
			if constant := kind(0); random.IntN(2) == 0 {
				kind = func(int) any { return constant }
			}
			columns = append(columns, kind)
		}
		var rows []byte
		for i := range 1 + random.IntN(1<<random.IntN(10)) {
			var values []any
			for _, column := range columns {
				values = append(values, column(i))
			}
			rows, _ = Append(rows, values...)
		}
		mixed, rest := (&Transposer{Eager: seed%2 == 0}).Append(nil, rows)
		mixed = append(mixed, rest...)
		requireSameTuples(t, rows, mixed)
		if StartsWithColumns(mixed) {
			blocks++
		}
	}
	require.Greater(t, blocks, 50)
}

func TestABadRowStaysARow(t *testing.T) {
	for _, bad := range [][]byte{
		{0x92, 0xa1, 'r', 0xa1, 0xff}, {0x92, 0xa1, 'r', wildcardHeader, byte(String)}, {0x92, 0xa1, 'r', 0xa5, 'x'}, {0x92, 0xa1, 'r'},
	} {
		good := slices.Repeat([]byte{0x92, 0xa1, 'r', 0xa1, 'x'}, 100)
		block, rest := new(Transposer).Append(nil, append(good, bad...))
		require.Equal(t, good, Rows(block))
		require.Equal(t, bad, rest)
	}
}

// A block is refused, or every reader agrees on its tuples, which are valid.
func FuzzColumns(f *testing.F) {
	f.Add(transposed(results(17)))
	var rows []byte
	for i := range 9 {
		rows, _ = Append(rows, "a first field that is long enough to pay for a block", i*i*i, i%2 == 0, strings.Repeat("é", i), []byte{byte(i)}, -i<<40)
	}
	f.Add(transposed(rows))
	f.Fuzz(func(t *testing.T, batch []byte) {
		if _, err := CheckColumns(batch); err == nil {
			size, _, _ := ColumnsHeader(batch)
			requireSameTuples(t, Rows(batch[:size]), batch[:size])
		}
		_ = Each(batch, func([]Field) bool { return true })
	})
}

// Transposing changes neither the values of a batch, nor where it goes wrong.
func FuzzTranspose(f *testing.F) {
	f.Add(results(17)[:40], 9)
	f.Add([]byte{0x94, 1, 0xd1, 0, 1, 0xc3, 0xd9, 1, 'x'}, 30)
	f.Fuzz(func(t *testing.T, rows []byte, times int) {
		rows = slices.Repeat(rows, times&63)
		blocks, rest := new(Transposer).Append(nil, rows)
		var got, want []byte
		collect := func(dst *[]byte) func([]Field) bool {
			return func(fields []Field) bool {
				*dst = AppendFields(*dst, fields)
				return CheckValues(fields) == nil
			}
		}
		require.Equal(t, Each(rows[:len(rows)-len(rest)], collect(&want)) == nil, Each(blocks, collect(&got)) == nil)
		require.Equal(t, want, got)
	})
}

func BenchmarkColumns(b *testing.B) {
	rows, buffer := results(7<<32), make([]byte, 0, 1024)
	block, transposer := transposed(rows), new(Transposer)
	for name, do := range map[string]func(){
		"transpose":   func() { transposer.Append(buffer, rows) },
		"check":       func() { _, _ = CheckColumns(block) },
		"open":        func() { AppendRows(buffer, block) },
		"decode":      func() { _ = Each(block, func([]Field) bool { return true }) },
		"decode rows": func() { _ = Each(rows, func([]Field) bool { return true }) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do()
			}
		})
	}
}
