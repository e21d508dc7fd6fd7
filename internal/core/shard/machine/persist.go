package machine

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Slots, claims and outboxes change with every job, so they live in memory and
// reach the store only if they last until a checkpoint.

// Record keys. Names, homes and notes belong to their space and go when it is dropped.
const (
	noSpace      = 0
	ledgerKey    = "L"
	slotPrefix   = "s"
	claimPrefix  = "c"
	letterPrefix = "p"
	namePrefix   = "n"
	homePrefix   = "h"
	notePrefix   = "f"
)

// ledger is the state that is small enough to save whole.
type ledger struct {
	version  uint32
	floor    uint64
	dropped  map[uint64]bool
	received map[uint32]uint64
	// finished counts each bag's finished jobs, and removed its tuples that were taken without a claim.
	finished, removed map[store.BagKey]uint64
	// noted counts the tuples that have a note, so that most removals need not look for one.
	noted map[noteBucket]uint64
}

// Save puts all that is only in memory into the store.
func (m *Machine) Save() {
	for _, record := range m.unsaved {
		if record.unsaved {
			record.unsaved = false
			m.store.Put(noSpace, record.key(), m.encode(record))
		}
	}
	m.unsaved = nil
	for claim := range m.claims.values() {
		if !claim.saved {
			m.saveClaim(claim)
		}
	}
	record := ledgerRecord{
		Version:  m.ledger.version,
		Floor:    m.ledger.floor,
		Dropped:  slices.Sorted(maps.Keys(m.ledger.dropped)),
		Marks:    m.markRecords(),
		Returned: m.returned.records(),
	}
	record.Finished, record.Removed = listTallies(m.ledger.finished), listTallies(m.ledger.removed)
	for _, bucket := range slices.SortedFunc(maps.Keys(m.ledger.noted), noteBucket.compare) {
		record.Noted = append(record.Noted, noteCounter{bucket.space, bucket.hash, m.ledger.noted[bucket]})
	}
	for _, shard := range slices.Sorted(maps.Keys(m.ledger.received)) {
		record.Received = append(record.Received, counter{shard, m.ledger.received[shard]})
	}
	for _, shard := range m.Destinations() {
		box := m.outboxes[shard]
		record.Delivered = append(record.Delivered, counter{shard, box.delivered})
		for i := range box.letters {
			if position := box.delivered + 1 + uint64(i); position > box.saved {
				m.store.Put(noSpace, letterKey(shard, position), m.encode(&box.letters[i]))
				box.saved = position
			}
		}
	}
	m.store.Put(noSpace, ledgerKey, m.encode(&record))
}

func (m *Machine) saveClaim(claim *Claim) {
	claim.saved = true
	record := claimRecord{claim.Secret(), claim.Bag().Space(), claim.Tuple, claim.Lease(), claim.Note(), claim.comebacks}
	m.store.Put(noSpace, numberedKey(claimPrefix, claim.Secret()), m.encode(&record))
}

func (m *Machine) load() {
	m.loadLedger()
	m.store.Records(noSpace, slotPrefix, func(_ string, value []byte) {
		record := &slotRecord{}
		decode(value, record)
		m.slots.put(record.id(), record)
	})
	m.store.Records(noSpace, claimPrefix, func(_ string, value []byte) {
		var record claimRecord
		decode(value, &record)
		m.claims.add(record.Secret, m.BagOf(record.Space, wire.Waiting, record.Tuple), &record.Lease, 1, record.Tuple)
		claim := m.claims.get(record.Secret)
		claim.note, claim.comebacks, claim.saved = new(record.Note), record.Comebacks, true
	})
	m.store.Records(noSpace, letterPrefix, func(key string, value []byte) {
		var posted postedLetter
		decode(value, &posted)
		box := m.outbox(binary.BigEndian.Uint32([]byte(key[len(letterPrefix):])))
		box.letters = append(box.letters, posted)
		box.saved = box.delivered + uint64(len(box.letters))
	})
}

func (m *Machine) loadLedger() {
	var record ledgerRecord
	if value, ok := m.store.Get(noSpace, ledgerKey); ok {
		decode(value, &record)
	}
	m.ledger = ledger{
		version:  wire.OrVersion1(record.Version),
		floor:    record.Floor,
		dropped:  map[uint64]bool{},
		received: map[uint32]uint64{},
		finished: mapTallies(record.Finished),
		removed:  mapTallies(record.Removed),
		noted:    map[noteBucket]uint64{},
	}
	m.loadMarks(record.Marks)
	m.returned.load(record.Returned)
	for _, noted := range record.Noted {
		m.ledger.noted[noteBucket{noted.Space, noted.Hash}] = noted.Value
	}
	for _, space := range record.Dropped {
		m.ledger.dropped[space] = true
	}
	for _, received := range record.Received {
		m.ledger.received[received.Shard] = received.Value
	}
	for _, delivered := range record.Delivered {
		m.outbox(delivered.Shard).delivered = delivered.Value
	}
}

func listTallies(tallies map[store.BagKey]uint64) (counters []bagCounter) {
	for _, bag := range slices.Sorted(maps.Keys(tallies)) {
		counters = append(counters, bagCounter{string(bag), tallies[bag]})
	}
	return counters
}

func mapTallies(counters []bagCounter) map[store.BagKey]uint64 {
	tallies := map[store.BagKey]uint64{}
	for _, counter := range counters {
		tallies[store.BagKey(counter.Bag)] = counter.Value
	}
	return tallies
}

func (r *slotRecord) key() string {
	return numberedKey(slotPrefix, r.Client) + string(binary.BigEndian.AppendUint32(nil, r.Slot))
}

func letterKey(shard uint32, position uint64) string {
	return numberedKey(string(binary.BigEndian.AppendUint32([]byte(letterPrefix), shard)), position)
}

func numberedKey(prefix string, number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), number))
}

// encode returns a record in a slice of just its size, since the store keeps it.
func (m *Machine) encode(record msgp.Marshaler) []byte {
	m.encoded = wire.Append(m.encoded[:0], record)
	return bytes.Clone(m.encoded)
}

func decode(value []byte, record msgp.Unmarshaler) {
	_, err := record.UnmarshalMsg(value)
	mustDecode(err)
}
