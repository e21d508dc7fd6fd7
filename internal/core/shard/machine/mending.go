package machine

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A recovery may lose the latest writes of a value's home, or of a shard with its pieces. leader/values/mending.go then compares the two.

// ValuesMended returns the last Base of a MendValues, or zero.
func (m *Machine) ValuesMended() uint64 { return m.ledger.valuesMended }

// giveUpOpenPuts is part of a Respan. Their clients may count on pieces that were lost, so they must start again.
// The floor then passes the serials of the puts that this home has forgotten.
func (m *Machine) giveUpOpenPuts() {
	ps := &m.puts
	isAllHere := func(serial uint64) bool { return ps.all[serial].Spread == 1 }
	m.endPuts(&command.EndPuts{Idle: slices.DeleteFunc(slices.Sorted(maps.Keys(ps.open)), isAllHere)})
	m.nextSerial()
}

// PieceFloor is at most the serial of any put of this home that may still send a piece to another shard.
func (m *Machine) PieceFloor() uint64 {
	floor := m.puts.lastSerial + 1
	for serial := range m.puts.open {
		if m.puts.all[serial].Spread > 1 {
			floor = min(floor, serial)
		}
	}
	return floor
}

// SealedValues returns, in order, those of a space that wait for their jobs to finish.
func (m *Machine) SealedValues(space uint64) (values []wire.Value) {
	for _, p := range m.puts.all {
		if p.Space == space && p.isSealed() && !p.IsDoomed {
			values = append(values, p.Value)
		}
	}
	slices.SortFunc(values, func(a, b wire.Value) int { return cmp.Compare(a.Serial, b.Serial) })
	return values
}

// ValuesFrom is StoredValues, decoded.
func (m *Machine) ValuesFrom(space, from uint64, most int) (values []wire.Value) {
	m.store.RecordsFrom(space, valuePrefix, ValueKey(from), func(_ string, record []byte) bool {
		var v wire.Value
		base.Decode(record, &v)
		values = append(values, v)
		return len(values) < most
	})
	return values
}

// KnowsValue reports whether this home has a value in any state.
func (m *Machine) KnowsValue(space, serial uint64) bool {
	_, isStored := m.store.Get(space, ValueKey(serial))
	return isStored || m.puts.all[serial] != nil
}

// CountPieces counts those of a value that are on this shard.
func (m *Machine) CountPieces(space uint64, id command.ValueID) (count uint32) {
	m.store.Records(space, string(piecesOf(id)), func(string, []byte) { count++ })
	return count
}

// ValuesWithPieces returns, in order, up to `most` values after this one that have a piece here.
func (m *Machine) ValuesWithPieces(space uint64, after command.ValueID, most int) (ids []command.ValueID) {
	const serialBytes = 8
	m.store.RecordsFrom(space, piecePrefix, string(piecesOf(after)), func(key string, _ []byte) bool {
		rest := []byte(key[len(piecePrefix):])
		if id := (command.ValueID{Serial: binary.BigEndian.Uint64(rest), Home: binary.BigEndian.Uint32(rest[serialBytes:])}); id != after {
			ids, after = append(ids, id), id
		}
		return len(ids) < most
	})
	return ids
}

func (m *Machine) mendValues(c *command.MendValues) {
	m.ledger.valuesMended = cmp.Or(c.Base, m.ledger.valuesMended)
	for _, serial := range c.Broken {
		if p := m.liveValue(c.Space, serial); p != nil {
			m.deleteLive(p)
		}
	}
}
