package wide

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Stored tuples never move, so a bag gains from a part only while tuples arrive. Its home's leader watches those,
// and widens it once it is large or busy:
//
//	Tuples come from   A large bag gets                                 A busy one gets
//	outs               enough parts for servers that join later         a part on each node
//	other shards       a part on each of those, so that results stay beside their jobs
//
// A part that has long been empty asks to be drained. journal/wide/wide-bags.md has the measurements.

// widthRules are the numbers of that policy.
type widthRules struct {
	// A bag is large with this many tuples at its home.
	tuples uint64
	// It is busy after busyPeriods periods with this many jobs in each. A period with twice as many counts twice.
	jobs   uint64
	period time.Duration
	// idle is how long a part stays empty before it is drained.
	idle time.Duration
}

const busyPeriods = 3

func newWidthRules() widthRules {
	if threshold.RestlessSpans {
		return widthRules{tuples: 8, jobs: 2, period: 60 * time.Millisecond, idle: 200 * time.Millisecond}
	}
	return widthRules{tuples: limits.NarrowTuples, jobs: 5000, period: time.Second, idle: time.Minute}
}

// A large bag has leastShards shards, or shardsPerNode for each node if that is more.
const leastShards, shardsPerNode = 64, 4

// sizeChecks is how often a growing bag's size is looked at on its way to being large, besides once in each period.
const sizeChecks = 32

// inflow is what has arrived in one bag during this period.
type inflow struct {
	// Of the tuples, fromOuts came with outs, and fromShards with each shard's messages.
	tuples, fromOuts uint64
	fromShards       map[uint32]uint64
}

// pace is how many periods in a row a bag has been busy, with its own jobs or with the results of others'.
type pace struct {
	streak uint64
	// finished is its tally of jobs when this period began.
	finished uint64
}

type widening struct {
	inflows map[store.BagKey]*inflow
	paces   map[store.BagKey]pace
	// grown are the bags whose size is due to be looked at.
	grown []store.BagKey
	// jobsTo counts this period's finishes that have posted to each bag on each shard. jobsFrom has those that others have reported
	// in this period, and jobsFromBefore in the last. unsampled has those that are not yet credited to a bag.
	jobsTo, jobsFrom, jobsFromBefore map[partID]uint64
	unsampled                        map[uint32]uint64
	// emptySince has the open parts that were empty when they were last looked at, and have stored nothing since.
	emptySince map[store.BagKey]time.Duration
	periodEnd  time.Duration
}

func newWidening() widening {
	return widening{
		inflows: map[store.BagKey]*inflow{}, jobsTo: map[partID]uint64{}, jobsFrom: map[partID]uint64{}, unsampled: map[uint32]uint64{},
		emptySince: map[store.BagKey]time.Duration{},
	}
}

// NoteInflow sees every tuple that the machine stores. c is the call that is being applied, or nil.
func (l *Leader) NoteInflow(c *kernel.Call, bag store.BagKey, count uint64) {
	w := &l.widening
	if len(w.emptySince) > 0 {
		delete(w.emptySince, bag.Plain())
	}

	if c == nil || c.Kind != command.KindOut && c.Kind != command.KindDeliver || bag.Area() == wire.Loading {
		return
	}
	bag = bag.Plain()
	in := w.inflows[bag]
	if in == nil {
		if len(w.inflows) >= watchedBags { // Each tuple may have a bag of its own.
			maps.DeleteFunc(w.inflows, func(_ store.BagKey, in *inflow) bool { return in.tuples < watchedBags })
		}
		in = new(inflow)
		w.inflows[bag] = in
	}
	if delivery, ok := c.Command.(*command.Deliver); ok {
		if in.fromShards == nil {
			in.fromShards = map[uint32]uint64{}
		}
		in.fromShards[delivery.From] += count
	} else {
		in.fromOuts += count
	}
	step := l.rules.tuples/sizeChecks + 1
	if in.tuples += count; in.tuples/step > (in.tuples-count)/step {
		w.grown = append(w.grown, bag)
	}
}

// watchedBags is about the most bags whose inflow a leader keeps.
const watchedBags = 256

// A bag that is just busy is sampled paceSamples times in a period. Each sample counts at most sampledRuns runs of a message.
const paceSamples, sampledRuns = 20, 16

// NoteFinishes is for a Settle that has been applied. Opening messages takes time, so a sample of them stands for all.
func (l *Leader) NoteFinishes(c *command.Settle, receipts []command.Receipt) {
	for i, receipt := range receipts {
		if i > 0 && receipt.Shard == receipts[i-1].Shard {
			continue
		}
		w := &l.widening
		if w.unsampled[receipt.Shard] += uint64(len(c.Claims)); w.unsampled[receipt.Shard] >= l.rules.jobs/paceSamples {
			for _, bag := range l.Machine.BagsPosted(c, receipt.Shard, sampledRuns) {
				if id := (partID{bag: bag, shard: receipt.Shard}); len(w.jobsTo) < watchedBags || w.jobsTo[id] > 0 {
					w.jobsTo[id] += w.unsampled[receipt.Shard]
				}
			}
			delete(w.unsampled, receipt.Shard)
		}
	}
}

func (l *Leader) tickWidening() {
	w, view := &l.widening, l.Links.View()
	grown := w.grown
	w.grown = nil
	if view == nil {
		clear(w.inflows)
		return
	}
	for _, bag := range grown {
		if in := w.inflows[bag]; in != nil {
			l.judge(bag, in)
		}
	}
	if l.Now() >= w.periodEnd {
		w.periodEnd = l.Now() + l.rules.period
		l.endPeriod()
	}
}

func (l *Leader) endPeriod() {
	w := &l.widening
	l.measurePaces()
	for _, bag := range slices.Sorted(maps.Keys(w.inflows)) {
		l.judge(bag, w.inflows[bag])
	}
	clear(w.inflows)
	inOrder := func(a, b partID) int { return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.bag, b.bag)) }
	for _, id := range slices.SortedFunc(maps.Keys(w.jobsTo), inOrder) {
		if !l.Links.IsStuck(id.shard) {
			l.Links.Call(id.shard, &command.PartReport{Bag: kernel.BagOf(id.bag), Shard: l.Shard, Jobs: w.jobsTo[id]}, nil)
		}
	}
	clear(w.jobsTo)
	w.jobsFrom, w.jobsFromBefore = map[partID]uint64{}, w.jobsFrom
	l.reportIdleParts()
}

func (l *Leader) measurePaces() {
	w, least := &l.widening, l.rules.jobs
	before := w.paces
	w.paces = map[store.BagKey]pace{}
	for bag, finished := range l.Machine.Tallies.Finished() {
		if last, isKnown := before[bag]; isKnown && finished >= last.finished+least {
			w.paces[bag] = pace{last.streak + (finished-last.finished)/least, finished}
		} else if finished >= least {
			w.paces[bag] = pace{0, finished}
		}
	}
	for bag, in := range w.inflows {
		var jobs uint64
		for shard, tuples := range in.fromShards {
			part := partID{bag: bag, shard: shard}
			jobs += min(tuples, cmp.Or(w.jobsFrom[part], w.jobsFromBefore[part]))
		}
		if jobs >= least {
			w.paces[bag] = pace{before[bag].streak + jobs/least, l.Machine.Tallies.FinishedIn(bag)}
		}
	}
}

// judge gives a bag the parts that its inflow calls for.
func (l *Leader) judge(key store.BagKey, in *inflow) {
	bag := kernel.BagOf(key)
	opened := l.openParts(bag)
	isLarge, isBusy := l.Machine.Size(key) >= l.rules.tuples, l.widening.paces[key].streak >= busyPeriods
	if len(opened) == 0 && (!isLarge && !isBusy || l.Machine.Updates.WasUpdated(key)) || !l.mayWiden(bag) {
		return
	}
	shards := slices.Sorted(maps.Keys(in.fromShards))
	switch view := l.Links.View(); {
	case in.fromOuts == 0:
	case isLarge:
		for i := range min(view.Shards, uint32(max(leastShards, shardsPerNode*view.MemberCount()))) {
			shards = append(shards, (l.Shard+i)%view.Shards)
		}
	case isBusy:
		shards = append(shards, l.shardsOfOtherNodes(opened)...)
	}
	if slices.ContainsFunc(shards, func(shard uint32) bool { return shard != l.Shard }) {
		l.open(bag, shards)
	}
}

// mayWiden reports whether this leader decides the bag's width, and is not waiting to give it parts.
func (l *Leader) mayWiden(bag command.Bag) bool {
	view := l.Links.View()
	isWide := l.Machine.Spans.Span(bag.Space, bag.Signature) != nil
	return view.Width(bag.Space, bag.Signature) != admin.Ordered && len(bag.Signature) <= limits.WideSignatureBytes &&
		(isWide || len(view.Listings(bag.Space)) < limits.SpaceBags/2) && l.IsHomeOf(bag) && !l.isOpening(bag)
}

// shardsOfOtherNodes returns one shard of each node that leads neither this one nor any of those.
func (l *Leader) shardsOfOtherNodes(those []uint32) (shards []uint32) {
	links, taken := l.Links, map[topology.NodeID]bool{}
	isNew := func(shard uint32) bool {
		node, isKnown := links.Leader(shard)
		defer func() { taken[node] = true }()
		return isKnown && !taken[node]
	}
	for _, shard := range append([]uint32{l.Shard}, those...) {
		isNew(shard)
	}
	for i := range links.View().Shards {
		if shard := (l.Shard + i) % links.View().Shards; isNew(shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (l *Leader) reportIdleParts() {
	emptySince := map[store.BagKey]time.Duration{}
	for _, key := range l.Machine.Spans.Parts() {
		bag := kernel.BagOf(key)
		part := l.Machine.Spans.Part(bag.Space, bag.Signature)
		if part.Order != command.Open || !l.Machine.IsEmpty(key) {
			continue
		}
		since, wasEmpty := l.widening.emptySince[key]
		switch {
		case !wasEmpty:
			emptySince[key] = l.Now()
		case l.Now()-since < l.rules.idle:
			emptySince[key] = since
		case !l.Links.IsStuck(part.Home) && l.Links.View().Width(bag.Space, bag.Signature) != admin.Wide: // Such a bag keeps its parts.
			l.Links.Call(part.Home, &command.PartReport{Bag: bag, Shard: l.Shard, IsIdle: true}, nil)
		}
	}
	l.widening.emptySince = emptySince
}
