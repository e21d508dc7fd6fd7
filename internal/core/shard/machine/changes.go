package machine

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/requests"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Slots, claims and messages change with every job, so they live in memory and reach the store only
// if they last until a checkpoint. Save holds the loop just long enough to collect pointers to them,
// and the checkpoint encodes them later. So a slot record that has been through a Save never changes:
// a new one takes its place.

// changes is what has happened to the claims and messages since the last Save.
type changes struct {
	// endedClaims have a stored record that no longer holds.
	endedClaims []uint64
	// newNotes counts the claims that are storedWithOldNote.
	newNotes int
	// savedClaims is how many claims were in force at the last Save.
	savedClaims int

	// singles is set while the store may hold records in the layout of version 1.
	singles bool
	// packs belongs to the checkpoint while one runs. obsoleteBytes is how much of it has been replaced or has ended.
	packs         *packs
	obsoleteBytes int
}

// storedAs says what the packs have of a claim.
type storedAs uint8

const (
	notStored storedAs = iota
	storedWhole
	storedWithOldNote
)

// batch is what one checkpoint writes.
type batch struct {
	// whole says that the batch is the entire state, and not just what has changed.
	whole  bool
	ended  endedRecords
	slots  []*requests.Record
	claims []capturedClaim
	// notes are the claims of earlier packs whose notes alone have changed.
	notes    []capturedClaim
	messages []base.NumberedMessage
	// packsSaves allows savesEntry.
	packsSaves bool
}

// capturedClaim has a copy of what may change in a claim's record.
type capturedClaim struct {
	claim    *Claim
	note     *wire.Note
	alone    bool
	standing command.Standing
}

func (c *Claim) capture() capturedClaim { return capturedClaim{c, c.note, c.alone, c.standing} }

func (c capturedClaim) noteOrZero() wire.Note {
	if c.note == nil {
		return wire.Note{}
	}
	return *c.note
}

func (c capturedClaim) hasSave() bool { return c.note != nil && c.note.Saved != nil }

func (c *Claim) weight() int { return base.RecordOverhead + len(c.Tuple) }

// unsave makes the stored record of a claim obsolete, because the claim has ended or changed.
func (m *Machine) unsave(claim *Claim) {
	if claim.stored == storedWithOldNote {
		m.changes.newNotes--
	}
	if claim.stored != notStored {
		claim.stored = notStored
		m.changes.endedClaims = append(m.changes.endedClaims, claim.Secret())
		m.changes.obsoleteBytes += claim.weight()
	}
}

// noteWeight is about the size of a note's entry. Those are all counted as obsolete, since the next save replaces them.
const noteWeight = 128

// storeNewNote has the next checkpoint write a claim's note without its job, which may be large.
func (m *Machine) storeNewNote(claim *Claim) {
	if claim.stored == storedWhole {
		claim.stored = storedWithOldNote
		m.changes.newNotes++
	}
}

// noteMessageDropped is for a message that has been saved. The ledger says which messages of a pack have been dropped.
func (m *Machine) noteMessageDropped(message base.NumberedMessage) {
	m.changes.obsoleteBytes += message.Weight()
	if m.changes.singles {
		m.store.Delete(base.NoSpace, messageKey(&message))
	}
}

// saveChanges hands the next checkpoint its batch. Once half of what the packs hold is obsolete,
// that is the whole state, which bounds both their size and the bytes written for each change.
func (m *Machine) saveChanges() {
	c := &m.changes
	c.obsoleteBytes += m.Requests.TakeObsoleteBytes()
	if m.Version() >= wire.Version7 {
		c.obsoleteBytes += packedSaveWeight * c.newNotes
	} else {
		c.obsoleteBytes += noteWeight * c.newNotes
	}
	packing := m.Version() >= wire.Version2
	b := m.collectBatch(packing && (c.singles || 2*c.obsoleteBytes > c.packs.weight))
	if b.whole || !packing {
		c.obsoleteBytes = 0
	}
	switch packs := c.packs; {
	case !packing:
		m.store.PutLater(base.NoSpace, b.writeSingles)
	case c.singles:
		m.store.PutLater(base.NoSpace, b.deleteSingles)
		fallthrough
	default:
		m.store.PutLater(base.NoSpace, func(put base.PutFunc) { packs.write(b, put) })
	}
	c.singles, c.endedClaims, c.newNotes = !packing, nil, 0
}

func (m *Machine) collectBatch(whole bool) *batch {
	c := &m.changes
	b := &batch{whole: whole, ended: endedRecords{Claims: c.endedClaims}, packsSaves: m.Version() >= wire.Version7}
	b.slots, b.ended.Slots = m.Requests.CollectSlots(whole)
	if whole {
		b.claims = make([]capturedClaim, 0, m.claims.count)
	} else {
		b.claims = make([]capturedClaim, 0, max(m.claims.count-c.savedClaims+len(c.endedClaims), 0))
		b.notes = make([]capturedClaim, 0, c.newNotes)
	}
	c.savedClaims = m.claims.count
	for claim := range m.claims.values() {
		switch {
		case whole || claim.stored == notStored:
			b.claims = append(b.claims, claim.capture())
		case claim.stored == storedWithOldNote:
			b.notes = append(b.notes, claim.capture())
		default:
			continue
		}
		claim.stored = storedWhole
	}
	b.messages = m.Outboxes.CollectMessages(whole)
	return b
}

// The rest of this file runs off the loop.

// sort makes the stored bytes independent of the order of hash tables, so that a simulation repeats. The claims are in order already.
func (b *batch) sort() {
	slices.SortFunc(b.slots, func(x, y *requests.Record) int {
		return cmp.Or(cmp.Compare(x.Client, y.Client), cmp.Compare(x.Slot, y.Slot))
	})
	slices.SortFunc(b.messages, func(x, y base.NumberedMessage) int {
		return cmp.Or(cmp.Compare(x.Message.Shard, y.Message.Shard), cmp.Compare(x.Position, y.Position))
	})
}

func (c capturedClaim) record() claimRecord {
	claim := c.claim
	return claimRecord{
		Secret: claim.Secret(), Space: claim.Bag().Space(), Tuple: claim.Tuple,
		Lease: claim.run.leaseOf(c.alone), Note: c.noteOrZero(), Comebacks: claim.comebacks, Priority: claim.Bag().Priority(),
		Latest: uint32(c.standing.Latest), SparedUntil: c.standing.SparedUntil,
	}
}

// follows reports whether c is the next claim of previous's run, and differs in its tuple only.
func (c capturedClaim) follows(previous capturedClaim) bool {
	x, y := previous.claim, c.claim
	return x.run == y.run && x.index+1 == y.index && previous.alone == c.alone && (previous.note == c.note || previous.noteOrZero() == c.noteOrZero()) && x.comebacks == y.comebacks &&
		x.client == y.client && previous.standing == c.standing
}
