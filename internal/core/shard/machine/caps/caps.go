package caps

import (
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Each shard keeps the best N waiting tuples of a capped bag. It drops a tuple only while it has N better ones,
// so the best N of all shards are never dropped. The command that brings a tuple also drops the one that loses,
// and a newcomer that loses is never stored. See journal/requests/best-n.md.

// State is a shard's caps.
type State struct {
	wiring

	// byBag also has the bags whose cap was lifted, so that no late copy of an earlier cap counts.
	byBag map[store.BagKey]*cappedBag
	// overfull are those that have got too many tuples during this command.
	overfull []*cappedBag
	// isDropping is set while losers are removed.
	isDropping bool
	// dropped receives them. It is a field because a local variable would be allocated for each command.
	dropped command.Outcome
	jobBags jobBags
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
	// bestDiscards has one for each ranking that those caps have had.
	bestDiscards []BestDiscard
}

func (st *State) newCappedBag(key store.BagKey, c command.Cap) *cappedBag {
	return &cappedBag{Cap: c, key: key, ranked: ranking{store: st.Store, version: st.Version, bag: key}, isFloat: tuple.Kind(key.Signature().Shape()[1+c.Field]) == tuple.Float}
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
func (st *State) Cap(bag store.BagKey) command.Cap {
	if b := st.byBag[bag]; b != nil {
		return b.Cap
	}
	return command.Cap{}
}

// capped returns nil unless a cap applies to the tuples in this bag of the store.
func (st *State) capped(bag store.BagKey) *cappedBag {
	if len(st.byBag) == 0 || bag.Area() != wire.Waiting {
		return nil
	}
	if b := st.byBag[bag.Plain()]; b != nil && b.Keep > 0 {
		return b
	}
	return nil
}

// Applies reports whether a cap applies to the tuples in this bag of the store.
func (st *State) Applies(bag store.BagKey) bool { return st.capped(bag) != nil }

// IsDroppingLosers reports whether the tuples that are now leaving have been pushed out by better ones.
func (st *State) IsDroppingLosers() bool { return st.isDropping }

// HasJobs reports whether a bag's tuples are known to have been claimed here.
func (st *State) HasJobs(bag store.BagKey) bool {
	return st.wasClaimedFrom(bag) || st.kernel.ShowsJobs(bag)
}

// ErrCappedJobs refuses a claim on a capped bag.
var ErrCappedJobs = errcode.New(errcode.Invalid,
	"the match is in a bag that keeps only its best tuples, where a job could be dropped; use `bag set PATTERN --keep all` first")

// PicksCapped reports whether a pick has tuples of a capped bag, which nobody may claim.
func (st *State) PicksCapped(space uint64, pick *command.Pick) bool {
	if len(st.byBag)+len(st.jobBags.bars) == 0 {
		return false
	}
	for _, more := range pick.More {
		if st.refusesClaims(st.Bag(space, wire.Waiting, more.Signature)) {
			return true
		}
	}
	return st.refusesClaims(st.Bag(space, wire.Waiting, pick.Signature))
}

// Set changes a bag's cap, unless a later one has come. If the bag is wide, its parts get new orders, which carry the cap.
func (st *State) Set(c *command.SetCap) {
	key := st.Bag(c.Space, wire.Waiting, c.Signature)
	before := st.Cap(key)
	if st.Dropped(c.Space) || c.Cap.Serial <= before.Serial {
		return
	}
	b := st.newCappedBag(key, c.Cap)
	if st.wasClaimedFrom(key) { // The bag's claims were not barred, or a later choice has ended the bar.
		b.Keep = 0
	}
	st.jobBags.endBars(key, c.Cap.Serial)
	if earlier := st.byBag[key]; earlier != nil {
		earlier.ranked.deletePages()
		b.discarded, b.bestDiscards = earlier.discarded, earlier.bestDiscards
	}
	st.byBag[key] = b
	st.easeInheritedCaps(key, before, c.Cap)
	for bag := range st.EachPriority(key) {
		if info := st.Store.Bag(bag); info.Live > 0 && b.Keep > 0 {
			b.unranked = append(b.unranked, command.Span{First: uint64(placeOf(bag.Priority(), 0)), End: uint64(placeOf(bag.Priority(), info.Tail))})
		}
	}
	st.spans.RenewOrders(c.Bag)
}

// IsUntrimmed reports whether a bag has tuples that no Trim has ranked yet.
func (st *State) IsUntrimmed(bag store.BagKey) bool {
	b := st.capped(bag)
	return b != nil && len(b.unranked) > 0
}

// CappedBags returns, in order, those that have or have had a cap.
func (st *State) CappedBags() []store.BagKey { return slices.Sorted(maps.Keys(st.byBag)) }

// nextUnranked returns where a Trim goes on, and a nil bag if it has nothing to do.
func (st *State) nextUnranked(c *command.Trim) (*cappedBag, store.BagKey, command.Span) {
	b := st.capped(st.Bag(c.Space, wire.Waiting, c.Signature))
	if b == nil || len(b.unranked) == 0 {
		return nil, "", command.Span{}
	}
	first, end := place(b.unranked[0].First), place(b.unranked[0].End)
	return b, b.key.At(first.priority()), command.Span{First: first.seq(), End: end.seq()}
}

// AddTrimNeeds adds the tuples that a Trim will read.
func (st *State) AddTrimNeeds(needs *store.Needs, c *command.Trim) {
	if b, bag, rest := st.nextUnranked(c); b != nil {
		needs.Tuples(bag, rest.First, rest.First+uint64(c.Max))
	}
}

// Trim ranks some of the tuples that are older than their bag's cap, and drops those that lose.
func (st *State) Trim(c *command.Trim) {
	b, bag, rest := st.nextUnranked(c)
	if b == nil {
		return
	}
	first, end, count, _ := st.Store.Span(bag, rest.First, int(c.Max), limits.BatchBytes)
	var found []standing
	st.Store.Visit(bag, first, min(end, rest.End), func(seq uint64, row []byte) {
		found = append(found, b.standingOf(row, placeOf(bag.Priority(), seq)))
	})
	var losers []place
	for _, s := range found {
		if b.admits(s) {
			b.ranked.add(s)
			losers = b.appendExcess(losers)
		} else {
			losers = append(losers, s.place)
			b.noteDiscard(s.rank)
		}
	}
	b.unranked[0].First, b.isSaved = uint64(placeOf(bag.Priority(), end)), false
	if count == 0 || end >= rest.End {
		b.unranked = b.unranked[1:]
	}
	st.dropLosers(b, losers)
}

// winnersAtOnce is how many new tuples are stored before the worst are dropped, which makes it harder for the next to enter.
// It must be the same on all replicas, since it decides which numbers the tuples get.
const winnersAtOnce = 256

// InsertWinners stores those of count new tuples that the bag admits. Replicas may differ in how these are cut into mixed batches.
func (st *State) InsertWinners(bag store.BagKey, count int, batches ...[]byte) {
	b := st.capped(bag)
	var winners command.Run
	insert := func() {
		st.kernel.Insert(bag, int(winners.Count), winners.Tuples)
		st.DropExcess()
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
		st.tallyDiscards(b, uint64(count))
		st.kernel.KeptOut(bag, count)
	}
}

// eachAdmitted visits the tuples of a mixed batch that the bag admits at a place, when their turn comes.
func (b *cappedBag) eachAdmitted(batch []byte, at place, visit func(row []byte)) {
	for like := (tuple.Layout{}); len(batch) > 0; {
		size, _, _ := like.Next(batch)
		next := batch[:size]
		if batch = batch[size:]; !tuple.StartsWithColumns(next) {
			if s := b.standingOf(next, at); b.admits(s) {
				visit(next)
			} else {
				b.noteDiscard(s.rank)
			}
			continue
		}
		values := tuple.ColumnExtent(next, int(b.Field))
		if best := min(b.rank(values.Low), b.rank(values.High)); b.admits(standing{best, at}) {
			b.eachAdmitted(tuple.Rows(next), at, visit)
		} else if !values.IsEmpty() {
			b.noteDiscard(best)
		}
	}
}

// RankInserted sees every tuple that appears. What it makes too many is dropped later, since a note may still be put on it.
func (st *State) RankInserted(bag store.BagKey, first uint64, batch []byte) {
	b := st.capped(bag)
	if b == nil {
		return
	}
	var scratch [16]tuple.Ordinal
	for i, value := range tuple.AppendOrdinals(scratch[:0], tuple.Rows(batch), int(b.Field)) {
		b.ranked.add(standing{b.rank(value), placeOf(bag.Priority(), first+uint64(i))})
	}
	if b.isSaved = false; b.ranked.count() > int(b.Keep) && !slices.Contains(st.overfull, b) {
		st.overfull = append(st.overfull, b)
	}
}

// Unrank comes just before a span's tuples leave their bag.
func (st *State) Unrank(bag store.BagKey, span command.Span) {
	b := st.capped(bag)
	if b == nil || st.isDropping {
		return
	}
	b.isSaved = false
	var leaving []place
	st.Store.Visit(bag, span.First, span.End, func(seq uint64, _ []byte) { leaving = append(leaving, placeOf(bag.Priority(), seq)) })
	for _, at := range leaving {
		if !slices.ContainsFunc(b.unranked, func(older command.Span) bool { return older.First <= uint64(at) && uint64(at) < older.End }) {
			b.ranked.remove(at)
		}
	}
}

// DropExcess ends every command. It drops the worst tuples of the bags that have got too many.
func (st *State) DropExcess() {
	for _, b := range st.overfull {
		st.dropLosers(b, b.appendExcess(nil))
	}
	st.overfull = nil
}

func (b *cappedBag) appendExcess(losers []place) []place {
	for b.ranked.count() > int(b.Keep) {
		b.noteDiscard(b.ranked.worst().rank)
		losers = append(losers, b.ranked.removeWorst())
	}
	return losers
}

// dropLosers removes tuples that are not ranked.
func (st *State) dropLosers(b *cappedBag, losers []place) {
	slices.Sort(losers)
	st.isDropping = true
	dropped := &st.dropped
	for len(losers) > 0 {
		first, run := losers[0], 1
		for run < len(losers) && losers[run] == first+place(run) {
			run++
		}
		st.kernel.Remove(b.key.At(first.priority()), command.Span{First: first.seq(), End: first.seq() + uint64(run)}, dropped)
		losers, dropped.Tuples = losers[run:], dropped.Tuples[:0]
	}
	if st.isDropping = false; dropped.Count > 0 {
		st.tallyDiscards(b, dropped.Count)
	}
	*dropped = command.Outcome{}
}

func (st *State) tallyDiscards(b *cappedBag, count uint64) {
	st.tallies.TallyRemoval(b.key, count)
	if st.Version() >= wire.Version6 {
		b.discarded += count
	}
}

// Discarded yields, in order, the bags that have lost tuples to a cap here, and how many. That outlasts the cap.
func (st *State) Discarded() iter.Seq2[store.BagKey, uint64] {
	return func(yield func(store.BagKey, uint64) bool) {
		for _, key := range st.CappedBags() {
			if count := st.byBag[key].discarded; count > 0 && !yield(key, count) {
				return
			}
		}
	}
}

// DropSpace forgets a space.
func (st *State) DropSpace(space uint64) {
	st.jobBags.dropSpace(space)
	maps.DeleteFunc(st.byBag, func(bag store.BagKey, _ *cappedBag) bool { return bag.Space() == space })
}

// Save writes a record for each bag that has changed, and lists all in the ledger.
func (st *State) Save() (ledger Saved) {
	ledger.JobBags, ledger.Bars = st.ClaimedBagMarks(), slices.Clone(st.jobBags.bars)
	ledger.Discarded = base.ListCounters(maps.Collect(st.Discarded()))
	for _, key := range st.CappedBags() {
		ledger.Capped = append(ledger.Capped, string(key))
		b := st.byBag[key]
		if ledger.BestDiscards = append(ledger.BestDiscards, b.bestDiscards...); b.isSaved {
			continue
		}
		if b.ranked.paged == 0 {
			b.ranked.purge()
		}
		b.isSaved = true
		record, entries := capRecord{Cap: b.Cap, Unranked: slices.Clone(b.unranked)}, slices.Clone(b.ranked.entries)
		indexKey, index := b.ranked.indexKey(), b.ranked.index()
		st.Store.PutLater(key.Space(), func(put base.PutFunc) {
			record.Ranked = flatten(sortWorstFirst(entries))
			put(capPrefix+string(key.Signature()), wire.Append(nil, &record))
			put(indexKey, index)
		})
	}
	return ledger
}

// Load restores what Save returned and wrote.
func (st *State) Load(ledger Saved) {
	st.jobBags.load(ledger)
	st.byBag = map[store.BagKey]*cappedBag{}
	discarded := base.MapCounters(ledger.Discarded)
	for _, text := range ledger.Capped {
		key := store.BagKey(text)
		if value, ok := st.Store.Get(key.Space(), capPrefix+string(key.Signature())); ok { // Otherwise the store has failed.
			var record capRecord
			base.Decode(value, &record)
			b := st.newCappedBag(key, record.Cap)
			b.ranked.entries, b.unranked, b.isSaved = unflatten(record.Ranked), record.Unranked, true
			b.discarded = discarded[key]
			b.ranked.loadIndex()
			st.byBag[key] = b
		}
	}
	for _, best := range ledger.BestDiscards {
		if b := st.byBag[store.BagKey(best.Bag)]; b != nil {
			b.bestDiscards = append(b.bestDiscards, best)
		}
	}
}

// Saved is this package's share of the shard's ledger record.
type Saved struct {
	Capped       []string
	Discarded    []base.BagCounter
	JobBags      []JobBagsRecord
	Bars         []BarRecord
	BestDiscards []BestDiscard
}
