package machine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// book only keeps a shard's booking for later leaders, since it is they who add the bookings up.
func (m *Machine) book(c *command.Booking) {
	booking := *c
	if changes, hasOnlyChanges := c.Changes(); hasOnlyChanges {
		booking.Sizes = m.Booking(c.Shard).Sizes.With(changes)
	} else {
		booking.Sizes = slices.Clone(c.Sizes)
	}
	m.ledger.bookings[c.Shard] = booking
}

// Booking returns the latest of a shard, which is empty if it has made none. It is valid until the next command.
func (m *Machine) Booking(shard uint32) command.Booking { return m.ledger.bookings[shard] }

// Bookings returns a copy of the latest of each shard that has made one, in the order of the shards.
func (m *Machine) Bookings() []command.Booking {
	bookings := slices.SortedFunc(maps.Values(m.ledger.bookings), func(a, b command.Booking) int { return cmp.Compare(a.Shard, b.Shard) })
	for i := range bookings {
		bookings[i].Sizes = slices.Clone(bookings[i].Sizes)
	}
	return bookings
}

func (m *Machine) loadBookings(records []command.Booking) {
	m.ledger.bookings = map[uint32]command.Booking{}
	for _, record := range records {
		m.ledger.bookings[record.Shard] = record
	}
}
