package machine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// book only keeps a shard's booking for later leaders, since it is they who add the bookings up.
func (m *Machine) book(c *command.Booking) {
	m.ledger.bookings[c.Shard] = c.After(new(m.Booking(c.Shard)))
}

// Booking returns the latest of a shard, which is empty if it has made none.
func (m *Machine) Booking(shard uint32) command.Booking { return m.ledger.bookings[shard] }

// Bookings returns the latest of each shard that has made one, in the order of the shards.
func (m *Machine) Bookings() []command.Booking {
	return slices.SortedFunc(maps.Values(m.ledger.bookings), func(a, b command.Booking) int { return cmp.Compare(a.Shard, b.Shard) })
}

func (m *Machine) loadBookings(records []command.Booking) {
	m.ledger.bookings = map[uint32]command.Booking{}
	for _, record := range records {
		m.ledger.bookings[record.Shard] = record
	}
}
