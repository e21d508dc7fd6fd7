package machine

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// wire connects each feature to the kernel, and to the other features that it needs. No feature imports another.
func (m *Machine) wire() {
	m.Bills.Wire(&m.Common)
	m.Caps.Wire(&m.Common, kernel{m}, &m.Spans, &m.Tallies)
	m.Delays.Wire(&m.Common, kernel{m}, &m.Returned)
	m.Groups.Wire(&m.Common, kernel{m}, &m.Delays, &m.Outboxes)
	m.Moves.Wire(&m.Common, kernel{m}, &m.Groups, &m.Outboxes, &m.Spans, &m.Tallies)
	m.Outboxes.Wire(&m.Common, kernel{m}, &m.Groups)
	m.Policies.Wire(&m.Common, &m.Caps)
	m.Previews.Wire(&m.Common)
	m.Probes.Wire(&m.Common)
	m.Replacements.Wire(&m.Common)
	m.Requests.Wire(&m.Common, kernel{m}, &m.Groups, &m.Spans, &m.Tallies)
	m.Spans.Wire(&m.Common, kernel{m}, &m.Caps)
	m.Tallies.Wire(&m.Common)
	m.Updates.Wire(&m.Common, kernel{m}, &m.Caps, &m.Moves, &m.Outboxes, &m.Spans)
}

// kernel is all that features may ask of the machine. It is a type of its own so that the machine's owner cannot call these.
type kernel struct{ m *Machine }

func (k kernel) CopyMatch(bag store.BagKey, seq uint64, match []byte, page *command.Outcome) {
	k.m.CopyMatch(bag, seq, match, page)
}

func (k kernel) Decided(c *command.Request) command.Outcome { return k.m.Requests.Decided(c) }

func (k kernel) Discard(bag store.BagKey, seq uint64) {
	var haul command.Outcome
	k.m.remove(bag, command.Span{First: seq, End: seq + 1}, &haul)
	k.m.Tallies.TallyRemoval(bag, haul.Count)
}

func (k kernel) EachClaimedNote(visit func(space uint64, note *wire.Note, count int)) {
	k.m.eachClaimedNote(visit)
}

func (k kernel) EachStoredNote(space uint64, visit func(key string, note *wire.Note, count int)) {
	k.m.eachStoredNote(space, visit)
}

func (k kernel) GiveUpOpenPuts() { k.m.giveUpOpenPuts() }

func (k kernel) HasDrained(bag store.BagKey) bool { return k.m.HasDrained(bag) }

func (k kernel) HasNumberedBatches(space uint64) bool { return k.m.Requests.HasNumberedBatches(space) }

func (k kernel) Insert(bag store.BagKey, count int, batch []byte) (first uint64) {
	return k.m.insert(bag, count, batch)
}

func (k kernel) InsertHaul(bag store.BagKey, haul *command.Outcome) (first uint64) {
	return k.m.insertHaul(bag, haul)
}

func (k kernel) IsEmpty(bag store.BagKey) bool { return k.m.IsEmpty(bag) }

func (k kernel) IsOfDrain(c *command.Request) bool { return k.m.Requests.IsOfDrain(c) }

func (k kernel) KeptOut(bag store.BagKey, count int) { k.m.keptOut(bag, count) }

func (k kernel) NoteMessageDropped(message base.NumberedMessage) { k.m.noteMessageDropped(message) }

func (k kernel) PutNote(bag store.BagKey, seq uint64, note wire.Note) { k.m.putNote(bag, seq, note) }

func (k kernel) PutRunNote(bag store.BagKey, span command.Span, note wire.Note) {
	k.m.putRunNote(bag, span, note)
}

func (k kernel) RecordUpdate(c *command.Request, outcome command.Outcome) {
	k.m.Requests.KeepUpdate(c, outcome)
}

func (k kernel) Remove(bag store.BagKey, span command.Span, haul *command.Outcome) {
	k.m.remove(bag, span, haul)
}

func (k kernel) RemoveReplaced(bag store.BagKey, seq uint64, pattern []byte, scratch []byte) []wire.Note {
	return k.m.removeReplaced(bag, seq, pattern, scratch)
}

func (k kernel) ShowsJobs(bag store.BagKey) bool { return k.m.showsJobs(bag) }

func (k kernel) StandIn(bag store.BagKey, pattern []byte, pick *command.Pick) (seq uint64, found bool) {
	return k.m.standIn(bag, pattern, pick)
}

func (k kernel) StoreOrPost(space uint64, parcel *command.Parcel, receipts []command.Receipt) []command.Receipt {
	return k.m.storeOrPost(space, parcel, receipts)
}

func (k kernel) Take(c *command.Take, pick *command.Pick) command.Outcome { return k.m.take(c, pick) }

func (k kernel) WalkNotes(next *base.RecordCursor, most int, visit func(space uint64, note *wire.Note, count int)) (ended bool) {
	return k.m.walkNotes(next, most, visit)
}

func (k kernel) BoundLuggage(c *command.Take, pick *command.Pick) { k.m.boundLuggage(c, pick) }

func (k kernel) PackLuggage(space uint64, saved *wire.Saved) []byte {
	return k.m.saves.Pack(space, saved)
}

func (k kernel) Failed() bool { return k.m.Failed() }

func (k kernel) Run(logged *command.Logged) command.Outcome { return k.m.run(logged) }
