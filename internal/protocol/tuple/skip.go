package tuple

// This file steps over encoded fields without decoding them. It runs for every tuple that is
// checked, stored or loaded, and is faster than a MessagePack library because it knows only
// the forms that a field can have.

// form is what the first byte of a field says about it. The zero value is no field.
type form struct {
	kind Kind
	// size counts the first byte too. If lengthBytes is not zero, that many bytes after the
	// first hold the length of a string or of bytes, which adds to the size.
	size, lengthBytes uint8
}

// uint64Lead starts the one form that can hold a number too large for an int.
const uint64Lead = 0xcf

var forms = func() (forms [256]form) {
	for lead := range forms {
		switch {
		case lead < 0x80 || lead >= 0xe0:
			forms[lead] = form{Int, 1, 0}
		case lead >= 0xa0 && lead < 0xc0:
			forms[lead] = form{String, 1 + uint8(lead-0xa0), 0}
		}
	}
	forms[wildcardHeader] = form{Any, 2, 0}
	copy(forms[0xc2:], []form{{Bool, 1, 0}, {Bool, 1, 0}, {Bytes, 2, 1}, {Bytes, 3, 2}, {Bytes, 5, 4}})
	copy(forms[0xca:], []form{{Float, 5, 0}, {Float, 9, 0}})
	integers := []form{{Int, 2, 0}, {Int, 3, 0}, {Int, 5, 0}, {Int, 9, 0}}
	copy(forms[0xcc:], integers)
	copy(forms[0xd0:], integers)
	copy(forms[0xd9:], []form{{String, 2, 1}, {String, 3, 2}, {String, 5, 4}})
	return forms
}()

// length returns what the field at b[at], which has this form, adds to f.size. If b is too
// short to say, the field will be found to end beyond b.
func (f form) length(b []byte, at int) (length int) {
	for i := 1; i <= int(f.lengthBytes) && at+i < len(b); i++ {
		length = length<<8 | int(b[at+i])
	}
	return length
}

// Header returns the arity of the tuple or pattern at the start of b, and where its first
// field begins. The arity is zero if b starts with neither.
func Header(b []byte) (arity, at int) {
	switch {
	case len(b) > 0 && b[0]&0xf0 == 0x90:
		return int(b[0] & 0x0f), 1
	case len(b) > 2 && b[0] == 0xdc:
		return int(b[2]), 3
	case len(b) > 4 && b[0] == 0xdd:
		return int(b[4]), 5
	}
	return 0, 0
}

// SkipFields returns where the count fields that begin at b[at] end, or -1 if they are malformed.
func SkipFields(b []byte, at, count int) int {
	for ; count > 0; count-- {
		if uint(at) >= uint(len(b)) {
			return -1
		}
		f := forms[b[at]]
		switch {
		case f.size != 0:
			at += int(f.size) + f.length(b, at)
		case b[at] == rangeHeader:
			at = skipRange(b, at)
		default:
			return -1
		}
	}
	if at > len(b) {
		return -1
	}
	return at
}

// Size returns the size of the tuple or pattern at the start of b, or -1 if it is malformed.
func Size(b []byte) int {
	arity, at := Header(b)
	if arity == 0 {
		return -1
	}
	return SkipFields(b, at, arity)
}

// Cut splits the first tuple or pattern off a batch that has already been checked.
func Cut(batch []byte) (first, rest []byte) {
	size := Size(batch)
	if size < 0 {
		panic("tuple: unchecked data")
	}
	return batch[:size:size], batch[size:]
}
