package saves

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Taken is told that a note has left a bag or a claim, or with a negative count, that it has come to one.
func (b *Book) Taken(space uint64, note *wire.Note, count int) {
	if note.Saved != nil {
		b.travelOf(space, note.Saved, count)
	}
}

func (b *Book) travelOf(space uint64, saved *wire.Saved, count int) *travel {
	place, isKnown := b.places[saved.ID]
	if !isKnown {
		if b.places == nil {
			b.places = map[uint64]int{}
		}
		place, b.places[saved.ID] = len(b.travels), len(b.travels)
		b.travels = append(b.travels, travel{space: space, saved: saved})
	}
	t := &b.travels[place]
	if t.taken += count; saved.Number > t.saved.Number {
		t.saved = saved
	}
	return t
}

// Finished is told of a job that the present command finishes. Its kept values then stay, since its results may name them.
func (b *Book) Finished(space uint64, saved *wire.Saved) {
	b.travelOf(space, saved, 0).isFinished = true
}

// HasTravels reports whether the present command needs EndCommand.
func (b *Book) HasTravels() bool { return len(b.travels) > 0 }

// EndCommand deletes the saves of the jobs that have ended. Those of a space that is dropped have gone already.
func (b *Book) EndCommand(isDropped func(space uint64) bool) {
	var values []command.OwnedValue
	for _, t := range b.travels {
		if t.taken <= 0 || isDropped(t.space) {
			continue
		}
		values = append(values, b.removeState(t.space, t.saved)...)
		if kept := b.removeKept(t.space, t.saved); !t.isFinished {
			values = append(values, kept...)
		}
	}
	b.travels, b.places = nil, nil
	b.shard.DeleteValues(values)
}

// LuggageBytes is about what Pack returns for a save, which may be nil.
func LuggageBytes(saved *wire.Saved) int {
	const noteBytes, valueBytes = 128, 96
	if saved == nil {
		return 0
	}
	return noteBytes + int(InlineBytes(saved)) + valueBytes*int(saved.Kept)
}

// Pack takes the save of a job whose note has been taken out of this shard's records, and encodes it for Unpack.
func (b *Book) Pack(space uint64, saved *wire.Saved) []byte {
	b.travelOf(space, saved, -1)
	luggage := command.Luggage{Saved: *saved, Kept: b.removeKept(space, saved)}
	switch {
	case saved.IsPut():
	case saved.Size == 0: // A store that was mended may lack such a record.
		luggage.State = wire.PieceTuple(nil)
	default:
		luggage.State, _ = b.store.Get(space, StateKey(saved))
	}
	b.removeState(space, saved)
	return wire.Append(nil, &luggage)
}

// Unpack stores the save of a job that has arrived, and returns what its note is to have.
func (b *Book) Unpack(space uint64, packed []byte) *wire.Saved {
	luggage := decodeLuggage(packed)
	saved := new(luggage.Saved)
	saved.ID, saved.Kept = b.shard.NewSerial(), 0
	b.putState(space, saved, luggage.State)
	b.shard.CountBytes(space, InlineBytes(saved))
	b.keep(space, saved, luggage.Kept)
	b.travelOf(space, saved, 1)
	return saved
}

// Discard is Unpack for a space that is gone.
func (b *Book) Discard(packed []byte) {
	luggage := decodeLuggage(packed)
	if luggage.Saved.IsPut() {
		luggage.Kept = append(luggage.Kept, ValueOf(&luggage.Saved))
	}
	b.shard.DeleteValues(luggage.Kept)
}

func decodeLuggage(packed []byte) (luggage command.Luggage) {
	if _, err := luggage.UnmarshalMsg(packed); err != nil {
		panic("saves: " + err.Error())
	}
	return luggage
}
