package tuple

import (
	"bytes"
	"unicode/utf8"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/limits"
)

// SkipAlike checks, much faster than Read, up to most tuples at the start of batch that
// are like first, a checked tuple: the same bytes through field key, and values of the
// same types after it. It may stop early, and leaves anything unusual to Read.
func SkipAlike(first []byte, key int, batch []byte, most int) (count int, rest []byte) {
	var kinds [limits.Fields]Kind
	var field Field
	arity, after, _ := msgp.ReadArrayHeaderBytes(first) // it is checked
	prefix := first
	for i := range int(arity) {
		after, _ = field.read(after)
		if kinds[i] = field.Kind; i == key {
			prefix = first[:len(first)-len(after)]
		}
	}
	for rest = batch; count < most && bytes.HasPrefix(rest, prefix); count++ {
		size := skipValues(rest, len(prefix), kinds[key+1:arity])
		if size < 0 || size > limits.TupleBytes {
			break
		}
		rest = rest[size:]
	}
	return count, rest
}

// skipValues returns where short values of these kinds, from b[at] on, end, or -1.
func skipValues(b []byte, at int, kinds []Kind) int {
	for _, kind := range kinds {
		if at >= len(b) {
			return -1
		}
		form := shortForms[b[at]]
		start, end := at+1, at+int(form.size)
		if form.counted && start < len(b) {
			start, end = start+1, end+int(b[start])
		}
		if form.kind != kind || end > len(b) || kind == String && !utf8.Valid(b[start:end]) {
			return -1
		}
		at = end
	}
	return at
}

// shortForm is what a field's first byte says. If counted, the next byte adds to size.
type shortForm struct {
	kind    Kind
	size    uint8
	counted bool
}

// shortForms leaves out the 64-bit unsigned form, which may not fit an int.
var shortForms = func() (forms [256]shortForm) {
	for lead := range 256 {
		switch {
		case lead < 0x80 || lead >= 0xe0:
			forms[lead] = shortForm{kind: Int, size: 1}
		case lead >= 0xa0 && lead < 0xc0:
			forms[lead] = shortForm{kind: String, size: 1 + uint8(lead-0xa0)}
		}
	}
	for lead, size := range map[byte]uint8{0xcc: 2, 0xcd: 3, 0xce: 5, 0xd0: 2, 0xd1: 3, 0xd2: 5, 0xd3: 9} {
		forms[lead] = shortForm{kind: Int, size: size}
	}
	forms[0xca], forms[0xcb] = shortForm{kind: Float, size: 5}, shortForm{kind: Float, size: 9}
	forms[0xc2], forms[0xc3] = shortForm{kind: Bool, size: 1}, shortForm{kind: Bool, size: 1}
	forms[0xd9], forms[0xc4] = shortForm{String, 2, true}, shortForm{Bytes, 2, true}
	return forms
}()
