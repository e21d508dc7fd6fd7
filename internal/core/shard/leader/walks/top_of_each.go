package walks

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// topSearches run one after another, but all observe from the same instant. So a sum that goes from one's bag to another's is offered once.
type topSearches struct {
	*pager
	leader   *Leader
	searches []*topSearch
	// outcome is set by the first answer, which uses the searches' bests up.
	outcome *command.Outcome
}

func (l *Leader) topOfEach(c *kernel.Call, asked *command.TopOfEach) {
	l.runWalk(c, l.QueueSearch, func() (walk, *pager) {
		all := &topSearches{pager: l.newPager(c, nil), leader: l}
		all.stepBudget = kernel.StepBudget
		for _, pattern := range asked.Patterns {
			p := &pager{shard: l.Store}
			p.start(search.NewQuery(l.Machine, c.Space, c.Area, pattern))
			all.searches = append(all.searches, l.newTopSearch(p, asked.Ranking()))
		}
		return all, all.pager
	})
}

func (s *topSearches) step() (ended bool) {
	for _, t := range s.searches {
		if t.ended {
			continue
		}
		s.inner, t.budget = t.pager, s.budget
		ended = t.step()
		if s.budget = t.budget; !ended {
			return false
		}
	}
	return true
}

func (s *topSearches) answer() *command.Answer {
	if s.outcome == nil {
		var bests []*tuple.Best
		for _, t := range s.searches {
			bests = append(bests, t.best)
		}
		s.outcome = new(command.BestOutcome(bests...))
		s.leader.Spend(offerCost * int(s.outcome.Count))
	}
	outcome := *s.outcome
	for _, t := range s.searches {
		outcome.BestDiscarded = t.best.BetterValue(outcome.BestDiscarded, t.bestDiscarded())
	}
	return &command.Answer{Outcome: outcome}
}

func (s *topSearches) isCurrent() bool {
	return !slices.ContainsFunc(s.searches, func(t *topSearch) bool { return t.isOutdated })
}

func (s *topSearches) stop() {}

func (s *topSearches) inserted(bag store.BagKey, first uint64, count int) {
	for _, t := range s.searches {
		if t.asked.Admits(bag.Signature()) {
			t.inserted(bag, first, count)
		}
	}
}

func (s *topSearches) removing(bag store.BagKey, span command.Span, areReplaced bool) {
	for _, t := range s.searches {
		if t.asked.Admits(bag.Signature()) {
			t.removing(bag, span, areReplaced)
		}
	}
}
