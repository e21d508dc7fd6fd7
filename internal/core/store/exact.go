package store

import "slices"

// exactIndex is a small bag's index: the sequence numbers of the tuples with
// each hash. Searches extend it and prune it, so appends and removals cost
// nothing.
type exactIndex struct {
	seqs    map[uint32][]uint64
	covered uint64 // every live tuple below this is in seqs
	entries uint64
}

func (m *exactIndex) size() int64 { return 72*int64(len(m.seqs)) + 12*int64(m.entries) }

// catchUpCost is the budget that indexing one tuple uses up.
const catchUpCost = 3

// catchUp indexes new tuples, a block at a time, with up to half of f's budget.
func (m *exactIndex) catchUp(x *index, f *search) {
	b, floor := x.bag, f.budget/2
	h := &b.shard().engine.hasher
	for m.covered = max(m.covered, b.head); m.covered < b.tail; {
		blk := f.seek(m.covered)
		if blk == nil {
			if !f.reader.Waiting() {
				m.covered = b.tail
			}
			return
		}
		end := blk.slots()
		for i := blk.removed.next(blk.slot(m.covered), end, false); i < end; i = blk.removed.next(i+1, end, false) {
			hash := h.ofTuple(blk.tuples(i, i+1), x.bound)
			m.seqs[hash] = append(m.seqs[hash], blk.seq(i))
			m.entries++
			f.budget -= catchUpCost
		}
		m.covered = blk.end
		if f.budget <= floor {
			return
		}
	}
}

// search takes f to the end of what is covered, unless it is over first.
func (m *exactIndex) search(hash uint32, f *search, visit visitor) {
	seqs := m.seqs[hash]
	dead, _ := slices.BinarySearch(seqs, f.bag.head) // seqs[:dead] are known to be removed
	i, _ := slices.BinarySearch(seqs, f.next)
	for ; i < len(seqs) && !f.over(); i++ {
		seq := seqs[i]
		f.budget--
		if t := f.tupleAt(seq); t != nil {
			if f.pattern.Matches(t) {
				f.declined = !visit(seq, t)
			} else {
				f.missed++
			}
		} else if f.reader.Waiting() {
			break
		} else if i-dead <= maxPruneShift {
			// Move the live entries before it up by one, unless they are many.
			copy(seqs[dead+1:], seqs[dead:i])
			dead++
		}
		f.skipTo(seq + 1)
	}
	if i == len(seqs) && !f.declined {
		f.skipTo(m.covered)
	}
	m.entries -= uint64(dead)
	switch rest := seqs[dead:]; {
	case dead == 0:
	case len(rest) == 0:
		delete(m.seqs, hash)
	case len(rest) <= maxPruneShift:
		m.seqs[hash] = seqs[:copy(seqs, rest)] // keeps the room for a counter's next value
	default:
		m.seqs[hash] = rest
	}
}

const maxPruneShift = 32

// tupleAt returns the tuple with this number, or nil if it has been removed or must be waited for.
func (f *search) tupleAt(seq uint64) []byte {
	if blk := f.seek(seq); blk != nil {
		return blk.tupleAt(seq)
	}
	return nil
}
