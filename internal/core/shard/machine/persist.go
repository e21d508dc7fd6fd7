package machine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/caps"
	"github.com/shardline/shardline/internal/core/shard/machine/groups"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// These are the kernel's record keys. Notes belong to their space and go when it is dropped.
// Features have keys of their own, and docs/internals/formats.md lists them all.
const (
	ledgerKey         = "L"
	claimPrefix       = "c"
	messagePrefix     = "p"
	packPrefix        = "w"
	notePrefix        = "f"
	sharedNotesPrefix = "gn"

	// These are for large values. Only the first two belong to a space.
	valuePrefix, piecePrefix                                = "Vv", "Vs"
	putPrefix, fencePrefix, valueBytesPrefix, lastSerialKey = "Vp", "Vf", store.BulkBytesPrefix, "Vl"
	// These are followed by the space whose buckets they hold.
	notedPrefix, prioritiesPrefix, untriedPrefix = "Bn", "Bp", "Bg"
)

// ledger is the kernel's state that is always in memory, other than claims.
type ledger struct {
	clock      uint64
	spareClock uint32
	// claimingPatterns stands still from version 6 on. See stages.go.
	claimingPatterns []uint64
	// noted counts the tuples that have a note, so that most removals need not look for one.
	noted base.Buckets
	// untried counts those whose note only names a group.
	untried base.Buckets
	// bookings are by shard.
	bookings map[uint32]command.Booking
	// valuesMended is the last Base of a MendValues.
	valuesMended uint64
}

// Save puts all that is only in memory into the store. Every shard is saved in the same turn, so it only takes copies,
// which the checkpoint sorts and encodes off the loop.
func (m *Machine) Save() {
	if m.Version() >= wire.Version7 {
		m.store.LetFreedRecordsStay()
	}
	m.saveChanges()
	m.Views.Save()
	m.copies.Save()
	m.saveStages()
	record := ledgerRecord{
		Version:          m.Version(),
		ClaimingPatterns: slices.Clone(m.ledger.claimingPatterns),
		ValuesMended:     m.ledger.valuesMended,
		SpareClock:       m.ledger.spareClock,
	}
	if m.Version() >= wire.Version3 {
		record.Clock = m.ledger.clock
	}
	record.Usage = m.usageRecords()
	record.Bookings = m.Bookings()
	record.ClaimUsages = m.claimUsages()
	m.saveFeatures(&record)
	dropped, received := maps.Clone(m.DroppedSpaces), m.Outboxes.CopyReceived()
	finished, removed := m.Tallies.Copy()
	noted, priorities := m.saveBuckets()
	m.store.PutLater(base.NoSpace, func(put base.PutFunc) {
		record.Dropped = slices.Sorted(maps.Keys(dropped))
		record.Finished, record.Removed = base.ListCounters(finished), base.ListCounters(removed)
		record.Noted, record.Priorities = base.ListBuckets(noted), base.ListBuckets(priorities)
		for _, shard := range slices.Sorted(maps.Keys(received)) {
			record.Received = append(record.Received, base.ShardCounter{Shard: shard, Value: received[shard]})
		}
		slices.SortFunc(record.Delivered, func(a, b base.ShardCounter) int { return cmp.Compare(a.Shard, b.Shard) })
		put(ledgerKey, wire.Append(nil, &record))
	})
}

// saveFeatures has each feature save its own records, and collects its share of the ledger's.
func (m *Machine) saveFeatures(r *ledgerRecord) {
	r.Delivered, r.Losses, r.Running = m.Outboxes.Save()
	r.Overtaken = m.Outboxes.SaveOvertaken()
	r.Pending, r.Conversions, r.LastPending = m.Updates.Save()
	g := m.Groups.Save()
	r.Reports, r.Early, r.Taken, r.Marked, r.Recount = g.Reports, g.Early, g.Taken, g.Marked, g.Recount
	r.Floor, r.Spilled, r.Kept = m.Requests.Save()
	r.Untallied = m.Tallies.UntalliedSpaces()
	r.Spans, r.Parts, r.Respanned = m.Spans.Save()
	c := m.Caps.Save()
	r.Capped, r.Discarded, r.BestDiscards, r.JobBags, r.Bars = c.Capped, c.Discarded, c.BestDiscards, c.JobBags, c.Bars
	r.Policies, r.Pauses = m.Policies.Save()
	r.Announced, r.Expected, r.Moves = m.Moves.Save()
	r.Delays, r.Time = m.Delays.Save()
	r.Replacers = m.Replacements.Save()
	r.Tenures = m.Tenures.Save()
	r.Marks = m.Probes.Save()
	r.Returned = m.Returned.Save()
}

// loadFeatures begins with the outboxes, since updates and groups hold messages there.
func (m *Machine) loadFeatures(r *ledgerRecord) {
	m.Outboxes.Load(r.Received, r.Delivered, r.Losses, r.Running)
	m.Outboxes.LoadOvertaken(r.Overtaken)
	m.Updates.Load(r.Pending, r.Conversions, r.LastPending)
	m.Groups.Load(groups.Saved{Reports: r.Reports, Early: r.Early, Taken: r.Taken, Marked: r.Marked, Recount: r.Recount})
	m.Requests.Load(r.Floor, r.Spilled, r.Kept)
	m.Tallies.Load(r.Finished, r.Removed, r.Untallied)
	m.Spans.Load(r.Spans, r.Parts, r.Respanned)
	m.Caps.Load(caps.Saved{Capped: r.Capped, Discarded: r.Discarded, BestDiscards: r.BestDiscards, JobBags: r.JobBags, Bars: r.Bars})
	m.Policies.Load(r.Policies, r.Pauses)
	m.Moves.Load(r.Announced, r.Expected, r.Moves)
	m.Delays.Load(r.Delays, r.Time)
	m.Replacements.Load(r.Replacers)
	m.Tenures.Load(r.Tenures)
	m.Probes.Load(r.Marks)
	m.Returned.Load(r.Returned)
}

// saveBuckets returns the rows that belong in the ledger's record.
func (m *Machine) saveBuckets() (noted, priorities map[uint64]*base.BucketRow) {
	if m.Version() < wire.Version3 {
		return m.ledger.noted.Capture(), m.UsedPriorities.Capture()
	}
	m.ledger.noted.SaveApart(m.store, notedPrefix)
	m.UsedPriorities.SaveApart(m.store, prioritiesPrefix)
	m.ledger.untried.SaveApart(m.store, untriedPrefix)
	return nil, nil
}

func (m *Machine) load() {
	var record ledgerRecord
	if value, ok := m.store.Get(base.NoSpace, ledgerKey); ok {
		base.Decode(value, &record)
	}
	m.loadLedger(record)
	m.loadSingles()
	m.loadPacks()
	m.loadCopies()
	m.loadClaimUsages(record.ClaimUsages)
	m.loadPuts()
	m.loadPieces()
	m.loadStages()
}

// loadClaims returns their weight.
func (m *Machine) loadClaims(record *claimRecord) (weight int) {
	count := 1 + record.More
	m.hasCopyable = m.hasCopyable || record.Lease.SecondCopies
	m.claims.add(record.Secret, claimOrigin{record.Client, record.Stamp}, m.BagOf(record.Space, wire.Waiting.At(record.Priority), record.Tuple), &record.Lease, count, record.Tuple)
	for claim := range m.ClaimsFrom(record.Secret, uint64(count)) {
		if record.Note != (wire.Note{}) {
			m.claims.setNote(claim, record.Note)
		}
		claim.comebacks, claim.stored, claim.usage = record.Comebacks, storedWhole, unknownUsage
		claim.standing = command.Standing{Latest: command.ConnectionKey(record.Latest), SparedUntil: record.SparedUntil}
		weight += claim.weight()
	}
	return weight
}

func (m *Machine) loadLedger(record ledgerRecord) {
	m.LogVersion = wire.OrVersion1(record.Version)
	for _, space := range record.Dropped {
		m.DroppedSpaces[space] = true
	}
	m.ledger = ledger{
		clock:            record.Clock,
		spareClock:       record.SpareClock,
		claimingPatterns: record.ClaimingPatterns,
		valuesMended:     record.ValuesMended,
	}
	m.ledger.noted.Load(record.Noted, m.store, notedPrefix)
	m.UsedPriorities.Load(record.Priorities, m.store, prioritiesPrefix)
	m.ledger.untried.Load(nil, m.store, untriedPrefix)
	m.loadUsage(record.Usage)
	m.loadBookings(record.Bookings)
	m.loadFeatures(&record)
}
