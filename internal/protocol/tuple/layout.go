package tuple

import "encoding/binary"

// stencil is the bits of a small tuple that fix the form and size of each field. Its neighbours
// in a batch mostly have the same, and comparing a few words takes a processor far less time
// than following one size to the next. The zero value fits nothing.
type stencil struct {
	size   int
	halves [2]halfStencil
}

type halfStencil struct{ masks, wants [halfBytes / 8]uint64 }

const halfBytes, stencilBytes = 32, 64

// learn makes the stencil of t, a checked tuple, with all of its first `exact` bytes.
func (s *stencil) learn(t []byte, exact int) {
	s.size = 0
	if len(t) > stencilBytes {
		return
	}
	var mask, want [stencilBytes]byte
	copy(want[:], t)
	_, at := Header(t)
	for i := range max(at, exact) {
		mask[i] = 0xff
	}
	for at = max(at, exact); at < len(t); at = SkipFields(t, at, 1) {
		for i := range 1 + int(forms[t[at]].lengthBytes) {
			mask[at+i] = 0xff
		}
		switch lead := t[at]; {
		case lead < 0x80: // The rest of the byte is the number.
			mask[at] = 0x80
		case lead == uint64Lead:
			mask[at+1] = 0x80
		}
	}
	s.size = len(t)
	for i := range s.halves {
		half := &s.halves[i]
		for j := range half.masks {
			at := halfBytes*i + 8*j
			half.masks[j] = binary.LittleEndian.Uint64(mask[at:])
			half.wants[j] = binary.LittleEndian.Uint64(want[at:]) & half.masks[j]
		}
	}
}

// fits reports whether b starts with a tuple like the stencil's. It may miss the last few of a batch.
func (s *stencil) fits(b []byte) bool {
	return s.size > 0 && s.halves[0].fits(b) && (s.size <= halfBytes || s.halves[1].fits(b[halfBytes:]))
}

// count returns how many tuples in a row fit, up to most.
func (s *stencil) count(b []byte, most int) (count int) {
	size, head := s.size, &s.halves[0]
	for size > 0 && count < most && head.fits(b) && (size <= halfBytes || s.halves[1].fits(b[halfBytes:])) {
		count, b = count+1, b[size:]
	}
	return count
}

func (h *halfStencil) fits(b []byte) bool {
	if len(b) < halfBytes {
		return false
	}
	order := binary.LittleEndian
	return (order.Uint64(b)&h.masks[0]^h.wants[0])|(order.Uint64(b[8:16])&h.masks[1]^h.wants[1])|
		(order.Uint64(b[16:24])&h.masks[2]^h.wants[2])|(order.Uint64(b[24:32])&h.masks[3]^h.wants[3]) == 0
}

// Layout measures the tuples of one batch, quickly while they are alike. The zero value is ready for use.
type Layout struct {
	stencil stencil
	// misses is how many stencils in a row were of no use.
	misses int
}

// Size is the function of that name.
func (l *Layout) Size(b []byte) int {
	if l.stencil.fits(b) {
		l.misses = 0
		return l.stencil.size
	}
	const tolerableMisses, worthwhileTuples = 8, 4
	size := Size(b)
	l.misses++
	if l.misses <= tolerableMisses && size > 0 && worthwhileTuples*size <= len(b) {
		l.stencil.learn(b[:size], 0)
	}
	return size
}

// Run returns the size of b's first tuple, as Size does, and how many of the first tuples have been
// found to have that size. That is at least one, and otherwise no more than most.
func (l *Layout) Run(b []byte, most int) (size, count int) {
	size = l.Size(b)
	if size < 0 || size != l.stencil.size {
		return size, 1
	}
	return size, 1 + l.stencil.count(b[size:], most-1)
}
