package machine

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/command"
	"github.com/shardline/shardline/internal/wire"
)

// A finish's effects on other shards happen exactly once because they enter an
// outbox in the finish's own entry, numbered per pair of shards. The receiver stores
// only the next number, and the sender drops a parcel only after it has arrived.

type outbox struct {
	// delivered is the number of the last parcel dropped. parcels follow it.
	delivered uint64
	// saved is the number of the last parcel in the store.
	saved   uint64
	parcels []postedParcel
}

func (m *Machine) outbox(shard uint32) *outbox {
	box := m.outboxes[shard]
	if box == nil {
		box = &outbox{}
		m.outboxes[shard] = box
	}
	return box
}

func (m *Machine) post(space uint64, parcel *command.Parcel, job []byte) command.Receipt {
	box := m.outbox(parcel.Shard)
	box.parcels = append(box.parcels, postedParcel{
		Parcel: command.Parcel{Space: space, Runs: parcel.Runs, Updates: parcel.Updates},
		Job:    job,
	})
	return command.Receipt{Shard: parcel.Shard, Position: box.delivered + uint64(len(box.parcels))}
}

// deliver returns the number of the last parcel stored from c's sender.
func (m *Machine) deliver(c *command.Command) uint64 {
	received := m.ledger.received[c.Shard]
	for i := range c.Parcels {
		if c.Position+uint64(i) != received+1 {
			continue
		}
		received++
		if parcel := &c.Parcels[i]; !m.Dropped(parcel.Space) {
			m.storeParcel(parcel.Space, wire.Waiting, parcel)
		}
	}
	m.ledger.received[c.Shard] = received
	return received
}

func (m *Machine) trimOutbox(shard uint32, through uint64) {
	box := m.outbox(shard)
	if through <= box.delivered {
		return
	}
	for position := box.delivered + 1; position <= min(through, box.saved); position++ {
		m.store.Delete(noSpace, parcelKey(shard, position))
	}
	count := through - box.delivered
	clear(box.parcels[:count])
	box.parcels, box.delivered = box.parcels[count:], through
}

// Destinations returns, in order, the shards that parcels were ever posted to.
func (m *Machine) Destinations() []uint32 { return slices.Sorted(maps.Keys(m.outboxes)) }

// Outbox returns the numbers of the last parcel dropped and the last one posted
// for a shard.
func (m *Machine) Outbox(shard uint32) (delivered, posted uint64) {
	box := m.outboxes[shard]
	if box == nil {
		return 0, 0
	}
	return box.delivered, box.delivered + uint64(len(box.parcels))
}

// Parcels returns the parcels for a shard after number `after`, up to about maxBytes.
func (m *Machine) Parcels(shard uint32, after uint64, maxBytes int) []command.Parcel {
	box := m.outboxes[shard]
	unsent := box.parcels[after-box.delivered:]
	count := 0
	for count < len(unsent) {
		if maxBytes -= unsent[count].Parcel.Bytes(); maxBytes < 0 && count > 0 {
			break
		}
		count++
	}
	parcels := make([]command.Parcel, count)
	for i := range parcels {
		parcels[i] = unsent[i].Parcel
	}
	return parcels
}
