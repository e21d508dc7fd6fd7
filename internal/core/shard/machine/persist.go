package machine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Record keys. Names, homes and notes belong to their space and go when it is dropped. Package stages has the key "S".
const (
	noSpace          = 0
	ledgerKey        = "L"
	slotPrefix       = "s"
	claimPrefix      = "c"
	messagePrefix    = "p"
	packPrefix       = "w"
	namePrefix       = "n"
	homePrefix       = "h"
	notePrefix       = "f"
	convertedPrefix  = "F"
	tryPrefix        = "T"
	capPrefix        = "K"
	jobBagPrefix     = "J"
	relocationPrefix = "P"
	groupPrefix      = "G"
	// movedMembersKey is in a space to which a move has brought members of another space's groups.
	sharedNotesPrefix, movedMembersKey = "gn", "gm"
	// loadsKey is in a space to which a move may have brought numbered jobs.
	loadsKey = "M"

	rankingIndexPrefix, rankingPagePrefix = "Qi", "Qp"
	// These are for large values. Only the first two belong to a space.
	valuePrefix, piecePrefix                                = "Vv", "Vs"
	putPrefix, fencePrefix, valueBytesPrefix, lastSerialKey = "Vp", "Vf", "Vb", "Vl"
	// These are followed by the space whose buckets they hold.
	notedPrefix, prioritiesPrefix, replacementsPrefix, updatedPrefix, untriedPrefix = "Bn", "Bp", "Br", "Bu", "Bg"
)

// ledger is the state that is always in memory, other than slots, claims and messages.
type ledger struct {
	version    uint32
	floor      uint64
	clock      uint64
	spareClock uint32
	dropped    map[uint64]bool
	received   map[uint32]uint64
	// losses are oldest first.
	losses []lossRecord
	// finished counts each bag's finished jobs, and removed its tuples that were taken without a claim.
	finished, removed map[store.BagKey]uint64
	// claimingPatterns and untallied stand still from version 6 on. See stages.go.
	claimingPatterns []uint64
	// untallied has the spaces that have lost a count of finished jobs. noSpace stands for any.
	untallied map[uint64]bool
	// noted counts the tuples that have a note, so that most removals need not look for one.
	noted buckets
	// untried counts those whose note only names a group.
	untried buckets
	reports []reportRecord
	// spilled are the generations of slot records in the store, oldest first.
	spilled []generation
	// priorities has a bit for each priority above 0 that a bucket's signatures have had.
	priorities buckets
	// replacements counts those of each bucket's signatures or shapes.
	replacements buckets
	replacers    replacers
	// delayed and timers count each space's delayed tuples and their timers.
	delayed, timers map[uint64]uint64
	time            command.ShardTime
	// announced are the shipments from this shard, and expected those to it. heard is the last Serial of those.
	announced []announcedRecord
	expected  []Expected
	heard     uint64
	// spans are those of the wide bags whose home this is, by space, and parts those of the other wide bags.
	spans map[uint64]spaceSpans
	parts map[store.BagKey]Part
	// pauses are by space.
	pauses map[uint64]command.Pause
	// kept has each space's KeptBytes.
	kept map[uint64]uint64
	// bookings are by shard.
	bookings map[uint32]command.Booking
	// respanned is the Base of the last Respan.
	respanned uint64
	// valuesMended is the last Base of a MendValues.
	valuesMended uint64
	// updated has the bits of WasUpdated.
	updated buckets
	// moves counts each space's batches that have got another priority.
	moves map[uint64]uint64
	// tenures has the last instant of each recent leader, oldest first.
	tenures []command.Instant
}

// Save puts all that is only in memory into the store. Every shard is saved in the same turn, so it only takes copies,
// which the checkpoint sorts and encodes off the loop.
func (m *Machine) Save() {
	m.saveChanges()
	m.Views.Save()
	m.copies.Save()
	m.saveStages()
	record := ledgerRecord{
		Version:  m.ledger.version,
		Floor:    m.ledger.floor,
		Losses:   m.ledger.losses,
		Marks:    m.markRecords(),
		Returned: m.returned.records(),
		Spilled:  slices.Clone(m.ledger.spilled),
	}
	if m.ledger.version >= wire.Version3 {
		record.Clock = m.ledger.clock
	}
	record.ClaimingPatterns = slices.Clone(m.ledger.claimingPatterns)
	m.savePending(&record)
	m.saveGroups(&record)
	record.Announced, record.Expected = slices.Clone(m.ledger.announced), m.expectedRecords()
	record.Replacers = m.ledger.replacers.records()
	record.Spans, record.Parts, record.Respanned = m.spanRecords(), m.partRecords(), m.ledger.respanned
	record.ValuesMended = m.ledger.valuesMended
	record.Untallied = m.untalliedSpaces()
	record.Usage, record.Pauses = m.usageRecords(), m.Pauses()
	record.Bookings, record.Kept = m.Bookings(), m.keptCounters()
	record.ClaimUsages = m.claimUsages()
	m.jobBags.save(&record)
	m.saveCaps(&record)
	record.Moves, record.Tenures = m.moveCounters(), slices.Clone(m.ledger.tenures)
	record.Reports = slices.Clone(m.ledger.reports)
	for _, space := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(m.TimedSpaces(), maps.Keys(m.ledger.delayed))))) {
		record.Delays = append(record.Delays, delayCounter{space, m.ledger.delayed[space], m.ledger.timers[space]})
	}
	record.SpareClock = m.ledger.spareClock
	if m.ledger.time != (command.ShardTime{}) {
		record.Time = new(m.ledger.time)
	}
	record.Delivered = make([]counter, 0, len(m.outboxes))
	for shard, box := range m.outboxes {
		record.Delivered = append(record.Delivered, counter{shard, box.delivered})
	}
	dropped, received := maps.Clone(m.ledger.dropped), maps.Clone(m.ledger.received)
	finished, removed := maps.Clone(m.ledger.finished), maps.Clone(m.ledger.removed)
	noted, priorities := m.saveBuckets()
	m.store.PutLater(noSpace, func(put putFunc) {
		record.Dropped = slices.Sorted(maps.Keys(dropped))
		record.Finished, record.Removed = listTallies(finished), listTallies(removed)
		record.Noted, record.Priorities = listBuckets(noted), listBuckets(priorities)
		for _, shard := range slices.Sorted(maps.Keys(received)) {
			record.Received = append(record.Received, counter{shard, received[shard]})
		}
		slices.SortFunc(record.Delivered, func(a, b counter) int { return cmp.Compare(a.Shard, b.Shard) })
		put(ledgerKey, wire.Append(nil, &record))
	})
}

// saveBuckets returns the rows that belong in the ledger's record.
func (m *Machine) saveBuckets() (noted, priorities map[uint64]*bucketRow) {
	if m.Version() < wire.Version3 {
		return m.ledger.noted.capture(), m.ledger.priorities.capture()
	}
	m.ledger.noted.saveApart(m.store, notedPrefix)
	m.ledger.priorities.saveApart(m.store, prioritiesPrefix)
	m.ledger.replacements.saveApart(m.store, replacementsPrefix)
	m.ledger.updated.saveApart(m.store, updatedPrefix)
	m.ledger.untried.saveApart(m.store, untriedPrefix)
	return nil, nil
}

func (m *Machine) load() {
	var record ledgerRecord
	if value, ok := m.store.Get(noSpace, ledgerKey); ok {
		decode(value, &record)
	}
	m.loadLedger(record)
	m.loadSingles()
	m.loadPacks()
	m.loadCopies()
	m.loadClaimUsages(record.ClaimUsages)
	m.loadPuts()
	m.loadPieces()
	m.loadStages()
	for record := range m.slots.values() {
		m.answerBytes += record.answerBytes()
	}
}

// loadClaims returns their weight.
func (m *Machine) loadClaims(record *claimRecord) (weight int) {
	count := 1 + record.More
	m.claims.add(record.Secret, claimOrigin{record.Client, record.Stamp}, m.BagOf(record.Space, wire.Waiting.At(record.Priority), record.Tuple), &record.Lease, count, record.Tuple)
	for claim := range m.ClaimsFrom(record.Secret, uint64(count)) {
		if record.Note != (wire.Note{}) {
			m.claims.setNote(claim, record.Note)
		}
		claim.comebacks, claim.saved, claim.usage = record.Comebacks, true, unknownUsage
		claim.standing = command.Standing{Latest: command.ConnectionKey(record.Latest), SparedUntil: record.SparedUntil}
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

func (m *Machine) loadLedger(record ledgerRecord) {
	m.ledger = ledger{
		version:  wire.OrVersion1(record.Version),
		floor:    record.Floor,
		clock:    record.Clock,
		losses:   record.Losses,
		spilled:  record.Spilled,
		dropped:  map[uint64]bool{},
		received: map[uint32]uint64{},
		finished: mapTallies(record.Finished),
		removed:  mapTallies(record.Removed),
		delayed:  map[uint64]uint64{},
		timers:   map[uint64]uint64{},
	}
	m.ledger.noted.load(record.Noted, m.store, notedPrefix)
	m.ledger.priorities.load(record.Priorities, m.store, prioritiesPrefix)
	m.ledger.replacers = loadReplacers(record.Replacers)
	m.ledger.replacements.load(nil, m.store, replacementsPrefix)
	m.ledger.updated.load(nil, m.store, updatedPrefix)
	m.ledger.untried.load(nil, m.store, untriedPrefix)
	m.ledger.reports = record.Reports
	m.ledger.claimingPatterns = record.ClaimingPatterns
	m.loadPending(&record)
	m.loadGroups(&record)
	m.loadUntallied(record.Untallied)
	m.loadSpans(record.Spans)
	m.loadParts(record.Parts)
	m.loadUsage(record.Usage)
	m.loadCaps(&record)
	m.loadMoves(record.Moves)
	m.ledger.tenures = record.Tenures
	m.loadPauses(record.Pauses)
	m.loadBookings(record.Bookings)
	m.loadKept(record.Kept)
	m.jobBags.load(&record)
	m.ledger.respanned, m.ledger.valuesMended = record.Respanned, record.ValuesMended
	m.loadMarks(record.Marks)
	m.ledger.announced = record.Announced
	for _, expected := range record.Expected {
		m.expect(expected)
	}
	m.returned.load(record.Returned)
	for _, delays := range record.Delays {
		if m.ledger.delayed[delays.Space] = delays.Tuples; delays.Timers > 0 {
			m.ledger.timers[delays.Space] = delays.Timers
		}
	}
	m.ledger.spareClock = record.SpareClock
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
