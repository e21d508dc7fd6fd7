package walks

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/core/store"
)

// A read that takes several steps walks bags that change meanwhile, and a tuple may cross from the part that it
// has passed to the part that it has not, or back. So it is told of each change, and makes up for it: see
// count.go and top.go, and for scans, package scanview.

// observer is a read that is under way.
type observer interface {
	// inserted follows an insert of count tuples, which are numbered from first.
	inserted(bag store.BagKey, first uint64, count int)
	// removing comes just before a span's tuples leave. They are replaced if the same command stores them again, perhaps changed, or better ones that push them out.
	removing(bag store.BagKey, span command.Span, areReplaced bool)
}

// observers are filed under the plain bag of their pattern, or under "" if that has several.
type observers struct {
	byBag map[store.BagKey][]observation
	// walks admits the counts and tops among them.
	walks walkPlaces
}

type observation struct {
	observer
	query search.Query
}

func (s *observers) add(o observer, q search.Query) {
	if s.byBag == nil {
		s.byBag = map[store.BagKey][]observation{}
	}
	s.byBag[q.PlainBag()] = append(s.byBag[q.PlainBag()], observation{o, q})
}

func (s *observers) remove(o observer, q search.Query) {
	key := q.PlainBag()
	s.byBag[key] = slices.DeleteFunc(s.byBag[key], func(other observation) bool { return other.observer == o })
	if len(s.byBag[key]) == 0 {
		delete(s.byBag, key)
	}
}

// each visits the observers whose pattern admits a bag, in whatever area that is.
func (s *observers) each(bag store.BagKey, visit func(observer)) {
	if len(s.byBag) == 0 {
		return
	}
	for _, o := range s.byBag[bag.Plain()] {
		visit(o.observer)
	}
	if open := s.byBag[""]; len(open) > 0 {
		space, signature := bag.Space(), bag.Signature()
		for i := range open {
			if o := &open[i]; o.query.Space == space && o.query.Pattern.Admits(signature) {
				visit(o.observer)
			}
		}
	}
}

// TellInserted tells the walks that are under way of new tuples.
func (l *Leader) TellInserted(bag store.BagKey, first uint64, count int) {
	l.observers.each(bag, func(o observer) { o.inserted(bag, first, count) })
}

// TellRemoving tells them of tuples that are about to leave.
func (l *Leader) TellRemoving(bag store.BagKey, span command.Span, areReplaced bool) {
	l.observers.each(bag, func(o observer) { o.removing(bag, span, areReplaced) })
	l.limitViews()
}

// eachMatchIn visits the matches among a span's tuples.
func (p *pager) eachMatchIn(bag store.BagKey, span command.Span, visit func(seq uint64, match []byte)) {
	isSelective := p.asked.Selective()
	p.shard.Visit(bag, span.First, span.End, func(seq uint64, t []byte) {
		if !isSelective || p.asked.Matches(t) {
			visit(seq, t)
		}
	})
}

// hasLeft reports whether the pager is through with a bag of its area.
func (p *pager) hasLeft(bag store.BagKey) bool {
	return p.ended || p.at.Bag != "" && (p.at.Bag.WalksAfter(bag) || p.passed && bag == p.at.Bag)
}
