package machine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A job that failed, ran out or was handed back unstarted is served before the rest of its bag.
// It is appended to the bag like any tuple, and its number is listed as returned. Only the
// leader's choice of what to take reads the list, so counts, scans, probes and updates need not
// know of it, and a job that cannot be listed is merely served later.

const (
	// mostComebacks is how many times in a row a job goes ahead of its bag. The next time it goes
	// to the back, so that jobs which keep coming back cannot starve the others.
	mostComebacks = 16
	returnedBags  = 1024
)

// returnedSpans bounds the lists, which every checkpoint saves whole.
const returnedSpans = 16384

// returned lists each bag's returned jobs, in order. Every number in a span is a waiting job.
type returned struct {
	byBag map[store.BagKey][]returnedSpan
	spans int
}

// comeback says that some tuples of a haul had been returned, and how many times in a row.
type comeback struct {
	first, end uint64
	times      uint8
}

// NextReturned returns the first span of returned jobs that ends after from.
func (m *Machine) NextReturned(bag store.BagKey, from uint64) (span command.Span, ok bool) {
	if m.returned.spans == 0 {
		return span, false
	}
	list := m.returned.byBag[bag]
	if i := firstEndingAfter(list, from); i < len(list) {
		return command.Span{First: list[i].First, End: list[i].End}, true
	}
	return span, false
}

func firstEndingAfter(list []returnedSpan, seq uint64) int {
	i, _ := slices.BinarySearchFunc(list, seq+1, func(span returnedSpan, end uint64) int { return cmp.Compare(span.End, end) })
	return i
}

// handBackAhead ends a claim, and has its job served before the rest of its bag.
func (m *Machine) handBackAhead(claim *Claim, note wire.Note, delayMillis uint64) {
	var comebacks uint8
	if m.Version() >= wire.Version2 && claim.comebacks < mostComebacks && len(claim.Bag()) <= talliedKeyBytes {
		comebacks = claim.comebacks + 1
	}
	m.handBack(claim, claim.Bag(), note, delayMillis, comebacks)
}

func (r *returned) add(bag store.BagKey, span returnedSpan) {
	list := r.byBag[bag]
	switch last := len(list) - 1; {
	case last >= 0 && list[last].End == span.First && list[last].Comebacks == span.Comebacks:
		list[last].End = span.End
	case r.spans < returnedSpans && (last >= 0 || len(r.byBag) < returnedBags):
		r.set(bag, append(list, span))
	}
}

// remove strikes off the jobs that have left a bag, and returns the most comebacks among them.
func (r *returned) remove(bag store.BagKey, gone command.Span) (comebacks uint8) {
	if r.spans == 0 {
		return 0
	}
	list := r.byBag[bag]
	start := firstEndingAfter(list, gone.First)
	end := start
	for ; end < len(list) && list[end].First < gone.End; end++ {
		comebacks = max(comebacks, list[end].Comebacks)
	}
	if end == start {
		return 0
	}
	var kept []returnedSpan
	if before := list[start]; before.First < gone.First {
		kept = append(kept, returnedSpan{before.First, gone.First, before.Comebacks})
	}
	if after := list[end-1]; after.End > gone.End && (len(kept) < end-start || r.spans < returnedSpans) {
		kept = append(kept, returnedSpan{gone.End, after.End, after.Comebacks})
	}
	if start == 0 && len(kept) == 0 {
		r.set(bag, list[end:])
	} else {
		r.set(bag, slices.Replace(list, start, end, kept...))
	}
	return comebacks
}

func (r *returned) set(bag store.BagKey, list []returnedSpan) {
	r.spans += len(list) - len(r.byBag[bag])
	switch {
	case len(list) == 0:
		delete(r.byBag, bag)
	case r.byBag == nil:
		r.byBag = map[store.BagKey][]returnedSpan{bag: list}
	default:
		r.byBag[bag] = list
	}
}

func (r *returned) dropSpace(space uint64) {
	for bag := range r.byBag {
		if bag.Space() == space {
			r.set(bag, nil)
		}
	}
}

func (r *returned) records() (records []returnedRecord) {
	for _, bag := range slices.Sorted(maps.Keys(r.byBag)) {
		records = append(records, returnedRecord{string(bag), slices.Clone(r.byBag[bag])})
	}
	return records
}

func (r *returned) load(records []returnedRecord) {
	for _, record := range records {
		r.set(store.BagKey(record.Bag), record.Spans)
	}
}
