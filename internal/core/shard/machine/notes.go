package machine

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A job that has failed or been lost has a note, kept as a record beside its tuple.

// bagBucket is some bags of one space. Jobs may each have a bag of their own, so a count
// for every bag would make the ledger too large to save whole.
type bagBucket struct {
	space uint64
	hash  uint16
}

const bagBuckets = 1024

func bucketOf(bag store.BagKey) bagBucket {
	return bagBucket{bag.Space(), uint16(xxhash.Sum64String(string(bag)) % bagBuckets)}
}

func (b bagBucket) compare(other bagBucket) int {
	return cmp.Or(cmp.Compare(b.space, other.space), cmp.Compare(b.hash, other.hash))
}

// mostIndexedNotes bounds a noteIndex.
var mostIndexedNotes = threshold.Of(1<<16, 4)

// noteIndex has the numbers of the waiting and delayed jobs that this process has put notes on. While it knows all
// the notes of a bucket, a take looks only for those, and not in the store for each of its tuples.
// It is not replicated, and changes no outcome.
type noteIndex struct {
	seqs     map[store.BagKey][]uint64 // in order
	byBucket map[bagBucket]uint64
	count    int
}

func (x *noteIndex) add(bag store.BagKey, seq uint64) {
	if bag.Area() == wire.Parked || x.count == mostIndexedNotes {
		return
	}
	if x.seqs == nil {
		x.seqs, x.byBucket = map[store.BagKey][]uint64{}, map[bagBucket]uint64{}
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
	subtract(x.byBucket, bucket, 1)
}

// hasAny reports whether it knows a note in a span.
func (x *noteIndex) hasAny(bag store.BagKey, span command.Span) bool {
	seqs := x.seqs[bag]
	i, _ := slices.BinarySearch(seqs, span.First)
	return i < len(seqs) && seqs[i] < span.End
}

func (m *Machine) dropNotes(space uint64) {
	inSpace := func(bucket bagBucket, _ uint64) bool { return bucket.space == space }
	maps.DeleteFunc(m.ledger.noted, inSpace)
	maps.DeleteFunc(m.notes.byBucket, inSpace)
	for bag, seqs := range m.notes.seqs {
		if bag.Space() == space {
			m.notes.count -= len(seqs)
			delete(m.notes.seqs, bag)
		}
	}
}

// mayHaveNote reports false only if no tuple of the span has one.
func (m *Machine) mayHaveNote(bucket bagBucket, bag store.BagKey, span command.Span) bool {
	return m.ledger.noted[bucket] > m.notes.byBucket[bucket] || m.notes.hasAny(bag, span)
}

// visitNotes adds a span's notes to out, whose tuples the span's are about to follow.
func (m *Machine) visitNotes(bag store.BagKey, span command.Span, out *command.Outcome, visit func(seq uint64)) {
	if len(m.ledger.noted) == 0 {
		return
	}
	bucket := bucketOf(bag)
	for index := out.Count; span.First < span.End && m.mayHaveNote(bucket, bag, span); index++ {
		seq, _, count, _ := m.store.Span(bag, span.First, 1, limits.TupleBytes)
		if count == 0 || seq >= span.End {
			return
		}
		span.First = seq + 1
		if note, ok := m.noteOn(bucket, bag, seq); ok {
			note.Index = uint32(index)
			out.Notes = append(out.Notes, note)
			visit(seq)
		}
	}
}

func (m *Machine) noteOn(bucket bagBucket, bag store.BagKey, seq uint64) (note wire.Note, ok bool) {
	if !m.mayHaveNote(bucket, bag, command.Span{First: seq, End: seq + 1}) {
		return note, false
	}
	value, ok := m.store.Get(bag.Space(), noteKey(bag, seq))
	if ok {
		decode(value, &note)
	}
	return note, ok
}

func (m *Machine) putNote(bag store.BagKey, seq uint64, note wire.Note) {
	m.store.Put(bag.Space(), noteKey(bag, seq), m.encode(&note))
	m.ledger.noted[bucketOf(bag)]++
	m.notes.add(bag, seq)
}

func (m *Machine) deleteNote(bag store.BagKey, seq uint64) {
	m.store.Delete(bag.Space(), noteKey(bag, seq))
	subtract(m.ledger.noted, bucketOf(bag), 1)
	m.notes.remove(bag, seq)
}

// subtract lowers a count, and forgets it at zero.
func subtract[K comparable](counts map[K]uint64, key K, amount uint64) {
	counts[key] -= amount
	if counts[key] == 0 {
		delete(counts, key)
	}
}

func noteKey(bag store.BagKey, seq uint64) string {
	key := binary.BigEndian.AppendUint64([]byte(notePrefix), xxhash.Sum64String(string(bag)))
	return string(binary.BigEndian.AppendUint64(key, seq))
}
