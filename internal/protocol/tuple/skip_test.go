package tuple

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"
)

// everyEncoding returns a field in each form, with sizes on both sides of each boundary.
func everyEncoding() [][]byte {
	fields := [][]byte{
		msgp.AppendFloat32(nil, 1), msgp.AppendFloat64(nil, 1), msgp.AppendBool(nil, true), msgp.AppendBool(nil, false),
		{0xdb, 0, 0, 0, 1, 'x'}, {0xd3, 0, 0, 0, 0, 0, 0, 0, 1},
	}
	for shift := range 63 {
		fields = append(fields, msgp.AppendInt64(nil, -1<<shift), msgp.AppendInt64(nil, 1<<shift), msgp.AppendUint64(nil, 1<<shift))
	}
	for _, size := range []int{0, 31, 32, 255, 256, 65535, 65536} {
		fields = append(fields, msgp.AppendString(nil, strings.Repeat("s", size)), msgp.AppendBytes(nil, make([]byte, size)))
	}
	return fields
}

func TestSizeKnowsEveryEncoding(t *testing.T) {
	var like Layout
	for _, field := range append(everyEncoding(), []byte{wildcardHeader, byte(Int)}) {
		for _, header := range [][]byte{{0x92}, {0xdc, 0, 2}, {0xdd, 0, 0, 0, 2}} {
			encoded := slices.Concat(header, field, field)
			require.Equal(t, len(encoded), Size(append(encoded, 0x91, 1)))
			for cut := 1; cut <= min(len(encoded), 12); cut++ {
				require.Equal(t, -1, Size(encoded[:len(encoded)-cut]))
			}
			for range 2 {
				like.misses = 0
				require.Equal(t, len(encoded), like.Size(append(encoded, make([]byte, 300)...)))
			}
			require.Equal(t, -1, like.Size(encoded[:len(encoded)-1]))
		}
	}
}

func TestSkipAlikePassesEveryEncoding(t *testing.T) {
	for _, field := range everyEncoding() {
		encoded := slices.Concat([]byte{0x92, 1}, field)
		count, rest := SkipAlike(encoded, 0, slices.Repeat(encoded, 3), 10)
		require.Equal(t, 3, count, "a field that starts with %#x", field[0])
		require.Empty(t, rest)
	}
}

func TestSkipAlikeStopsAtANumberTooLargeForAnInt(t *testing.T) {
	first := mustAppend(t, nil, 1, 1<<40)
	count, _ := SkipAlike(first, 0, msgp.AppendUint64(slices.Concat(first, first, []byte{0x92, 1}), 1<<63), 10)
	require.Equal(t, 2, count)
	count, _ = SkipAlike(first, 0, slices.Concat(first, msgp.AppendUint64([]byte{0x92, 1}, 1<<63), first), 10)
	require.Equal(t, 1, count)
}

// A tuple that differs from its neighbours in any one bit gets the same answers from a stencil as without.
func TestStencilsMissNoChange(t *testing.T) {
	for _, field := range everyEncoding() {
		first := slices.Concat([]byte{0x94, 0xa1, 'r', 5}, field, []byte{0xcc, 200})
		for bit := 0; bit < 8*len(first) && len(first) <= stencilBytes; bit++ {
			other := slices.Repeat(first, 8)
			other[bit/8] ^= 1 << (bit % 8)
			var like Layout
			like.Size(slices.Repeat(first, 8))
			require.Equal(t, Size(other), like.Size(other))

			mixed := slices.Concat(first, first, other)
			size, count := like.Run(mixed, 5)
			require.LessOrEqual(t, count, 5)
			for i := range count {
				require.Equal(t, size, Size(mixed[i*size:]))
			}

			if count, _ := SkipAlike(first, 1, other, 1); count == 1 {
				fields, _, err := ReadInput(other, nil)
				require.NoError(t, err)
				require.NoError(t, CheckValues(fields))
				require.Equal(t, first[:4], other[:4])
				require.Equal(t, AppendSignature(nil, Fields(first, nil)), AppendSignature(nil, fields))
			}
		}
	}
}

func BenchmarkSkip(b *testing.B) {
	var batch []byte
	for i := range 22 {
		batch = mustAppend(b, batch, "result", 1<<40, i, 0.5)
	}
	b.Run("SkipAlike", func(b *testing.B) {
		for b.Loop() {
			SkipAlike(batch, 0, batch, 22)
		}
	})
	for name, size := range map[string]func([]byte) int{"Size": Size, "Layout": new(Layout).Size} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for rest := batch; len(rest) > 0; {
					rest = rest[size(rest):]
				}
			}
		})
	}
	b.Run("Read", func(b *testing.B) {
		var fields []Field
		for b.Loop() {
			for rest := batch; len(rest) > 0; {
				fields, rest, _ = Read(rest, fields)
			}
		}
	})
}
