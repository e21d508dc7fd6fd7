package tuple

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// This file reads mixed batches; see columns.go. All but CheckMixed and Each take only checked ones.

// Next returns the size of the row or block at the start of a mixed batch, how many tuples it has, and their size as rows.
// The size is -1 for a malformed row.
func (l *Layout) Next(batch []byte) (size, count, rowBytes int) {
	if StartsWithColumns(batch) {
		return ColumnsHeader(batch)
	}
	size = l.Size(batch)
	return size, 1, size
}

// CheckMixed makes a batch from anywhere safe for the functions here, and returns how many tuples it has and their size as rows.
// It does not check the values of rows.
func CheckMixed(batch []byte) (count, bytes int, err error) {
	for like := (Layout{}); len(batch) > 0; {
		if StartsWithColumns(batch) {
			if _, err := CheckColumns(batch); err != nil {
				return 0, 0, err
			}
		}
		size, tuples, rowBytes := like.Next(batch)
		if size < 0 {
			return 0, 0, errors.New("a tuple is malformed")
		}
		count, bytes, batch = count+tuples, bytes+rowBytes, batch[size:]
	}
	return count, bytes, nil
}

// RowBytes returns the size that a mixed batch has as rows.
func RowBytes(batch []byte) (bytes int) {
	for like := (Layout{}); len(batch) > 0; {
		size, _, rowBytes := like.Next(batch)
		bytes, batch = bytes+rowBytes, batch[size:]
	}
	return bytes
}

// SavedBytes returns how much larger a mixed batch is as rows. It stops at a malformed row.
func SavedBytes(batch []byte) (bytes int) {
	for like := (Layout{}); len(batch) > 0; {
		size, _, rowBytes := like.Next(batch)
		if size < 0 {
			break
		}
		bytes, batch = bytes+max(rowBytes-size, 0), batch[size:]
	}
	return bytes
}

// Split cuts a mixed batch after count tuples, which it must have. If that is inside a block, both parts are new rows.
func Split(batch []byte, count int) (head, tail []byte) {
	at, left := 0, count
	for like := (Layout{}); left > 0; {
		size, tuples, _ := like.Next(batch[at:])
		at, left = at+size, left-tuples
	}
	if left < 0 {
		return Split(Rows(batch), count)
	}
	return batch[:at:at], batch[at:]
}

// Rows returns a mixed batch as rows. That is batch itself unless it has a block.
func Rows(batch []byte) []byte {
	if rowsAhead(batch) == len(batch) {
		return batch
	}
	return AppendRows(make([]byte, 0, RowBytes(batch)), batch)
}

// FirstRow returns a copy of a mixed batch's first tuple.
func FirstRow(batch []byte) []byte {
	if StartsWithColumns(batch) {
		return appendBlockRows(nil, batch, 1)
	}
	first, _ := Cut(batch)
	return slices.Clone(first)
}

// rowsAhead returns where a mixed batch's first block begins, or its size.
func rowsAhead(batch []byte) (at int) {
	for like := (Layout{}); at < len(batch) && batch[at] != columnsLead; {
		size, count := like.Run(batch[at:], len(batch))
		at += size * count
	}
	return at
}

// AppendRows appends a mixed batch as rows.
func AppendRows(dst, batch []byte) []byte {
	for len(batch) > 0 {
		var size int
		if StartsWithColumns(batch) {
			var count, rowBytes int
			size, count, rowBytes = ColumnsHeader(batch)
			dst = appendBlockRows(slices.Grow(dst, rowBytes), batch, count)
		} else {
			size = rowsAhead(batch)
			dst = append(dst, batch[:size]...)
		}
		batch = batch[size:]
	}
	return dst
}

// appendBlockRows appends the first count tuples of a block.
func appendBlockRows(dst, block []byte, count int) []byte {
	var scratch [8]column
	columns := readColumns(scratch[:0], block)
	// The header and the constants at the front are written once, and copied from there.
	start := len(dst)
	dst = msgp.AppendArrayHeader(dst, uint32(len(columns)))
	for ; len(columns) > 0 && columns[0].lead == 0; columns = columns[1:] {
		dst = append(dst, columns[0].values...)
	}
	prefix := dst[start:]
	for i := range count {
		if i > 0 {
			dst = append(dst, prefix...)
		}
		for j := range columns {
			switch c := &columns[j]; c.lead {
			case 0:
				dst = append(dst, c.values...)
			case floatColumn:
				dst = binary.BigEndian.AppendUint64(append(dst, float64Lead), le.Uint64(c.values[8*i:]))
			case boolColumn, stringColumn, bytesColumn:
				var f Field
				c.load(i, &f)
				dst = f.Append(dst)
			default:
				if n := c.intAt(i); uint64(n) < 0x80 {
					dst = append(dst, byte(n))
				} else {
					dst = appendInt(dst, n)
				}
			}
		}
	}
	return dst
}

// firstFields decodes the first tuple of a block.
func firstFields(block []byte, scratch []Field) []Field {
	size, count, _ := ColumnsHeader(block)
	fields := slices.Grow(scratch[:0], int(block[columnsHeaderBytes-1]))[:block[columnsHeaderBytes-1]]
	var c column
	rest := block[columnsHeaderBytes:size]
	for i := range fields {
		rest = rest[c.read(rest, count):]
		c.load(0, &fields[i])
	}
	return fields
}

// Each decodes the tuples of a mixed batch from anywhere, until visit returns false. The fields
// are valid during the visit only, and it must not change them.
func Each(batch []byte, visit func([]Field) bool) (err error) {
	var (
		fields  []Field
		columns []column
	)
	for len(batch) > 0 {
		if !StartsWithColumns(batch) {
			if fields, batch, err = Read(batch, fields); err != nil || !visit(fields) {
				return err
			}
			continue
		}
		if _, err := CheckColumns(batch); err != nil {
			return err
		}
		size, count, _ := ColumnsHeader(batch)
		columns = readColumns(columns[:0], batch)
		fields = slices.Grow(fields[:0], len(columns))[:len(columns)]
		for i := range count {
			for j := range columns {
				switch c := &columns[j]; {
				case i > 0 && c.lead == 0:
				case i > 0 && c.lead == floatColumn:
					fields[j].Bits = le.Uint64(c.values[8*i:])
				case i > 0 && c.lead < floatColumn:
					fields[j].Bits = uint64(c.intAt(i))
				default:
					c.load(i, &fields[j])
				}
			}
			if !visit(fields) {
				return nil
			}
		}
		batch = batch[size:]
	}
	return nil
}
