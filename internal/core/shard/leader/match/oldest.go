package match

import (
	"cmp"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// An update changes the match that is oldest when its entry is applied. Commands ahead of it in
// the log may remove the one that the leader found, so the leader also says where the next can be.

// firstTwo is a search of one bag for its two oldest matches. Before the sequence number next,
// the only match is first, or there is none if that is 0. Tuples never change and new ones get
// higher numbers, so this stays true, and the search can be taken up again at any time.
type firstTwo struct {
	first, next uint64
	// dryFor is the update whose pick, which is still under way, has found no match here, unless its group has been told
	// of one since. The pick does not read the bag again, since a crowded cache might never hold all the priorities at once.
	dryFor *Call
	// checker looks whether first is still there, and finder searches on from next.
	checker, finder store.Reader
}

// search goes on to a second match or the end of the bag, and then returns nil. If it cannot
// get that far now, it returns the reader that had to stop.
func (s *firstTwo) search(bag store.BagKey, pattern *tuple.Pattern, shard *store.Shard, budget *int) (unfinished *store.Reader) {
	if s.first != 0 && !s.checker.Waiting() {
		seq, _, count, _ := s.checker.Span(shard, bag, s.first, 1, limits.TupleBytes)
		if !s.checker.Waiting() && (count == 0 || seq != s.first) {
			s.first = 0
		}
	}
	switch {
	case s.checker.Waiting():
		return &s.checker
	case s.finder.Waiting():
		return &s.finder
	}
	var second uint64
	next, done := s.finder.Find(shard, bag, pattern, s.next, budget, func(seq uint64, _ []byte) bool {
		if s.first == 0 {
			s.first = seq
		} else {
			second = seq
		}
		return second == 0
	})
	s.next = cmp.Or(second, next)
	if second == 0 && !done {
		return &s.finder
	}
	return nil
}

func (s *firstTwo) hint(bag store.BagKey, pattern *tuple.Pattern) command.SearchHint {
	return command.SearchHint{Space: bag.Space(), Pattern: pattern.Encoded, First: s.first, Next: s.next, Priority: bag.Priority()}
}

// pickForUpdate searches g's bags, from the highest priority down to the first that has a match. Its decision
// names that match and where to search on if it has gone, and has a hint for each bag before. It has no Pick if there is no match.
func (l *Leader) pickForUpdate(c *Call, g *group, budget *int) (d command.Decision, unfinished *store.Reader) {
	if g.firstTwos == nil {
		g.firstTwos = map[uint8]*firstTwo{}
	}
	for bag := range l.Machine.EachPriority(g.Bag) {
		s := g.firstTwos[bag.Priority()]
		if s == nil {
			s = new(firstTwo)
			g.firstTwos[bag.Priority()] = s
		}
		if s.dryFor != c {
			if unfinished = s.search(bag, g.Pattern, l.Store, budget); unfinished != nil {
				return command.Decision{}, unfinished
			}
		}
		if s.first != 0 {
			d.Pick = &command.Pick{Spans: []command.Span{{First: s.first, End: s.first + 1}}, From: s.next, Priority: bag.Priority()}
			break
		}
		s.dryFor, d.SearchHints = c, append(d.SearchHints, s.hint(bag, g.Pattern))
	}
	for _, s := range g.firstTwos {
		s.dryFor = nil
	}
	return d, nil
}

// pickNone is the decision for an update that has no match at this instant.
func (l *Leader) pickNone(g *group) command.Decision {
	d := command.Decision{Pick: &command.Pick{From: l.Store.Bag(g.Bag).Tail}}
	for bag := range l.Machine.EachPriority(g.Bag) {
		if bag.Priority() > 0 {
			d.SearchHints = append(d.SearchHints, (&firstTwo{next: l.Store.Bag(bag).Tail}).hint(bag, g.Pattern))
		}
	}
	return d
}
