package machine

import (
	"cmp"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A job that has failed or been lost has a note, kept as a record beside its tuple.

// noteBucket is some bags of one space. Jobs may each have a bag of their own, so a count
// for every bag would make the ledger too large to save whole.
type noteBucket struct {
	space uint64
	hash  uint16
}

const noteBuckets = 1024

func bucketOf(bag store.BagKey) noteBucket {
	return noteBucket{bag.Space(), uint16(xxhash.Sum64String(string(bag)) % noteBuckets)}
}

func (b noteBucket) compare(other noteBucket) int {
	return cmp.Or(cmp.Compare(b.space, other.space), cmp.Compare(b.hash, other.hash))
}

// visitNotes adds a span's notes to out, whose tuples the span's are about to follow.
func (m *Machine) visitNotes(bag store.BagKey, span command.Span, out *command.Outcome, visit func(key string)) {
	if len(m.ledger.noted) == 0 {
		return
	}
	bucket := bucketOf(bag)
	for index, from := out.Count, span.First; from < span.End && m.ledger.noted[bucket] > 0; index++ {
		seq, _, count, _ := m.store.Span(bag, from, 1, limits.TupleBytes)
		if count == 0 || seq >= span.End {
			return
		}
		from = seq + 1
		key := noteKey(bag, seq)
		if value, ok := m.store.Get(bag.Space(), key); ok {
			var note wire.Note
			decode(value, &note)
			note.Index = uint32(index)
			out.Notes = append(out.Notes, note)
			visit(key)
		}
	}
}

func (m *Machine) putNote(bag store.BagKey, seq uint64, note wire.Note) {
	m.store.Put(bag.Space(), noteKey(bag, seq), m.encode(&note))
	m.ledger.noted[bucketOf(bag)]++
}

func (m *Machine) deleteNote(bag store.BagKey, key string) {
	m.store.Delete(bag.Space(), key)
	bucket := bucketOf(bag)
	if m.ledger.noted[bucket]--; m.ledger.noted[bucket] == 0 {
		delete(m.ledger.noted, bucket)
	}
}

func noteKey(bag store.BagKey, seq uint64) string {
	key := binary.BigEndian.AppendUint64([]byte(notePrefix), xxhash.Sum64String(string(bag)))
	return string(binary.BigEndian.AppendUint64(key, seq))
}
