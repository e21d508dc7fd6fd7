package machine

import (
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Each shard keeps the best N waiting tuples of a capped bag. It drops a tuple only while it has N better ones,
// so the best N of all shards are never dropped. The command that brings a tuple also drops the one that loses,
// and a newcomer that loses is never stored. See journal/best-n.md.

type caps struct {
	// byBag also has the bags whose cap was lifted, so that no late copy of an earlier cap counts.
	byBag map[store.BagKey]*cappedBag
	// overfull are those that have got too many tuples during this command.
	overfull []*cappedBag
	// isDropping is set while losers are removed.
	isDropping bool
}

type cappedBag struct {
	command.Cap
	key store.BagKey
	// isFloat is set if the cap's field may be NaN.
	isFloat bool
	// ranked has every waiting tuple that is not in unranked, which has spans of places that are older than the cap.
	ranked   ranking
	unranked []command.Span
	isSaved  bool
	// discarded counts the tuples that this and earlier caps have dropped or kept out, from version 6 on.
	discarded uint64
}

func (m *Machine) newCappedBag(key store.BagKey, c command.Cap) *cappedBag {
	return &cappedBag{Cap: c, key: key, ranked: ranking{machine: m, bag: key}, isFloat: tuple.Kind(key.Signature().Shape()[1+c.Field]) == tuple.Float}
}

// rank puts NaN last, since `top` skips it.
func (b *cappedBag) rank(value tuple.Ordinal) uint64 {
	if value == tuple.NaN && b.isFloat {
		return math.MaxUint64
	}
	return uint64((&tuple.Ranking{Lowest: b.Lowest}).Rank(value))
}

func (b *cappedBag) standingOf(row []byte, at place) standing {
	return standing{b.rank(tuple.OrdinalAt(row, int(b.Field))), at}
}

func (b *cappedBag) admits(s standing) bool {
	return b.ranked.count() < int(b.Keep) || s.isBetter(b.ranked.worst())
}

// Cap returns the latest that this shard has heard of for a bag.
func (m *Machine) Cap(bag store.BagKey) command.Cap {
	if b := m.caps.byBag[bag]; b != nil {
		return b.Cap
	}
	return command.Cap{}
}

// capped returns nil unless a cap applies to the tuples in this bag of the store.
func (m *Machine) capped(bag store.BagKey) *cappedBag {
	if len(m.caps.byBag) == 0 || bag.Area() != wire.Waiting {
		return nil
	}
	if b := m.caps.byBag[bag.Plain()]; b != nil && b.Keep > 0 {
		return b
	}
	return nil
}

// HasJobs reports whether a bag's tuples are known to have been claimed here.
func (m *Machine) HasJobs(bag store.BagKey) bool {
	return m.wasClaimedFrom(bag) || m.Claimed(bag) > 0 || m.FinishedIn(bag) > 0 || m.Live(bag.In(wire.Parked)) > 0 || m.HasRetries(bag)
}

var errCappedJobs = errcode.New(errcode.Invalid,
	"the match is in a bag that keeps only its best tuples, where a job could be dropped; use `bag set PATTERN --keep all` first")

// picksCapped reports whether a pick has tuples of a capped bag, which nobody may claim.
func (m *Machine) picksCapped(space uint64, pick *command.Pick) bool {
	if len(m.caps.byBag)+len(m.jobBags.bars) == 0 {
		return false
	}
	for _, more := range pick.More {
		if m.refusesClaims(m.bag(space, wire.Waiting, more.Signature)) {
			return true
		}
	}
	return m.refusesClaims(m.bag(space, wire.Waiting, pick.Signature))
}

// setCap has a home give its parts new orders, which carry the cap.
func (m *Machine) setCap(c *command.SetCap) {
	key := m.bag(c.Space, wire.Waiting, c.Signature)
	before := m.Cap(key)
	if m.Dropped(c.Space) || c.Cap.Serial <= before.Serial {
		return
	}
	b := m.newCappedBag(key, c.Cap)
	if m.wasClaimedFrom(key) { // The bag's claims were not barred, or a later choice has ended the bar.
		b.Keep = 0
	}
	m.jobBags.endBars(key, c.Cap.Serial)
	if earlier := m.caps.byBag[key]; earlier != nil {
		earlier.ranked.deletePages()
		b.discarded = earlier.discarded
	}
	m.caps.byBag[key] = b
	m.easeInheritedCaps(key, before, c.Cap)
	for bag := range m.EachPriority(key) {
		if info := m.store.Bag(bag); info.Live > 0 && b.Keep > 0 {
			b.unranked = append(b.unranked, command.Span{First: uint64(placeOf(bag.Priority(), 0)), End: uint64(placeOf(bag.Priority(), info.Tail))})
		}
	}
	if m.Span(c.Space, c.Signature) != nil {
		m.putSpan(c.Bag, func(span *command.WideBag, epoch uint64) {
			for i := range span.Parts {
				span.Parts[i].Epoch = epoch
			}
		})
	}
}

// IsUntrimmed reports whether a bag has tuples that no Trim has ranked yet.
func (m *Machine) IsUntrimmed(bag store.BagKey) bool {
	b := m.capped(bag)
	return b != nil && len(b.unranked) > 0
}

// CappedBags returns, in order, those that have or have had a cap.
func (m *Machine) CappedBags() []store.BagKey { return slices.Sorted(maps.Keys(m.caps.byBag)) }

// nextUnranked returns where a Trim goes on, and a nil bag if it has nothing to do.
func (m *Machine) nextUnranked(c *command.Trim) (*cappedBag, store.BagKey, command.Span) {
	b := m.capped(m.bag(c.Space, wire.Waiting, c.Signature))
	if b == nil || len(b.unranked) == 0 {
		return nil, "", command.Span{}
	}
	first, end := place(b.unranked[0].First), place(b.unranked[0].End)
	return b, b.key.At(first.priority()), command.Span{First: first.seq(), End: end.seq()}
}

func (m *Machine) trim(c *command.Trim) {
	b, bag, rest := m.nextUnranked(c)
	if b == nil {
		return
	}
	first, end, count, _ := m.store.Span(bag, rest.First, int(c.Max), limits.BatchBytes)
	var found []standing
	m.store.Visit(bag, first, min(end, rest.End), func(seq uint64, row []byte) {
		found = append(found, b.standingOf(row, placeOf(bag.Priority(), seq)))
	})
	var losers []place
	for _, s := range found {
		if b.admits(s) {
			b.ranked.add(s)
			losers = b.appendExcess(losers)
		} else {
			losers = append(losers, s.place)
		}
	}
	b.unranked[0].First, b.isSaved = uint64(placeOf(bag.Priority(), end)), false
	if count == 0 || end >= rest.End {
		b.unranked = b.unranked[1:]
	}
	m.dropLosers(b, losers)
}

// winnersAtOnce is how many newcomers are stored before the bar for the next ones is raised. It decides the numbers of tuples.
const winnersAtOnce = 256

// insertWinners stores those of count new tuples that the bag admits. Replicas may differ in how these are cut into mixed batches.
func (m *Machine) insertWinners(b *cappedBag, bag store.BagKey, count int, batches ...[]byte) {
	var winners command.Run
	insert := func() {
		m.insert(bag, int(winners.Count), winners.Tuples)
		m.dropExcess()
		count, winners = count-int(winners.Count), command.Run{Tuples: winners.Tuples[:0]}
	}
	for _, batch := range batches {
		b.eachAdmitted(batch, placeOf(bag.Priority(), 1<<seqBits-1), func(row []byte) {
			if winners.Count, winners.Tuples = winners.Count+1, append(winners.Tuples, row...); winners.Count == winnersAtOnce {
				insert()
			}
		})
	}
	if winners.Count > 0 {
		insert()
	}
	if count > 0 {
		m.tallyDiscards(b, uint64(count))
		m.Arrivals += count
		if m.OnLose != nil {
			m.OnLose(bag, count)
		}
	}
}

// eachAdmitted visits the tuples of a mixed batch that the bag admits at a place, when their turn comes.
func (b *cappedBag) eachAdmitted(batch []byte, at place, visit func(row []byte)) {
	for like := (tuple.Layout{}); len(batch) > 0; {
		size, _, _ := like.Next(batch)
		next := batch[:size]
		if batch = batch[size:]; !tuple.StartsWithColumns(next) {
			if b.admits(b.standingOf(next, at)) {
				visit(next)
			}
		} else if values := tuple.ColumnExtent(next, int(b.Field)); b.admits(standing{min(b.rank(values.Low), b.rank(values.High)), at}) {
			b.eachAdmitted(tuple.Rows(next), at, visit)
		}
	}
}

// rankInserted sees every tuple that appears. What it makes too many is dropped later, since a note may still be put on it.
func (m *Machine) rankInserted(bag store.BagKey, first uint64, batch []byte) {
	b := m.capped(bag)
	if b == nil {
		return
	}
	var scratch [16]tuple.Ordinal
	for i, value := range tuple.AppendOrdinals(scratch[:0], tuple.Rows(batch), int(b.Field)) {
		b.ranked.add(standing{b.rank(value), placeOf(bag.Priority(), first+uint64(i))})
	}
	if b.isSaved = false; b.ranked.count() > int(b.Keep) && !slices.Contains(m.caps.overfull, b) {
		m.caps.overfull = append(m.caps.overfull, b)
	}
}

// unrank comes just before a span's tuples leave their bag.
func (m *Machine) unrank(bag store.BagKey, span command.Span) {
	b := m.capped(bag)
	if b == nil || m.caps.isDropping {
		return
	}
	b.isSaved = false
	var leaving []place
	m.store.Visit(bag, span.First, span.End, func(seq uint64, _ []byte) { leaving = append(leaving, placeOf(bag.Priority(), seq)) })
	for _, at := range leaving {
		if !slices.ContainsFunc(b.unranked, func(older command.Span) bool { return older.First <= uint64(at) && uint64(at) < older.End }) {
			b.ranked.remove(at)
		}
	}
}

// dropExcess ends every command.
func (m *Machine) dropExcess() {
	for _, b := range m.caps.overfull {
		m.dropLosers(b, b.appendExcess(nil))
	}
	m.caps.overfull = nil
}

func (b *cappedBag) appendExcess(losers []place) []place {
	for b.ranked.count() > int(b.Keep) {
		losers = append(losers, b.ranked.removeWorst())
	}
	return losers
}

// dropLosers removes tuples that are not ranked.
func (m *Machine) dropLosers(b *cappedBag, losers []place) {
	slices.Sort(losers)
	m.caps.isDropping = true
	var dropped command.Outcome
	for len(losers) > 0 {
		first, run := losers[0], 1
		for run < len(losers) && losers[run] == first+place(run) {
			run++
		}
		m.remove(b.key.At(first.priority()), command.Span{First: first.seq(), End: first.seq() + uint64(run)}, &dropped)
		losers, dropped.Tuples = losers[run:], dropped.Tuples[:0]
	}
	if m.caps.isDropping = false; dropped.Count > 0 {
		m.tallyDiscards(b, dropped.Count)
	}
}

func (m *Machine) tallyDiscards(b *cappedBag, count uint64) {
	m.tallyRemoval(b.key, count)
	if m.Version() >= wire.Version6 {
		b.discarded += count
	}
}

// Discarded yields, in order, the bags that have lost tuples to a cap here, and how many. That outlasts the cap.
func (m *Machine) Discarded() iter.Seq2[store.BagKey, uint64] {
	return func(yield func(store.BagKey, uint64) bool) {
		for _, key := range m.CappedBags() {
			if count := m.caps.byBag[key].discarded; count > 0 && !yield(key, count) {
				return
			}
		}
	}
}

func (m *Machine) dropCaps(space uint64) {
	m.jobBags.dropSpace(space)
	maps.DeleteFunc(m.caps.byBag, func(bag store.BagKey, _ *cappedBag) bool { return bag.Space() == space })
}

// saveCaps writes a record for each bag that has changed, and lists all in the ledger.
func (m *Machine) saveCaps(ledger *ledgerRecord) {
	ledger.Discarded = listTallies(maps.Collect(m.Discarded()))
	for _, key := range m.CappedBags() {
		ledger.Capped = append(ledger.Capped, string(key))
		b := m.caps.byBag[key]
		if b.isSaved {
			continue
		}
		if b.ranked.paged == 0 {
			b.ranked.purge()
		}
		b.isSaved = true
		record, entries := capRecord{Cap: b.Cap, Unranked: slices.Clone(b.unranked)}, slices.Clone(b.ranked.entries)
		indexKey, index := b.ranked.indexKey(), b.ranked.index()
		m.store.PutLater(key.Space(), func(put putFunc) {
			record.Ranked = flatten(sortWorstFirst(entries))
			put(capPrefix+string(key.Signature()), wire.Append(nil, &record))
			put(indexKey, index)
		})
	}
}

func (m *Machine) loadCaps(ledger *ledgerRecord) {
	m.caps.byBag = map[store.BagKey]*cappedBag{}
	discarded := mapTallies(ledger.Discarded)
	for _, text := range ledger.Capped {
		key := store.BagKey(text)
		if value, ok := m.store.Get(key.Space(), capPrefix+string(key.Signature())); ok { // Otherwise the store has failed.
			var record capRecord
			decode(value, &record)
			b := m.newCappedBag(key, record.Cap)
			b.ranked.entries, b.unranked, b.isSaved = unflatten(record.Ranked), record.Unranked, true
			b.discarded = discarded[key]
			b.ranked.loadIndex()
			m.caps.byBag[key] = b
		}
	}
}
