// Package saves keeps the states that a shard's jobs have saved. models/saves.pml checks the rules of who may save.
//
// A save belongs to its job's note, which describes it in a [wire.Saved] and goes with the job from bag to claim and back.
// The bytes stay where they are meanwhile, so they weigh on no claim, scan or answer:
//
//   - A small state is a bulk record in the job's space. Each save appends a new one and frees the last.
//   - A large state is an ordinary stored value of that space's [command.StateSpace].
//   - The values that the job's runs had sealed before a save are stored too, since the state may name them.
//
// A job has ended if a command has taken its note and put it nowhere, whatever that command is. Its save then goes too.
package saves

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The key of a [command.OwnedValue] goes on with its job's [wire.Saved.ID], and ends in its place. That
// counts the kept values from 0, and is statePlace for a large state.
const ownedPrefix, statePlace = "Vo", math.MaxUint32

// StateKey is the key of the record of a small state, which is a [wire.PieceTuple].
func StateKey(saved *wire.Saved) string { return store.BulkKey(saved.Record) }

func ownedKey(saved *wire.Saved, place uint32) string {
	return string(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte(ownedPrefix), saved.ID), place))
}

// Shard is what a Book needs of its shard's large values.
type Shard interface {
	// NewSerial returns a number that the shard gives out only once.
	NewSerial() uint64
	// CountBytes adds to the size of a space.
	CountBytes(space uint64, change int64)
	// DeleteValues deletes stored values, whichever shards they are on. It passes over those that are gone.
	DeleteValues(values []command.OwnedValue)
}

// Book is the saves of one replica. All that outlasts a command is in the store.
type Book struct {
	store *store.Shard
	shard Shard
	// travels are those of the present command, and places has the index of each by its ID.
	travels []travel
	places  map[uint64]int
}

// travel counts how often a command has taken a job's note, less how often it has put it.
type travel struct {
	space      uint64
	saved      *wire.Saved
	taken      int
	isFinished bool
}

// Open returns the saves in a store.
func Open(s *store.Shard, shard Shard) *Book { return &Book{store: s, shard: shard} }

// State is what a run saves.
type State struct {
	// Inline is the state, unless there is a Value.
	Inline []byte
	Value  *command.OwnedValue
	// Sealed are the other values that the run has put since its last save.
	Sealed []command.OwnedValue

	Serial, RanMillis, Stamp uint64
	Tag                      string
	// CountsRepeats is set from cluster version 7 on.
	CountsRepeats bool
}

// Replace stores a job's next state in the place of its last, which may be nil, and describes it in next.
func (b *Book) Replace(space uint64, last, next *wire.Saved, state *State) {
	*next = wire.Saved{Number: 1, Size: uint64(len(state.Inline)), RanMillis: state.RanMillis, Stamp: state.Stamp, Serial: state.Serial, Tag: state.Tag}
	if last == nil {
		next.ID = b.shard.NewSerial()
	} else {
		next.ID, next.Number, next.Kept, next.Repeats = last.ID, last.Number+1, last.Kept, last.Repeats
	}
	var record []byte
	if v := state.Value; v != nil {
		next.Size, next.Hash = v.Value.Size, bytes.Clone(v.Value.Hash)
		next.Space, next.Home, next.Put = v.Space, v.Value.Shard, v.Value.Serial
	} else {
		record, next.Sum = wire.PieceTuple(state.Inline), crc32.ChecksumIEEE(state.Inline)
	}
	isRepeat := last != nil && last.Size == next.Size && last.Sum == next.Sum && bytes.Equal(last.Hash, next.Hash)
	next.HasAdvanced = !isRepeat || last.HasAdvanced
	if isRepeat && state.CountsRepeats {
		next.Repeats, next.ChangedAt = last.Repeats+1, cmp.Or(last.ChangedAt, last.Stamp)
	}
	if last != nil {
		b.shard.DeleteValues(b.freeState(space, last))
	}
	b.putState(space, next, record)
	b.shard.CountBytes(space, InlineBytes(next)-InlineBytes(last))
	b.keep(space, next, state.Sealed)
}

// Has reports whether a job's save, which may be nil, has these bytes. A large state is given by its value.
func (b *Book) Has(space uint64, saved *wire.Saved, inline []byte, value *wire.Value) bool {
	switch {
	case saved == nil || saved.IsPut() != (value != nil):
		return false
	case value != nil:
		return saved.Size == value.Size && bytes.Equal(saved.Hash, value.Hash)
	case saved.Size != uint64(len(inline)) || saved.Sum != crc32.ChecksumIEEE(inline):
		return false
	}
	record, _ := b.store.Get(space, StateKey(saved))
	return bytes.Equal(record, wire.PieceTuple(inline))
}

// InlineBytes is the size of a small state, and 0 for a large one or nil.
func InlineBytes(saved *wire.Saved) int64 {
	if saved == nil || saved.IsPut() {
		return 0
	}
	return int64(saved.Size)
}

// ValueOf returns the value of a large state.
func ValueOf(saved *wire.Saved) command.OwnedValue {
	return command.OwnedValue{Space: saved.Space, Value: wire.Value{Shard: saved.Home, Serial: saved.Put, Size: saved.Size, Hash: saved.Hash}}
}

// putState leaves the count of bytes to its caller.
func (b *Book) putState(space uint64, saved *wire.Saved, record []byte) {
	if saved.IsPut() {
		b.store.Put(space, ownedKey(saved, statePlace), wire.Append(nil, new(ValueOf(saved))))
		return
	}
	saved.Record = b.store.AppendBulk(space, record)
}

// removeState returns the value of a large state, which the job no longer owns here.
func (b *Book) removeState(space uint64, saved *wire.Saved) []command.OwnedValue {
	b.shard.CountBytes(space, -InlineBytes(saved))
	return b.freeState(space, saved)
}

// freeState is removeState without the count of bytes.
func (b *Book) freeState(space uint64, saved *wire.Saved) []command.OwnedValue {
	if saved.IsPut() {
		b.store.Delete(space, ownedKey(saved, statePlace))
		return []command.OwnedValue{ValueOf(saved)}
	}
	b.store.FreeBulk(space, saved.Record)
	return nil
}

func (b *Book) keep(space uint64, saved *wire.Saved, values []command.OwnedValue) {
	for i := range values {
		b.store.Put(space, ownedKey(saved, saved.Kept), wire.Append(nil, &values[i]))
		saved.Kept++
	}
}

// DropKept deletes all but the first values that a job's saves have kept, because the run that put them has lost to another.
func (b *Book) DropKept(space uint64, saved *wire.Saved, first uint32) {
	b.shard.DeleteValues(b.removeKeptFrom(space, saved, first))
}

// removeKept returns the kept values, which the job no longer owns here.
func (b *Book) removeKept(space uint64, saved *wire.Saved) []command.OwnedValue {
	return b.removeKeptFrom(space, saved, 0)
}

func (b *Book) removeKeptFrom(space uint64, saved *wire.Saved, first uint32) (values []command.OwnedValue) {
	for place := first; place < saved.Kept; place++ {
		key := ownedKey(saved, place)
		if record, exists := b.store.Get(space, key); exists {
			values = append(values, decodeOwned(record))
			b.store.Delete(space, key)
		}
	}
	return values
}

func decodeOwned(record []byte) (v command.OwnedValue) {
	if _, err := v.UnmarshalMsg(record); err != nil {
		panic("saves: " + err.Error())
	}
	return v
}

// DropSpace comes before the store drops a space, and deletes the values of its jobs that would outlast it.
func (b *Book) DropSpace(space uint64) {
	var values []command.OwnedValue
	b.store.Records(space, ownedPrefix, func(_ string, record []byte) {
		if v := decodeOwned(record); v.Space != space {
			values = append(values, v)
		}
	})
	b.shard.DeleteValues(values)
}
