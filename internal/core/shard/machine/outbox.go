package machine

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A finish's effects on other shards happen exactly once because they enter an
// outbox in the finish's own entry, numbered per pair of shards. The receiver stores
// only the next number, and the sender drops a letter only after it has arrived.

type outbox struct {
	// delivered is the number of the last letter dropped. letters follow it.
	delivered uint64
	// saved is the number of the last letter in the store.
	saved   uint64
	letters []postedLetter
}

func (m *Machine) outbox(shard uint32) *outbox {
	box := m.outboxes[shard]
	if box == nil {
		box = &outbox{}
		m.outboxes[shard] = box
	}
	return box
}

func (m *Machine) post(letter command.Letter) command.Receipt {
	box := m.outbox(letter.Shard)
	box.letters = append(box.letters, postedLetter{Letter: letter})
	return command.Receipt{Shard: letter.Shard, Position: box.delivered + uint64(len(box.letters))}
}

func (m *Machine) posted(receipt command.Receipt) *postedLetter {
	box := m.outboxes[receipt.Shard]
	return &box.letters[receipt.Position-box.delivered-1]
}

// deliver returns the number of the last letter stored from c's sender.
func (m *Machine) deliver(c *command.Deliver) uint64 {
	received := m.ledger.received[c.From]
	for i := range c.Letters {
		if c.First+uint64(i) != received+1 {
			continue
		}
		received++
		if letter := &c.Letters[i]; !m.Dropped(letter.Space) {
			m.storeParcel(letter.Space, wire.Waiting, m.open(letter))
		}
	}
	m.ledger.received[c.From] = received
	return received
}

// open returns a parcel that is valid until the next call.
func (m *Machine) open(letter *command.Letter) *command.Parcel {
	parcel, err := m.opener.Open(letter)
	mustDecode(err)
	return parcel
}

func (m *Machine) trimOutbox(shard uint32, through uint64) {
	box := m.outbox(shard)
	if through <= box.delivered {
		return
	}
	for position := box.delivered + 1; position <= min(through, box.saved); position++ {
		m.noteLetterDropped(numberedLetter{box.letters[position-box.delivered-1], position})
	}
	box.letters, box.delivered = slices.Delete(box.letters, 0, int(through-box.delivered)), through
}

// Destinations returns, in order, the shards that letters were ever posted to.
func (m *Machine) Destinations() []uint32 { return slices.Sorted(maps.Keys(m.outboxes)) }

// Outbox returns the numbers of the last letter dropped and the last one posted
// for a shard.
func (m *Machine) Outbox(shard uint32) (delivered, posted uint64) {
	box := m.outboxes[shard]
	if box == nil {
		return 0, 0
	}
	return box.delivered, box.delivered + uint64(len(box.letters))
}

// Letters returns the letters for a shard after number `after`, up to about maxBytes.
func (m *Machine) Letters(shard uint32, after uint64, maxBytes int) []command.Letter {
	box := m.outboxes[shard]
	unsent := box.letters[after-box.delivered:]
	count := 0
	for count < len(unsent) {
		if maxBytes -= unsent[count].Letter.Size(); maxBytes < 0 && count > 0 {
			break
		}
		count++
	}
	letters := make([]command.Letter, count)
	for i := range letters {
		letters[i] = unsent[i].Letter
	}
	return letters
}
