package match

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/shard/machine/outbox"
)

// A wait that has no match must learn whether one is claimed, or finished with effects still on their way. Where
// that takes a long search, its Watch stays among the readers meanwhile, so that any new match answers it. No
// match can then be claimed while it is unanswered, and so a search of the claims as they were at any later
// instant, and after that of the outboxes, misses nothing.
//
// Waits ask again and again, so the leader remembers the claim that it found last for each pattern.

// mostWitnesses bounds the patterns for which it does.
const mostWitnesses = 1 << 16

type progress struct {
	// queue has the groups with watches that need a search. Only the first is being searched for.
	queue []*group
	// witnesses has secrets of claims, by the hashes of patterns.
	witnesses map[uint64]uint64
}

// progressSearch is for the watches of a group that were there when it began.
type progressSearch struct {
	group   *group
	watches []*Call
	claims  *machine.ClaimWalk
	outbox  outbox.Search
	found   bool
}

// checkProgress answers the Watch of a wait, which has no match at this instant.
func (l *Leader) checkProgress(c *Call, budget *int) {
	g := c.group
	if claim := l.Machine.ClaimIn(g.Space, l.progress.witnesses[g.witnessKey()]); claim != nil && g.Pattern.Matches(claim.Tuple) {
		l.tellProgress(c, true)
		return
	}
	claimed, isKnown := l.Machine.CountClaimed(g.Space, g.Pattern, budget)
	found := claimed > 0
	if isKnown && !found {
		found, isKnown = new(outbox.Search).Step(&l.Machine.Outboxes, g.Space, g.Pattern, budget)
	}
	if isKnown {
		l.tellProgress(c, found)
		return
	}
	g.needProgress = append(g.needProgress, c)
	if !g.isQueuedForProgress {
		g.isQueuedForProgress, l.progress.queue = true, append(l.progress.queue, g)
		if len(l.progress.queue) == 1 {
			l.QueueSearch(l.beginProgressSearch)
		}
	}
}

func isAnswered(watch *Call) bool { return watch.place == nil }

func (g *group) witnessKey() uint64 { return xxhash.Sum64(g.Pattern.Encoded) + g.Space }

func (l *Leader) tellProgress(c *Call, found bool) {
	if found {
		c.unpark()
		c.Answer(command.Outcome{Status: command.Done})
	} else {
		l.tellDry(c)
	}
}

func (l *Leader) beginProgressSearch() {
	p := &l.progress
	g := p.queue[0]
	s := &progressSearch{group: g, watches: g.needProgress}
	g.needProgress, g.isQueuedForProgress = nil, false
	s.claims = l.Machine.WalkMatches(g.Space, g.Pattern, func(claim *machine.Claim) {
		if s.found {
			return
		}
		if p.witnesses == nil || len(p.witnesses) >= mostWitnesses {
			p.witnesses = map[uint64]uint64{}
		}
		s.found, p.witnesses[g.witnessKey()] = true, claim.Secret()
	})
	l.advanceProgressSearch(s)
}

func (l *Leader) advanceProgressSearch(s *progressSearch) {
	s.watches = slices.DeleteFunc(s.watches, isAnswered)
	budget, ended := kernel.StepBudget, len(s.watches) == 0
	if !ended && s.claims.Step(&budget) && !s.found {
		s.found, ended = s.outbox.Step(&l.Machine.Outboxes, s.group.Space, s.group.Pattern, &budget)
	}
	l.Spend(kernel.StepBudget - budget)
	if !ended && !s.found {
		l.QueueSearch(func() { l.advanceProgressSearch(s) })
		return
	}
	s.claims.Stop()
	for _, c := range s.watches {
		l.tellProgress(c, s.found)
	}
	if l.progress.queue = kernel.DropFirst(l.progress.queue); len(l.progress.queue) > 0 {
		l.QueueSearch(l.beginProgressSearch)
	}
}
