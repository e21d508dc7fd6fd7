package match

import (
	"github.com/google/btree"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
)

// reserved is what is set aside in one bag: spans, which do not overlap, and their tuples. Selective
// takers have a span for each tuple, mixed with each other's, so the spans are kept in a tree.
type reserved struct {
	spans  *btree.BTreeG[command.Span]
	tuples int
}

const spanTreeDegree = 32

// ascend visits the spans that end after seq, in order, for as long as visit returns true.
func (r reserved) ascend(seq uint64, visit func(command.Span) bool) {
	if r.spans != nil {
		r.spans.AscendGreaterOrEqual(command.Span{End: seq + 1}, visit)
	}
}

// after returns the first span that ends after seq.
func (r reserved) after(seq uint64) (first command.Span, found bool) {
	r.ascend(seq, func(span command.Span) bool {
		first, found = span, true
		return false
	})
	return first, found
}

func (r reserved) has(seq uint64) bool {
	span, found := r.after(seq)
	return found && span.First <= seq
}

// nextGap returns the first number from seq on that is in no span.
func (r reserved) nextGap(seq uint64) uint64 {
	r.ascend(seq, func(span command.Span) bool {
		touches := span.First <= seq
		if touches {
			seq = span.End
		}
		return touches
	})
	return seq
}

// split makes two spans of one, the second of which starts at seq.
func (r reserved) split(span command.Span, seq uint64) (head, tail command.Span) {
	head, tail = command.Span{First: span.First, End: seq}, command.Span{First: seq, End: span.End}
	r.spans.ReplaceOrInsert(head)
	r.spans.ReplaceOrInsert(tail)
	return head, tail
}

func (r *reservations) add(bag store.BagKey, span command.Span, tuples int) {
	all := r.bags[bag]
	switch {
	case all.spans != nil:
	case r.spare != nil:
		all.spans, r.spare = r.spare, nil
	default:
		all.spans = btree.NewG(spanTreeDegree, func(a, b command.Span) bool { return a.End < b.End })
	}
	all.spans.ReplaceOrInsert(span)
	r.bags[bag] = reserved{all.spans, all.tuples + tuples}
}

func (r *reservations) remove(held *Reservation) {
	all, found := r.bags[held.bag]
	if !found {
		return
	}
	for _, span := range held.spans {
		all.spans.Delete(span)
	}
	if all.spans.Len() > 0 {
		r.bags[held.bag] = reserved{all.spans, all.tuples - held.count}
		return
	}
	delete(r.bags, held.bag)
	r.spare = all.spans
}
