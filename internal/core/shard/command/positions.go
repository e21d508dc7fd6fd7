package command

import (
	"cmp"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// In a Position, each bag's spans are in order, and neither overlap nor touch.

// ReadPosition decodes one that has been with a client.
func ReadPosition(encoded []byte) (p Position, ok bool) {
	if wire.Decode(encoded, &p) != nil {
		return p, false
	}
	for i, bag := range p.Bags {
		if i > 0 && bag.Key <= p.Bags[i-1].Key {
			return p, false
		}
		for j, span := range bag.Spans {
			if span.End <= span.First || j > 0 && span.First <= bag.Spans[j-1].End {
				return p, false
			}
		}
	}
	return p, true
}

func (p *Position) search(key string) (index int, found bool) {
	return slices.BinarySearchFunc(p.Bags, key, func(s Seen, key string) int { return cmp.Compare(s.Key, key) })
}

// Has reports whether a bag is listed.
func (p *Position) Has(key string) bool {
	_, found := p.search(key)
	return found
}

// Bag lists a bag if need be. The result is valid until the next is listed.
func (p *Position) Bag(key string) *Seen {
	i, found := p.search(key)
	if !found {
		p.Bags = slices.Insert(p.Bags, i, Seen{Key: key})
	}
	return &p.Bags[i]
}

// around returns the indexes of the spans that overlap or touch one.
func (s *Seen) around(span Span) (from, end int) {
	return sort.Search(len(s.Spans), func(i int) bool { return s.Spans[i].End >= span.First }),
		sort.Search(len(s.Spans), func(i int) bool { return s.Spans[i].First > span.End })
}

// Within returns the parts of a span that have been seen.
func (s *Seen) Within(span Span) (parts []Span) {
	from, end := s.around(span)
	for _, seen := range s.Spans[from:end] {
		if part := (Span{max(seen.First, span.First), min(seen.End, span.End)}); part.First < part.End {
			parts = append(parts, part)
		}
	}
	return parts
}

// Add marks a span, which may be empty, as seen.
func (s *Seen) Add(span Span) {
	if span.First == span.End {
		return
	}
	from, end := s.around(span)
	if from < end {
		span = Span{min(span.First, s.Spans[from].First), max(span.End, s.Spans[end-1].End)}
	}
	s.Spans = slices.Replace(s.Spans, from, end, span)
}

// Remove marks a span, which must not be empty, as unseen.
func (s *Seen) Remove(span Span) {
	from, end := s.around(span)
	var left []Span
	if from < end && s.Spans[from].First < span.First {
		left = append(left, Span{s.Spans[from].First, span.First})
	}
	if from < end && s.Spans[end-1].End > span.End {
		left = append(left, Span{span.End, s.Spans[end-1].End})
	}
	s.Spans = slices.Replace(s.Spans, from, end, left...)
}

// FirstUnseen returns the first numbers in a row that have not been seen.
func (s *Seen) FirstUnseen() Span {
	unseen, later := Span{End: 1<<64 - 1}, s.Spans
	if len(later) > 0 && later[0].First == 0 {
		unseen.First, later = later[0].End, later[1:]
	}
	if len(later) > 0 {
		unseen.End = later[0].First
	}
	return unseen
}

// Append adds some tuples to the end of a page, and reports whether they begin a new run.
func (r *Runs) Append(key string, span Span) (isNew bool) {
	if n := len(*r); n == 0 || (*r)[n-1].Key != key {
		*r = append(*r, Seen{Key: key})
	}
	bag := &(*r)[len(*r)-1]
	if n := len(bag.Spans); n > 0 && bag.Spans[n-1].End == span.First {
		bag.Spans[n-1].End = span.End
		return false
	}
	bag.Spans = append(bag.Spans, span)
	return true
}
