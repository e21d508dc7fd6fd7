package machine

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A job that has failed, been lost, saved or is in a group has a note, kept as a record beside its tuple.

func bucketOf(bag store.BagKey) base.BagBucket {
	return base.BagBucket{Space: bag.Space(), Hash: uint16(xxhash.Sum64String(string(bag)) % base.BagBuckets)}
}

// mostIndexedNotes bounds a noteIndex.
var mostIndexedNotes = threshold.Of(1<<16, 4)

// noteIndex has the numbers of the waiting and delayed jobs that this process has put notes on. While it knows all
// the notes of a bucket, a take looks only for those, and nearly never in the store.
// It is not replicated, and changes no outcome.
type noteIndex struct {
	seqs     map[store.BagKey][]uint64 // in order
	byBucket map[base.BagBucket]uint64
	count    int
	window   noteWindow
}

func (x *noteIndex) add(bag store.BagKey, seq uint64) {
	if bag.Area() == wire.Parked || x.count == mostIndexedNotes {
		return
	}
	if x.seqs == nil {
		x.seqs, x.byBucket = map[store.BagKey][]uint64{}, map[base.BagBucket]uint64{}
	}
	x.seqs[bag] = append(x.seqs[bag], seq)
	x.byBucket[bucketOf(bag)]++
	x.count++
}

func (x *noteIndex) remove(bag store.BagKey, seq uint64) {
	seqs, bucket := x.seqs[bag], bucketOf(bag)
	switch i, found := slices.BinarySearch(seqs, seq); {
	case !found:
		return
	case len(seqs) == 1:
		delete(x.seqs, bag)
	case i == 0:
		x.seqs[bag] = seqs[1:]
	default:
		x.seqs[bag] = slices.Delete(seqs, i, i+1)
	}
	x.count--
	base.Subtract(x.byBucket, bucket, 1)
}

// hasAny reports whether it knows a note in a span.
func (x *noteIndex) hasAny(bag store.BagKey, span command.Span) bool {
	seqs := x.seqs[bag]
	i, _ := slices.BinarySearch(seqs, span.First)
	return i < len(seqs) && seqs[i] < span.End
}

func (m *Machine) dropNotes(space uint64) {
	inSpace := func(bucket base.BagBucket, _ uint64) bool { return bucket.Space == space }
	m.ledger.noted.DropSpace(space)
	maps.DeleteFunc(m.notes.byBucket, inSpace)
	for bag, seqs := range m.notes.seqs {
		if bag.Space() == space {
			m.notes.count -= len(seqs)
			delete(m.notes.seqs, bag)
		}
	}
}

// HasNotesIn reports whether any stored job of a space has a note.
func (m *Machine) HasNotesIn(space uint64) bool { return m.ledger.noted.BySpace[space] != nil }

// mayHaveNote reports false only if no tuple of the span has one.
func (m *Machine) mayHaveNote(bag store.BagKey, span command.Span) bool {
	return m.hasUnindexedNotes(bag) || m.notes.hasAny(bag, span)
}

// hasUnindexedNotes reports whether the bag's bucket has notes that only the store knows.
func (m *Machine) hasUnindexedNotes(bag store.BagKey) bool {
	bucket := bucketOf(bag)
	return m.ledger.noted.Get(bucket) > m.notes.byBucket[bucket]
}

// HasRetries reports whether a waiting or delayed job of the bag, at any priority, has been tried.
func (m *Machine) HasRetries(bag store.BagKey) bool {
	for _, area := range [...]wire.Area{wire.Waiting, wire.Delayed} {
		for part := range m.EachPriority(bag.In(area)) {
			if bucket := bucketOf(part); m.ledger.noted.Get(bucket) == m.ledger.untried.Get(bucket) {
				continue
			}
			if len(m.notes.seqs[part]) > 0 ||
				m.hasUnindexedNotes(part) && m.store.AnyNumbered(part.Space(), noteStem(part), m.store.Bag(part).Tail) {
				return true
			}
		}
	}
	return false
}

// visitNotes adds a span's notes to out, whose tuples the span's are about to follow.
func (m *Machine) visitNotes(bag store.BagKey, span command.Span, out *command.Outcome, visit func(storedNote)) {
	notes, index := m.notesIn(bag, span), out.Count
	if len(notes) == 0 {
		return
	}
	m.store.Visit(bag, span.First, notes[len(notes)-1].Number+1, func(seq uint64, _ []byte) {
		for notes[0].Number < seq {
			notes = notes[1:]
		}
		if notes[0].Number == seq {
			addNote(out, index, notes[0].Value)
			visit(notes[0])
		}
		index++
	})
}

func addNote(out *command.Outcome, index uint64, encoded []byte) {
	var note wire.Note
	base.Decode(encoded, &note)
	note.Index = uint32(index)
	out.Notes = append(out.Notes, note)
}

func isUntried(note wire.Note) bool { return note.Group != 0 && note == note.Membership() }

func (m *Machine) putNote(bag store.BagKey, seq uint64, note wire.Note) {
	m.store.Put(bag.Space(), base.NumberedKey(noteStem(bag), seq), m.Encode(&note))
	m.countNotes(bag, seq, false, &note, 1)
	m.notes.add(bag, seq)
	m.notes.window.forgetIfOver(bag, seq)
}

// takeNotes moves a span's notes to haul, whose tuples the span's are about to follow.
func (m *Machine) takeNotes(bag store.BagKey, span command.Span, haul *command.Outcome) {
	var shared []uint64
	m.visitNotes(bag, span, haul, func(note storedNote) {
		m.countNotes(bag, note.Number, note.isShared, &haul.Notes[len(haul.Notes)-1], -1)
		if note.isShared {
			shared = append(shared, note.Number)
			return
		}
		m.store.Delete(bag.Space(), base.NumberedKey(noteStem(bag), note.Number))
		m.notes.remove(bag, note.Number)
	})
	m.leaveSharedNotes(bag, shared)
}

// countNotes is told that more or fewer of a bag's tuples have a note, in the record that has seq's.
func (m *Machine) countNotes(bag store.BagKey, seq uint64, isShared bool, note *wire.Note, change int) {
	if m.Groups.IsCountingMembers() {
		m.Groups.CorrectWalk(bag.Space(), noteKey(bag, seq, isShared), note, change)
	}
	bucket := bucketOf(bag)
	m.ledger.noted.Set(bucket, m.ledger.noted.Get(bucket)+uint64(change))
	if isUntried(*note) {
		m.ledger.untried.Set(bucket, m.ledger.untried.Get(bucket)+uint64(change))
	}
	m.Groups.NoteDeparture(bag, note, -change)
	m.saves.Taken(bag.Space(), note, -change)
	m.saves.CountWaiting(bag, note.Saved, change)
}

// noteStem is how the keys of a bag's notes begin. Each ends in its tuple's number.
func noteStem(bag store.BagKey) string {
	return base.NumberedKey(notePrefix, xxhash.Sum64String(string(bag)))
}
