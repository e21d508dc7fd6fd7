package tuple

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/limits"
)

// mostMisses is how many tuples or short runs in a row are passed over in search of a block.
const mostMisses = 4

// leastForLongPrefix is how many tuples must share several fields, for a block to end where one of those changes.
const leastForLongPrefix = 8

// Transposer turns rows into column blocks. The zero value is ready for use, and it reuses its memory.
type Transposer struct {
	// Eager makes a block of any two tuples. It is for tests, since such blocks are larger than their rows.
	Eager bool
	// kinds are those of the fields after the prefix, which all the tuples share.
	kinds []Kind
	// values has a row of each tuple's fields of those kinds: an int, a float's bits, or where a field lies in the batch.
	values []uint64
}

// LeastTuples is how many a block must have to pay. Fewer are compressed better, with those of other jobs.
func (t *Transposer) LeastTuples() int {
	if t.Eager {
		return 2
	}
	return 8
}

// pays reports whether a block is small enough to need no compression. See journal/storage/columns.md.
func (t *Transposer) pays(size, rowBytes int) bool {
	return 5*size <= 3*rowBytes || t.Eager && size <= math.MaxUint16
}

// Append appends the start of a batch to dst, with blocks in place of the rows for which that pays. It returns the rest,
// which is all if there is no such block. The batch need not be checked: what is no valid row stays as it is.
func (t *Transposer) Append(dst, batch []byte) (out, rest []byte) {
	for passed, misses := 0, 0; len(batch)-passed >= 3*t.LeastTuples() && misses <= mostMisses; {
		// A job's results mostly begin alike, and each job's make a smaller block than several would.
		prefix, count, end := t.gather(batch[passed:], true)
		if count > 0 && count < leastForLongPrefix {
			prefix, count, end = t.gather(batch[passed:], false)
		}
		if count == 0 {
			after, err := msgp.Skip(batch[passed:])
			if err != nil {
				break
			}
			end = len(batch) - passed - len(after)
		}
		if count < t.LeastTuples() {
			passed, misses = passed+end, misses+1
			continue
		}
		start := len(dst)
		if dst = t.appendBlock(append(dst, batch[:passed]...), batch[passed:], prefix, count); !t.pays(len(dst)-start-passed, end) {
			return dst[:start], batch
		}
		batch, passed, misses = batch[passed+end:], 0, 0
	}
	return dst, batch
}

// gather reads the first tuples that can share a block. They end at batch[end], and each begins with prefix: its
// header and first field, and with isLong, the further fields that the first two tuples share.
func (t *Transposer) gather(batch []byte, isLong bool) (prefix []byte, count, end int) {
	arity, at := Header(batch)
	size := Size(batch)
	if arity < 2 || arity > limits.Fields || at != headerBytes(arity) || size < 0 || at == 3 && batch[1] != 0 {
		return nil, 0, 0
	}
	shared := 0
	for isLong && shared < min(size, len(batch)-size) && batch[shared] == batch[size+shared] {
		shared++
	}
	t.kinds, t.values = t.kinds[:0], t.values[:0]
	for field := range arity {
		kind := forms[batch[at]].kind
		if at = checkValues(batch, at, []Kind{kind}); at < 0 || kind == Any {
			return nil, 0, 0
		}
		if field == 0 || at <= shared {
			prefix = batch[:at]
		} else {
			t.kinds = append(t.kinds, kind)
		}
	}
	batch = batch[:min(len(batch), MostColumnRowBytes)]
	for ; count < MostColumnTuples && bytes.HasPrefix(batch[end:], prefix); count++ {
		next := t.gatherRow(batch, end+len(prefix))
		if next < 0 {
			break
		}
		end = next
	}
	return prefix, count, end
}

// gatherRow reads the fields from b[at] on, and returns where they end, or -1. It refuses a float of four bytes, which a block would widen.
func (t *Transposer) gatherRow(b []byte, at int) int {
	values := t.values
	for _, kind := range t.kinds {
		if uint(at) >= uint(len(b)) {
			return -1
		}
		switch lead := b[at]; {
		case kind == Int && lead < 0x80:
			values, at = append(values, uint64(lead)), at+1
		case kind == Int:
			var n int64
			n, at = readInt(b, at)
			values = append(values, uint64(n))
		case kind == Float:
			if lead != float64Lead || at+9 > len(b) {
				return -1
			}
			values, at = append(values, binary.BigEndian.Uint64(b[at+1:])), at+9
		default:
			f := forms[lead]
			start, end := at+1+int(f.lengthBytes), at+int(f.size)+f.length(b, at)
			if f.kind != kind || end > len(b) || kind == String && !utf8.Valid(b[start:end]) {
				return -1
			}
			if kind == Bool {
				values = append(values, uint64(lead&1))
			} else {
				values = append(values, uint64(start)<<32|uint64(end))
			}
			at = end
		}
	}
	t.values = values
	return at
}

// strided is one field of the tuples that were gathered.
type strided struct {
	values      []uint64
	step, count int
}

func (s strided) at(i int) uint64 { return s.values[i*s.step] }

func (t *Transposer) appendBlock(dst, batch, prefix []byte, count int) []byte {
	start := len(dst)
	arity, _ := Header(prefix)
	dst = append(dst, columnsLead, 0, 0, columnsType, byte(count), byte(count>>8), 0, 0, byte(arity))
	dst = append(dst, prefix[headerBytes(arity):]...)
	rowBytes := count * len(prefix)
	for i, kind := range t.kinds {
		var bytes int
		switch values := (strided{t.values[i:], len(t.kinds), count}); kind {
		case Int:
			dst, bytes = values.appendInts(dst)
		case Float, Bool:
			dst, bytes = values.appendFloatsOrBools(dst, kind)
		default:
			dst, bytes = values.appendTexts(dst, kind, batch)
		}
		rowBytes += bytes
	}
	// A block that is too large for its header does not pay.
	binary.BigEndian.PutUint16(dst[start+1:], uint16(len(dst)-start-extensionBytes))
	le.PutUint16(dst[start+6:], uint16(rowBytes))
	return dst
}

// appendConstant and the like also return the size of the column's fields in rows.
func (s strided) appendConstant(dst []byte, f Field) (out []byte, rowBytes int) {
	out = f.Append(dst)
	return out, s.count * (len(out) - len(dst))
}

func (s strided) appendInts(dst []byte) (out []byte, rowBytes int) {
	first := int64(s.at(0))
	lowest, highest, isSeries := first, first, true
	for i := range s.count {
		n := int64(s.at(i))
		lowest, highest, isSeries = min(lowest, n), max(highest, n), isSeries && n == first+int64(i)
	}
	width := 8
	switch span := uint64(highest - lowest); {
	case span == 0:
		return s.appendConstant(dst, Field{Kind: Int, Bits: uint64(first)})
	case isSeries:
		width, lowest = 0, first
	case span <= math.MaxUint8:
		width = 1
	case span <= math.MaxUint16:
		width = 2
	case span <= math.MaxUint32:
		width = 4
	}
	dst = slices.Grow(appendInt(append(dst, intColumn+byte(width)), lowest), s.count*width+8)
	for i := range s.count {
		rowBytes += intBytes(int64(s.at(i)))
		dst = le.AppendUint64(dst, s.at(i)-uint64(lowest))[:len(dst)+width]
	}
	return dst, rowBytes
}

func (s strided) appendFloatsOrBools(dst []byte, kind Kind) (out []byte, rowBytes int) {
	equal := 1
	for equal < s.count && s.at(equal) == s.at(0) {
		equal++
	}
	switch {
	case equal == s.count:
		return s.appendConstant(dst, Field{Kind: kind, Bits: s.at(0)})
	case kind == Float:
		dst = slices.Grow(append(dst, floatColumn), 8*s.count)
		for i := range s.count {
			dst = le.AppendUint64(dst, s.at(i))
		}
		return dst, 9 * s.count
	}
	dst = append(dst, boolColumn)
	for i := range s.count {
		if i%8 == 0 {
			dst = append(dst, 0)
		}
		dst[len(dst)-1] |= byte(s.at(i) << (i % 8))
	}
	return dst, s.count
}

func (s strided) appendTexts(dst []byte, kind Kind, batch []byte) (out []byte, rowBytes int) {
	text := func(i int) []byte { return batch[s.at(i)>>32 : uint32(s.at(i))] }
	equal := 1
	for equal < s.count && bytes.Equal(text(equal), text(0)) {
		equal++
	}
	if equal == s.count {
		return s.appendConstant(dst, Field{Kind: kind, Data: text(0)})
	}
	dst = append(dst, stringColumn+byte(kind-String))
	for i, end := 0, 0; i < s.count; i++ {
		end, rowBytes = end+len(text(i)), rowBytes+textBytes(kind == String, len(text(i)))
		dst = le.AppendUint16(dst, uint16(end))
	}
	for i := range s.count {
		dst = append(dst, text(i)...)
	}
	return dst, rowBytes
}
