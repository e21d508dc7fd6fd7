package machine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The members of a run share one note, so that storing them costs about as little as storing other tuples. A bag's numbers are
// divided into blocks, and one record has the shared notes of a block. Each counts its tuples that remain, and goes with the last.

// noteBlock is how many numbers a block has. The members of a run shorter than leastSharing get a note each, which keeps the records small.
const noteBlock, leastSharing = 256, 8

// sharedStem is how the keys of a bag's blocks begin. Each ends in its block's number.
func sharedStem(bag store.BagKey) string { return sharedNotesPrefix + noteStem(bag)[len(notePrefix):] }

// putRunNote gives new members their note.
func (m *Machine) putRunNote(bag store.BagKey, span command.Span, note wire.Note) {
	count := span.End - span.First
	if count < leastSharing || m.Version() < wire.Version5 {
		for seq := span.First; seq < span.End; seq++ {
			m.putNote(bag, seq, note)
		}
		return
	}
	encoded := m.Encode(&note)
	for first := span.First; first < span.End; {
		end := min(span.End, first-first%noteBlock+noteBlock)
		m.changeBlock(bag, first, func(block *sharedNotes) {
			block.Runs = append(block.Runs, sharedNote{first, end, end - first, encoded})
		})
		m.countNotes(bag, first, true, &note, int(end-first))
		first = end
	}
	m.notes.window.forgetIfOver(bag, span.First)
}

// changeBlock changes the record of the block that has a number.
func (m *Machine) changeBlock(bag store.BagKey, seq uint64, change func(*sharedNotes)) {
	var block sharedNotes
	key := noteKey(bag, seq, true)
	if value, ok := m.store.Get(bag.Space(), key); ok {
		base.Decode(value, &block)
	}
	if change(&block); len(block.Runs) == 0 {
		m.store.Delete(bag.Space(), key)
	} else {
		m.store.Put(bag.Space(), key, m.Encode(&block))
	}
}

// leaveSharedNotes is given, in order, the numbers of removed tuples that had one.
func (m *Machine) leaveSharedNotes(bag store.BagKey, seqs []uint64) {
	before := func(seq uint64) int {
		count, _ := slices.BinarySearch(seqs, seq)
		return count
	}
	for ; len(seqs) > 0; seqs = seqs[before(seqs[0]-seqs[0]%noteBlock+noteBlock):] {
		m.changeBlock(bag, seqs[0], func(block *sharedNotes) {
			for i, run := range block.Runs {
				block.Runs[i].Left -= uint64(before(run.End) - before(run.First))
			}
			block.Runs = slices.DeleteFunc(block.Runs, func(run sharedNote) bool { return run.Left == 0 })
		})
	}
}

// readNotes returns, in order, the notes of both kinds on a span's tuples, and perhaps some on tuples that have left it.
func (m *Machine) readNotes(bag store.BagKey, span command.Span) (notes []storedNote) {
	for _, record := range m.store.Numbered(bag.Space(), noteStem(bag), span.First, span.End) {
		notes = append(notes, storedNote{NumberedRecord: record})
	}
	if span.First >= span.End || m.ledger.untried.Get(bucketOf(bag)) == 0 {
		return notes
	}
	for _, record := range m.store.Numbered(bag.Space(), sharedStem(bag), span.First/noteBlock, (span.End-1)/noteBlock+1) {
		var block sharedNotes
		base.Decode(record.Value, &block)
		for _, run := range block.Runs {
			for seq := max(run.First, span.First); seq < min(run.End, span.End); seq++ {
				notes = append(notes, storedNote{store.NumberedRecord{Number: seq, Value: run.Note}, true})
			}
		}
	}
	slices.SortFunc(notes, func(a, b storedNote) int { return cmp.Compare(a.Number, b.Number) })
	return notes
}

// eachStoredNote visits all the notes beside a space's tuples, with their records' keys and how many tuples have each.
func (m *Machine) eachStoredNote(space uint64, visit func(key string, note *wire.Note, count int)) {
	for _, prefix := range notePrefixes {
		m.store.Records(space, prefix, func(key string, value []byte) {
			eachNoteOfRecord(key, value, func(note *wire.Note, count int) { visit(key, note, count) })
		})
	}
}

func eachNoteOfRecord(key string, value []byte, visit func(note *wire.Note, count int)) {
	block := sharedNotes{Runs: []sharedNote{{Left: 1, Note: value}}}
	if strings.HasPrefix(key, sharedNotesPrefix) {
		block = sharedNotes{}
		base.Decode(value, &block)
	}
	for _, run := range block.Runs {
		var note wire.Note
		base.Decode(run.Note, &note)
		visit(&note, int(run.Left))
	}
}

// noteKey is that of the record which has a tuple's note.
func noteKey(bag store.BagKey, seq uint64, isShared bool) string {
	if isShared {
		return base.NumberedKey(sharedStem(bag), seq/noteBlock)
	}
	return base.NumberedKey(noteStem(bag), seq)
}

// eachClaimedNote visits the notes of the claimed jobs, in the order of their secrets.
func (m *Machine) eachClaimedNote(visit func(space uint64, note *wire.Note, count int)) {
	var secrets []uint64
	for claim := range m.Claims() {
		if claim.note != nil {
			secrets = append(secrets, claim.Secret())
		}
	}
	slices.Sort(secrets)
	for _, secret := range secrets {
		claim := m.Claim(secret)
		visit(claim.Bag().Space(), claim.note, 1)
	}
}

// notePrefixes are in order.
var notePrefixes = []string{notePrefix, sharedNotesPrefix}

// walkNotes is WalkRecords for the records of notes.
func (m *Machine) walkNotes(next *base.RecordCursor, most int, visit func(space uint64, note *wire.Note, count int)) (ended bool) {
	return m.WalkRecords(next, notePrefixes, most, func(space uint64, key string, value []byte) {
		eachNoteOfRecord(key, value, func(note *wire.Note, count int) { visit(space, note, count) })
	})
}
