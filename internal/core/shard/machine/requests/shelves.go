package requests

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

// ShelvedBytes is the size of answer from which a shelf frees much more than it costs.
var ShelvedBytes = threshold.Of(freedBytes, 16)

// shelfPrefix lists, among a generation's records, the spaces for which it has a shelf.
const shelfPrefix = "u"

// Shelf is the ID under which the store has the generation's large answers from one space.
func (g *Generation) Shelf(space uint64) uint64 {
	return 3<<62 | xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, g.Began), space))>>2
}

// shelve returns what the generation itself should keep of a record.
func (st *State) shelve(g *Generation, record *Record) *Record {
	if st.Version() < wire.Version3 || len(record.Outcome.Tuples) < ShelvedBytes {
		return record
	}
	st.Store.Put(g.Shelf(record.Space), record.ID().Key(), st.Encode(record))
	st.Store.Put(g.Space(), string(binary.BigEndian.AppendUint64([]byte(shelfPrefix), record.Space)), nil)
	rest := *record
	rest.Outcome = command.Outcome{Status: command.Done}
	return &rest
}

// unshelve returns the whole of a generation's record. The shelf may instead have one of the slot's earlier requests.
func (st *State) unshelve(g *Generation, record *Record) *Record {
	if record.Outcome.Status == command.Done && len(record.Outcome.Tuples) == 0 {
		if whole := st.readSpilled(g.Shelf(record.Space), record.ID()); whole != nil && whole.Seq == record.Seq {
			return whole
		}
	}
	return record
}

func (st *State) dropShelves(g *Generation) {
	st.Store.Records(g.Space(), shelfPrefix, func(key string, _ []byte) {
		st.Store.DropSpace(g.Shelf(binary.BigEndian.Uint64([]byte(key[len(shelfPrefix):]))))
	})
}

// DropSpace frees the tuples in the records of a space that is being dropped. No retry or undo can ask for them again.
func (st *State) DropSpace(space uint64) {
	delete(st.kept, space)
	if st.Version() < wire.Version3 {
		return
	}
	for _, g := range st.spilled {
		st.Store.DropSpace(g.Shelf(space))
	}
	var kept []*Record
	for record := range st.slots.Values() {
		if record.Space == space && record.answerBytes() >= freedBytes {
			kept = append(kept, record)
		}
	}
	for _, record := range kept {
		st.replaceAnswer(record, command.SpaceDropped())
	}
}
