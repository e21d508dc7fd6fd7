package machine

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Record keys. Names, homes and notes belong to their space and go when it is dropped.
const (
	noSpace       = 0
	ledgerKey     = "L"
	slotPrefix    = "s"
	claimPrefix   = "c"
	messagePrefix = "p"
	packPrefix    = "w"
	namePrefix    = "n"
	homePrefix    = "h"
	notePrefix    = "f"
)

// ledger is the state that is small enough to save whole.
type ledger struct {
	version  uint32
	floor    uint64
	dropped  map[uint64]bool
	received map[uint32]uint64
	// finished counts each bag's finished jobs, and removed its tuples that were taken without a claim.
	finished, removed map[store.BagKey]uint64
	past              pastValues
	// noted counts the tuples that have a note, so that most removals need not look for one.
	noted map[bagBucket]uint64
	// spilled are the generations of slot records in the store, oldest first.
	spilled []generation
	// priorities has a bit for each priority above 0 that a bucket's signatures have had.
	priorities map[bagBucket]uint64
	// replacements counts those of each bucket's signatures or shapes.
	replacements map[bagBucket]uint64
	// delayed and timers count each space's delayed tuples and their timers.
	delayed, timers map[uint64]uint64
	time            command.ShardTime
}

// Save puts all that is only in memory into the store.
func (m *Machine) Save() {
	m.saveChanges()
	record := ledgerRecord{
		Version:  m.ledger.version,
		Floor:    m.ledger.floor,
		Dropped:  slices.Sorted(maps.Keys(m.ledger.dropped)),
		Marks:    m.markRecords(),
		Returned: m.returned.records(),
		Spilled:  m.ledger.spilled,
	}
	record.Finished, record.Removed = listTallies(m.ledger.finished), listTallies(m.ledger.removed)
	record.Noted, record.Priorities = listBuckets(m.ledger.noted), listBuckets(m.ledger.priorities)
	m.ledger.past.save(&record)
	record.Replacements = listBuckets(m.ledger.replacements)
	for _, space := range m.TimedSpaces() {
		record.Delays = append(record.Delays, delayCounter{space, m.ledger.delayed[space], m.ledger.timers[space]})
	}
	if m.ledger.time != (command.ShardTime{}) {
		record.Time = &m.ledger.time
	}
	for _, shard := range slices.Sorted(maps.Keys(m.ledger.received)) {
		record.Received = append(record.Received, counter{shard, m.ledger.received[shard]})
	}
	for _, shard := range m.Destinations() {
		record.Delivered = append(record.Delivered, counter{shard, m.outboxes[shard].delivered})
	}
	m.store.Put(noSpace, ledgerKey, m.encode(&record))
}

func (m *Machine) load() {
	m.loadLedger()
	m.loadSingles()
	m.loadPacks()
	for record := range m.slots.values() {
		m.answerBytes += len(record.Outcome.Tuples)
	}
}

// loadClaims returns their weight.
func (m *Machine) loadClaims(record *claimRecord) (weight int) {
	count := 1 + record.More
	m.claims.add(record.Secret, claimOrigin{record.Client, record.Stamp}, m.BagOf(record.Space, wire.Waiting.At(record.Priority), record.Tuple), &record.Lease, count, record.Tuple)
	for claim := range m.ClaimsFrom(record.Secret, uint64(count)) {
		if record.Note != (wire.Note{}) {
			claim.note = new(record.Note)
		}
		claim.comebacks, claim.saved, claim.usage = record.Comebacks, true, unknownUsage
		weight += claim.weight()
	}
	return weight
}

// loadMessage takes the messages of each outbox in their order.
func (m *Machine) loadMessage(posted postedMessage) {
	box := m.outbox(posted.Message.Shard)
	box.messages = append(box.messages, posted)
	box.saved = box.delivered + uint64(len(box.messages))
}

func (m *Machine) loadLedger() {
	var record ledgerRecord
	if value, ok := m.store.Get(noSpace, ledgerKey); ok {
		decode(value, &record)
	}
	m.ledger = ledger{
		version:    wire.OrVersion1(record.Version),
		floor:      record.Floor,
		spilled:    record.Spilled,
		dropped:    map[uint64]bool{},
		received:   map[uint32]uint64{},
		finished:   mapTallies(record.Finished),
		removed:    mapTallies(record.Removed),
		noted:      mapBuckets(record.Noted),
		priorities: mapBuckets(record.Priorities),
		delayed:    map[uint64]uint64{},
		timers:     map[uint64]uint64{},
	}
	m.ledger.replacements = mapBuckets(record.Replacements)
	m.ledger.past.load(&record)
	m.loadMarks(record.Marks)
	m.returned.load(record.Returned)
	for _, delays := range record.Delays {
		m.ledger.delayed[delays.Space], m.ledger.timers[delays.Space] = delays.Tuples, delays.Timers
	}
	if record.Time != nil {
		m.ledger.time = *record.Time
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

func listBuckets(values map[bagBucket]uint64) (list []bucketValue) {
	for _, bucket := range slices.SortedFunc(maps.Keys(values), bagBucket.compare) {
		list = append(list, bucketValue{bucket.space, bucket.hash, values[bucket]})
	}
	return list
}

func mapBuckets(list []bucketValue) map[bagBucket]uint64 {
	values := map[bagBucket]uint64{}
	for _, item := range list {
		values[bagBucket{item.Space, item.Hash}] = item.Value
	}
	return values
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
