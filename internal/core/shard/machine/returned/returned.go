package returned

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
)

// A job that failed, ran out or was handed back unstarted is served before the rest of its bag.
// It is appended to the bag like any tuple, and its number is listed as returned. Only the
// leader's choice of what to take reads the list, so counts, scans, probes and updates need not
// know of it, and a job that cannot be listed is merely served later.

// These bound the lists, which every checkpoint saves whole.
const returnedBags, returnedSpans = 1024, 16384

// State lists each bag's returned jobs, in order. Every number in a span is a waiting job.
type State struct {
	byBag map[store.BagKey][]returnedSpan
	spans int
}

// Next returns the first span of returned jobs that ends after from.
func (st *State) Next(bag store.BagKey, from uint64) (span command.Span, ok bool) {
	if st.spans == 0 {
		return span, false
	}
	list := st.byBag[bag]
	if i := firstEndingAfter(list, from); i < len(list) {
		return command.Span{First: list[i].First, End: list[i].End}, true
	}
	return span, false
}

func firstEndingAfter(list []returnedSpan, seq uint64) int {
	i, _ := slices.BinarySearchFunc(list, seq+1, func(span returnedSpan, end uint64) int { return cmp.Compare(span.End, end) })
	return i
}

func (st *State) add(bag store.BagKey, span returnedSpan) {
	list := st.byBag[bag]
	switch last := len(list) - 1; {
	case last >= 0 && list[last].End == span.First && list[last].Comebacks == span.Comebacks:
		list[last].End = span.End
	case st.spans < returnedSpans && (last >= 0 || len(st.byBag) < returnedBags):
		st.set(bag, append(list, span))
	}
}

// Remove strikes off the jobs that have left a bag, and returns the most comebacks among them.
func (st *State) Remove(bag store.BagKey, gone command.Span) (comebacks uint8) {
	if st.spans == 0 {
		return 0
	}
	list := st.byBag[bag]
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
	if after := list[end-1]; after.End > gone.End && (len(kept) < end-start || st.spans < returnedSpans) {
		kept = append(kept, returnedSpan{gone.End, after.End, after.Comebacks})
	}
	if start == 0 && len(kept) == 0 {
		st.set(bag, list[end:])
	} else {
		st.set(bag, slices.Replace(list, start, end, kept...))
	}
	return comebacks
}

func (st *State) set(bag store.BagKey, list []returnedSpan) {
	st.spans += len(list) - len(st.byBag[bag])
	switch {
	case len(list) == 0:
		delete(st.byBag, bag)
	case st.byBag == nil:
		st.byBag = map[store.BagKey][]returnedSpan{bag: list}
	default:
		st.byBag[bag] = list
	}
}

// DropSpace forgets a space.
func (st *State) DropSpace(space uint64) {
	for bag := range st.byBag {
		if bag.Space() == space {
			st.set(bag, nil)
		}
	}
}

// Save returns a copy of the lists, for the ledger record.
func (st *State) Save() (records []Record) {
	for _, bag := range slices.Sorted(maps.Keys(st.byBag)) {
		records = append(records, Record{string(bag), slices.Clone(st.byBag[bag])})
	}
	return records
}

// Load restores what Save returned.
func (st *State) Load(records []Record) {
	for _, record := range records {
		st.set(store.BagKey(record.Bag), record.Spans)
	}
}

// Mark has the jobs with the numbers [first, end) served before the rest of their bag.
func (st *State) Mark(bag store.BagKey, first, end uint64, comebacks uint8) {
	st.add(bag, returnedSpan{first, end, comebacks})
}

// mostJoinedComebacks is as far as Join raises a job's count, which leaves it as many again.
const mostJoinedComebacks = 8

// Join returns the count with which to Mark a job. The jobs of a wave of preemptions are neighbours, but their counts differ.
// So once the lists are half full, a job and the span before it both get the higher one, and share that span.
func (st *State) Join(bag store.BagKey, number uint64, comebacks uint8) uint8 {
	list := st.byBag[bag]
	if st.spans < returnedSpans/2 || len(list) == 0 {
		return comebacks
	}
	if last := &list[len(list)-1]; last.End == number && max(last.Comebacks, comebacks) <= mostJoinedComebacks {
		last.Comebacks = max(last.Comebacks, comebacks)
		return last.Comebacks
	}
	return comebacks
}
