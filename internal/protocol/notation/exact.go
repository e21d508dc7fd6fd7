package notation

import (
	"math"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// maxSafeInt is the largest int that a reader with only 64-bit floats can tell from its neighbours.
const maxSafeInt = 1<<53 - 1

// AppendExactJSON is AppendJSON for a reader, such as JavaScript, that turns every number into
// a float. Each field keeps its type and value when that reader prints it again.
func AppendExactJSON(dst, batch []byte) []byte {
	dst = append(dst, '[')
	for i, field := range tuple.Fields(batch, nil) {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = appendExactField(dst, &field)
	}
	return append(dst, ']')
}

func appendExactField(dst []byte, f *tuple.Field) []byte {
	tagged := func(opening, closing string) []byte {
		return append(AppendPlain(append(dst, opening...), f), closing...)
	}
	isFloat, whole := f.Kind == tuple.Float, int64(f.Bits)
	switch {
	case f.Wild:
	case f.Kind == tuple.Int && (whole > maxSafeInt || whole < -maxSafeInt):
		return tagged(`{"int":"`, `"}`)
	case isFloat && f.Float() == 0 && math.Signbit(f.Float()): // JavaScript prints -0 as 0.
		return tagged(`{"float":"`, `"}`)
	case isFloat && math.Mod(f.Float(), 1) == 0:
		return tagged(`{"float":`, `}`)
	}
	return AppendJSONField(dst, f)
}
