package tuple

import (
	"encoding/binary"
	"errors"
	"math"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/protocol/limits"
)

// A column block stands in a batch for several tuples of one signature. It is checked, stored and taken whole, and
// opened only where its rows are needed. docs/internals/protocol.md has its layout. In short, it is a MessagePack extension
// with a header and one column for each field, whose values lie side by side as Arrow and Parquet keep them.
//
// A batch that may hold blocks is called mixed. Only the functions that say so accept one.

const (
	columnsLead = 0xc8 // an extension whose size takes two bytes
	columnsType = 1
	// The header has those two bytes and the size, and then the tuples' count, their size as rows, and their arity.
	extensionBytes, columnsHeaderBytes = 4, 9

	// MostColumnTuples and MostColumnRowBytes bound the tuples of one block.
	MostColumnTuples, MostColumnRowBytes = 1024, 32 << 10
)

// A column whose values are all equal is just that field. Any other starts with one of these bytes, which no field does.
const (
	// intColumn is followed by a base, which is an int field. Its low bits give the size of each value's offset
	// from that: 1, 2, 4 or 8 bytes, or none if the offsets count from 0.
	intColumn    = 0x80
	floatColumn  = 0x89
	boolColumn   = 0x8a
	stringColumn = 0x8b
	bytesColumn  = 0x8c
)

var le = binary.LittleEndian

// StartsWithColumns reports whether a batch begins with a column block.
func StartsWithColumns(batch []byte) bool { return len(batch) > 0 && batch[0] == columnsLead }

// ColumnsHeader returns the size of the checked block at the start of batch, how many tuples it has, and their size as rows.
func ColumnsHeader(batch []byte) (size, count, rowBytes int) {
	_ = batch[columnsHeaderBytes-1]
	return extensionBytes + int(binary.BigEndian.Uint16(batch[1:])), int(le.Uint16(batch[4:])), int(le.Uint16(batch[6:]))
}

// column is one field of a block's tuples.
type column struct {
	// lead is 0 for a constant, whose encoding is then in values.
	lead byte
	base int64
	// values has the offsets, floats or bits. For strings and bytes, it has where each ends in text.
	values, text []byte
}

// read decodes the column at the start of b, and returns its size, or -1. It checks only that the column lies within b.
func (c *column) read(b []byte, count int) (size int) {
	if len(b) == 0 {
		return -1
	}
	*c = column{lead: b[0]}
	at := 1
	switch c.lead {
	case intColumn, intColumn + 1, intColumn + 2, intColumn + 4, intColumn + 8:
		if c.base, at = readInt(b, 1); at < 0 {
			return -1
		}
		size = at + count*int(c.lead-intColumn)
	case floatColumn:
		size = at + 8*count
	case boolColumn:
		size = at + (count+7)/8
	case stringColumn, bytesColumn:
		if size = at + 2*count; size > len(b) || size+int(le.Uint16(b[size-2:])) > len(b) {
			return -1
		}
		c.values, c.text = b[at:size], b[size:][:le.Uint16(b[size-2:])]
		return size + len(c.text)
	default:
		f := forms[c.lead]
		if f.kind == Any {
			return -1
		}
		c.lead, at, size = 0, 0, int(f.size)+f.length(b, 0)
	}
	if size > len(b) {
		return -1
	}
	c.values = b[at:size]
	return size
}

// readInt returns the int field at b[at] and where it ends, or -1 if there is none.
func readInt(b []byte, at int) (n int64, end int) {
	if at >= len(b) {
		return 0, -1
	}
	lead := b[at]
	if end = at + int(forms[lead].size); forms[lead].kind != Int || end > len(b) {
		return 0, -1
	}
	switch v, be := b[at+1:], binary.BigEndian; lead {
	case 0xcc:
		n = int64(v[0])
	case 0xcd:
		n = int64(be.Uint16(v))
	case 0xce:
		n = int64(be.Uint32(v))
	case uint64Lead:
		if n = int64(be.Uint64(v)); n < 0 {
			return 0, -1
		}
	case 0xd0:
		n = int64(int8(v[0]))
	case 0xd1:
		n = int64(int16(be.Uint16(v)))
	case 0xd2:
		n = int64(int32(be.Uint32(v)))
	case 0xd3:
		n = int64(be.Uint64(v))
	default:
		n = int64(int8(lead))
	}
	return n, end
}

func (c *column) intAt(i int) int64 {
	switch c.lead - intColumn {
	case 0:
		return c.base + int64(i)
	case 1:
		return c.base + int64(c.values[i])
	case 2:
		return c.base + int64(le.Uint16(c.values[2*i:]))
	case 4:
		return c.base + int64(le.Uint32(c.values[4*i:]))
	default:
		return c.base + int64(le.Uint64(c.values[8*i:]))
	}
}

// textAt returns where the i'th string or bytes lie in text.
func (c *column) textAt(i int) (start, end int) {
	if i > 0 {
		start = int(le.Uint16(c.values[2*i-2:]))
	}
	return start, int(le.Uint16(c.values[2*i:]))
}

// load sets f to the i'th value of a checked column.
func (c *column) load(i int, f *Field) {
	switch c.lead {
	case 0:
		_, _ = f.read(c.values) // It is checked.
	case floatColumn:
		*f = Field{Kind: Float, Bits: le.Uint64(c.values[8*i:])}
	case boolColumn:
		*f = Field{Kind: Bool, Bits: uint64(c.values[i/8] >> (i % 8) & 1)}
	case stringColumn, bytesColumn:
		start, end := c.textAt(i)
		*f = Field{Kind: String + Kind(c.lead-stringColumn), Data: c.text[start:end]}
	default:
		*f = Field{Kind: Int, Bits: uint64(c.intAt(i))}
	}
}

// rowBytes returns what a column adds to the size of its rows, or -1 if a value is not valid.
func (c *column) rowBytes(count int) (size int) {
	switch c.lead {
	case 0:
		if checkValues(c.values, 0, []Kind{forms[c.values[0]].kind}) < 0 {
			return -1
		}
		return count * len(c.values)
	case floatColumn:
		return 9 * count
	case boolColumn:
		return count
	case stringColumn, bytesColumn:
		return c.textRowBytes(count)
	}
	widest := int64(count - 1)
	if c.lead != intColumn {
		widest = 1<<(8*min(c.lead-intColumn, 7)) - 1
	}
	if highest := c.base + widest; c.lead != intColumn+8 && c.base >= 0 && highest > 0 && intBytes(highest) == intBytes(c.base) {
		return count * intBytes(c.base)
	}
	for i := range count {
		size += intBytes(c.intAt(i))
	}
	return size
}

func (c *column) textRowBytes(count int) (size int) {
	isString := c.lead == stringColumn
	if isString && !utf8.Valid(c.text) {
		return -1
	}
	for i := range count {
		start, end := c.textAt(i)
		if end < start || end > len(c.text) || isString && start < end && !utf8.RuneStart(c.text[start]) {
			return -1
		}
		size += textBytes(isString, end-start)
	}
	return size
}

// intBytes and textBytes give the size of a field in its shortest form.
func intBytes(n int64) int {
	switch {
	case n >= -32 && n <= math.MaxInt8:
		return 1
	case n >= math.MinInt8 && n <= math.MaxUint8:
		return 2
	case n >= math.MinInt16 && n <= math.MaxUint16:
		return 3
	case n >= math.MinInt32 && n <= math.MaxUint32:
		return 5
	}
	return 9
}

func textBytes(isString bool, length int) int {
	switch {
	case isString && length < 32:
		return 1 + length
	case length <= math.MaxUint8:
		return 2 + length
	}
	return 3 + length
}

func headerBytes(arity int) int {
	if arity < 16 {
		return 1
	}
	return 3
}

var errBadColumns = errors.New("a column block is malformed, or has a string that is not UTF-8")

// CheckColumns checks the block at the start of batch. constant has a bit for each field that has only one value.
func CheckColumns(batch []byte) (constant uint64, err error) {
	if len(batch) < columnsHeaderBytes || batch[0] != columnsLead || batch[3] != columnsType {
		return 0, errBadColumns
	}
	size, count, rowBytes := ColumnsHeader(batch)
	arity := int(batch[columnsHeaderBytes-1])
	if size < columnsHeaderBytes || size > len(batch) || count < 2 || count > MostColumnTuples ||
		rowBytes > MostColumnRowBytes || arity > limits.Fields {
		return 0, errBadColumns
	}
	rest, found := batch[columnsHeaderBytes:size], count*headerBytes(arity)
	var c column
	for field := range arity {
		used := c.read(rest, count)
		if used < 0 {
			return 0, errBadColumns
		}
		bytes := c.rowBytes(count)
		if bytes < 0 {
			return 0, errBadColumns
		}
		if rest, found = rest[used:], found+bytes; c.lead == 0 {
			constant |= 1 << field
		}
	}
	if len(rest) > 0 || found != rowBytes || constant&1 == 0 {
		return 0, errBadColumns
	}
	return constant, nil
}

// readColumns appends the columns of the checked block at the start of batch.
func readColumns(dst []column, batch []byte) []column {
	size, count, _ := ColumnsHeader(batch)
	for rest := batch[columnsHeaderBytes:size]; len(rest) > 0; {
		dst = append(dst, column{})
		rest = rest[dst[len(dst)-1].read(rest, count):]
	}
	return dst
}

// ColumnExtent returns the least interval with a field's values in the checked block at the start of batch. It leaves out NaN.
func ColumnExtent(batch []byte, field int) Interval {
	var scratch [8]column
	_, count, _ := ColumnsHeader(batch)
	c, extent := &readColumns(scratch[:0], batch)[field], NoNumber
	var f Field
	for i := range count {
		c.load(i, &f)
		if value := f.Ordinal(); value != NaN || f.Kind == Int {
			extent = extent.Including(Interval{value, value})
		}
	}
	return extent
}
