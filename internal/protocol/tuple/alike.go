package tuple

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/protocol/limits"
)

// SkipAlike checks, much faster than Read, up to most tuples at the start of batch that
// are like first, a checked tuple: the same bytes through field key, and values of the
// same types after it. It stops at the first tuple that is not, or that Read would refuse.
func SkipAlike(first []byte, key int, batch []byte, most int) (count int, rest []byte) {
	arity, at := Header(first)
	at = SkipFields(first, at, key+1)
	prefix := first[:at]
	var scratch [limits.Fields]Kind
	kinds := scratch[:arity-key-1]
	for i := range kinds {
		kinds[i], at = forms[first[at]].kind, SkipFields(first, at, 1)
	}
	var alike stencil
	if len(batch) > 2*at && !slices.Contains(kinds, String) { // A string must be checked byte by byte.
		alike.learn(first[:at], len(prefix))
	}
	for rest = batch; count < most; count++ {
		size := -1
		if alike.fits(rest) {
			size = alike.size
		} else if bytes.HasPrefix(rest, prefix) {
			size = checkValues(rest, len(prefix), kinds)
		}
		if size < 0 || size > limits.TupleBytes {
			break
		}
		rest = rest[size:]
	}
	return count, rest
}

// checkValues returns where valid values of these kinds, from b[at] on, end, or -1.
func checkValues(b []byte, at int, kinds []Kind) int {
	for _, kind := range kinds {
		if at >= len(b) {
			return -1
		}
		lead := b[at]
		f := forms[lead]
		start, end := at+1+int(f.lengthBytes), at+int(f.size)+f.length(b, at)
		if f.kind != kind || end > len(b) ||
			kind == String && !utf8.Valid(b[start:end]) || lead == uint64Lead && b[start] >= 0x80 {
			return -1
		}
		at = end
	}
	return at
}
