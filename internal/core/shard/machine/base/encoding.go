package base

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// PutFunc writes one record of a checkpoint. A nil value deletes it.
type PutFunc = func(key string, value []byte)

// MustDecode stops on bytes that passed their checksum and still do not decode.
func MustDecode(err error) {
	if err != nil {
		panic("machine: " + err.Error())
	}
}

// NoSpace has the records that belong to no space.
const NoSpace = 0

// ListCounters returns counts in the order of their bags.
func ListCounters(tallies map[store.BagKey]uint64) (counters []BagCounter) {
	for _, bag := range slices.Sorted(maps.Keys(tallies)) {
		counters = append(counters, BagCounter{string(bag), tallies[bag]})
	}
	return counters
}

// MapCounters is the reverse of ListCounters.
func MapCounters(counters []BagCounter) map[store.BagKey]uint64 {
	tallies := map[store.BagKey]uint64{}
	for _, counter := range counters {
		tallies[store.BagKey(counter.Bag)] = counter.Value
	}
	return tallies
}

// NumberedKey returns a key that sorts by its number.
func NumberedKey(prefix string, number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), number))
}

// Encode returns a record in a slice of just its size, since the store keeps it.
func (st *Common) Encode(record msgp.Marshaler) []byte {
	st.encoded = wire.Append(st.encoded[:0], record)
	return bytes.Clone(st.encoded)
}

// Decode reads a stored record, and panics as MustDecode does.
func Decode(value []byte, record msgp.Unmarshaler) {
	_, err := record.UnmarshalMsg(value)
	MustDecode(err)
}

func (st *Common) spacesWithRecords() []uint64 {
	return slices.DeleteFunc(st.Store.SpacesWithRecords(), func(space uint64) bool { return space == NoSpace })
}

// WalkRecords visits at most so many of the records that have these prefixes, and reports whether none is left.
func (st *Common) WalkRecords(next *RecordCursor, prefixes []string, most int, visit func(space uint64, key string, value []byte)) (ended bool) {
	for _, space := range st.spacesWithRecords() {
		if space > next.Space {
			*next = RecordCursor{Space: space}
		}
		for _, prefix := range prefixes {
			if space < next.Space || next.Key[:min(len(prefix), len(next.Key))] > prefix {
				continue
			}
			st.Store.RecordsFrom(space, prefix, max(prefix, next.Key), func(key string, value []byte) bool {
				if next.Key, most = key, most-1; most >= 0 {
					visit(space, key, value)
				}
				return most >= 0
			})
			if most < 0 {
				return false
			}
		}
	}
	return true
}
