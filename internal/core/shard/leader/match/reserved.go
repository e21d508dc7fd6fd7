package match

import (
	"sort"

	"github.com/google/btree"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
)

// reserved is what is set aside in one bag: spans, which do not overlap, and their tuples. Its methods that only read accept nil.
//
// Most takes reserve the tuples behind the last span, and end in that order, which a queue serves. But selective takers
// have a span for each tuple, mixed with each other's. So a change in the middle of the queue first moves it to a tree.
type reserved struct {
	tree *btree.BTreeG[command.Span]
	// The spans of the tree end by treeEnd, and those of the queue after it.
	treeEnd uint64
	queue   []command.Span
	tuples  int
}

const spanTreeDegree = 32

func (r *reserved) count() int {
	if r == nil {
		return 0
	}
	return r.tuples
}

// end is at least the end of the last span.
func (r *reserved) end() uint64 {
	if last := len(r.queue) - 1; last >= 0 {
		return r.queue[last].End
	}
	return r.treeEnd
}

// ascend visits the spans that end after seq, in order, for as long as visit returns true.
func (r *reserved) ascend(seq uint64, visit func(command.Span) bool) {
	if r == nil || seq >= r.end() {
		return
	}
	goesOn := true
	r.tree.AscendGreaterOrEqual(command.Span{End: seq + 1}, func(span command.Span) bool {
		goesOn = visit(span)
		return goesOn
	})
	for i := sort.Search(len(r.queue), func(i int) bool { return r.queue[i].End > seq }); goesOn && i < len(r.queue); i++ {
		goesOn = visit(r.queue[i])
	}
}

// after returns the first span that ends after seq.
func (r *reserved) after(seq uint64) (first command.Span, found bool) {
	r.ascend(seq, func(span command.Span) bool {
		first, found = span, true
		return false
	})
	return first, found
}

func (r *reserved) has(seq uint64) bool {
	span, found := r.after(seq)
	return found && span.First <= seq
}

// nextGap returns the first number from seq on that is in no span.
func (r *reserved) nextGap(seq uint64) uint64 {
	r.ascend(seq, func(span command.Span) bool {
		touches := span.First <= seq
		if touches {
			seq = span.End
		}
		return touches
	})
	return seq
}

// treeFor returns the tree, once a span belongs in it.
func (r *reserved) treeFor(span command.Span) *btree.BTreeG[command.Span] {
	if span.End > r.treeEnd {
		for _, queued := range r.queue {
			r.tree.ReplaceOrInsert(queued)
		}
		r.treeEnd, r.queue = r.end(), r.queue[:0]
	}
	return r.tree
}

// split makes two spans of one, the second of which starts at seq.
func (r *reserved) split(span command.Span, seq uint64) (head, tail command.Span) {
	head, tail = command.Span{First: span.First, End: seq}, command.Span{First: seq, End: span.End}
	tree := r.treeFor(span)
	tree.ReplaceOrInsert(head)
	tree.ReplaceOrInsert(tail)
	return head, tail
}

func (r *reservations) add(bag store.BagKey, span command.Span, tuples int) {
	all := r.bags[bag]
	if all == nil {
		if all, r.spare = r.spare, nil; all == nil {
			all = &reserved{tree: btree.NewG(spanTreeDegree, func(a, b command.Span) bool { return a.End < b.End })}
		}
		r.bags[bag] = all
	}
	if all.tuples += tuples; span.End > all.end() {
		all.queue = append(all.queue, span)
	} else {
		all.treeFor(span).ReplaceOrInsert(span)
	}
}

func (r *reservations) remove(held *Reservation) {
	all := r.bags[held.bag]
	if all == nil {
		return
	}
	for _, span := range held.spans {
		switch {
		case len(all.queue) == 0 || all.queue[0].End != span.End:
			all.treeFor(span).Delete(span)
		case len(all.queue) == 1:
			all.queue = all.queue[:0]
		default:
			all.queue = all.queue[1:]
		}
	}
	if all.tuples -= held.count; len(all.queue) == 0 && all.tree.Len() == 0 {
		delete(r.bags, held.bag)
		all.treeEnd, all.tuples, r.spare = 0, 0, all
	}
}
