package machine

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The tuples in a record must leave the disk with their space, although the record outlasts it. So from version 3
// a generation keeps only the rest of such a record, and has the whole of it on a shelf. That is one more space ID for
// each user's space, which one range deletion frees when either the space or the generation ends.

// freedBytes is the size of answer that is worth freeing with its space. That renews a record in memory,
// which decides when it is forgotten, so all replicas must agree on the size.
const freedBytes = 256

// shelvedBytes is the size of answer from which a shelf frees much more than it costs.
var shelvedBytes = threshold.Of(freedBytes, 16)

// shelfPrefix lists, among a generation's records, the spaces for which it has a shelf.
const shelfPrefix = "u"

func (g *generation) shelf(space uint64) uint64 {
	return 3<<62 | xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, g.Began), space))>>2
}

// shelve returns what the generation itself should keep of a record.
func (m *Machine) shelve(g *generation, record *slotRecord) *slotRecord {
	if m.Version() < wire.Version3 || len(record.Outcome.Tuples) < shelvedBytes {
		return record
	}
	m.store.Put(g.shelf(record.Space), record.id().key(), m.Encode(record))
	m.store.Put(g.space(), string(binary.BigEndian.AppendUint64([]byte(shelfPrefix), record.Space)), nil)
	rest := *record
	rest.Outcome = command.Outcome{Status: command.Done}
	return &rest
}

// unshelve returns the whole of a generation's record. The shelf may instead have one of the slot's earlier requests.
func (m *Machine) unshelve(g *generation, record *slotRecord) *slotRecord {
	if record.Outcome.Status == command.Done && len(record.Outcome.Tuples) == 0 {
		if whole := m.readSpilled(g.shelf(record.Space), record.id()); whole != nil && whole.Seq == record.Seq {
			return whole
		}
	}
	return record
}

func (m *Machine) dropShelves(g *generation) {
	m.store.Records(g.space(), shelfPrefix, func(key string, _ []byte) {
		m.store.DropSpace(g.shelf(binary.BigEndian.Uint64([]byte(key[len(shelfPrefix):]))))
	})
}

// dropAnswers frees the tuples in the records of a space that is being dropped. No retry or undo can ask for them again.
func (m *Machine) dropAnswers(space uint64) {
	if m.Version() < wire.Version3 {
		return
	}
	for _, g := range m.ledger.spilled {
		m.store.DropSpace(g.shelf(space))
	}
	var kept []*slotRecord
	for record := range m.slots.values() {
		if record.Space == space && record.answerBytes() >= freedBytes {
			kept = append(kept, record)
		}
	}
	for _, record := range kept {
		m.replaceAnswer(record, command.SpaceDropped())
	}
}
