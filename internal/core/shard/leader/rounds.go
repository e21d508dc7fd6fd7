package leader

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/probe"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// The home's leader sees a wide bag's pending updates through (machine/pending.go), one round at a time. A round either
// searches the span for the patterns of the oldest updates and logs what it found, or takes the updates that have been sent
// to their parts and logs the answers. Each begins from the replicated state alone.
//
// A tuple is created only after a probe has found an instant with no match. It counts as existing from that instant, but is
// stored later. So a round holds back the second round of other probes that could see what it creates. Once it has been applied,
// the new tuple has ended their watches. If it never commits, it has created nothing. models/wide_update.pml checks this.

type round struct {
	bag store.BagKey
	// resolve is what a round of searches will log, and searches are those that have not ended.
	resolve  *command.Resolve
	searches []*spanSearch
	// creations match every tuple that it may create, and rechecks wait for those.
	creations []*tuple.Pattern
	rechecks  []*call
	// tries are the calls to parts. unanswered counts those that still wait, and logged the round's commands in the log.
	tries              []*link.Call
	unanswered, logged int
	// isStuck has the next round wait for a tick, since it would probably end as this one did.
	isStuck bool
}

// spanSearch looks for one pattern. Its watch on the home stands for as long as it probes the parts.
type spanSearch struct {
	pattern []byte
	home    *link.Call
	parts   *probe.Probe
}

// startRounds is called at the end of each turn.
func (l *leader) startRounds() {
	for _, bag := range l.machine.PendingBags() {
		if l.updates.rounds[bag] != nil {
			continue
		}
		r := &round{bag: bag}
		l.updates.rounds[bag] = r
		if tries := l.machine.Tries(bag); len(tries) > 0 {
			l.sendTries(r, tries)
		} else {
			l.searchSpan(r)
		}
	}
}

func (l *leader) searchSpan(r *round) {
	batch := nextBatch(l.machine.Pending(r.bag))
	r.resolve = &command.Resolve{Bag: bagOf(r.bag), Through: batch.through, Epoch: l.machine.Epoch(r.bag.Space())}
	r.creations = batch.creations
	var parts []uint32
	for _, part := range l.machine.Span(r.bag.Space(), r.bag.Signature()).Parts {
		parts = append(parts, part.Shard)
	}
	for _, pattern := range batch.patterns {
		r.searches = append(r.searches, l.startSearch(r, pattern, parts))
	}
}

func (l *leader) startSearch(r *round, pattern []byte, parts []uint32) *spanSearch {
	s := &spanSearch{pattern: pattern}
	watch := func(int) *command.Watch {
		return &command.Watch{Query: command.Query{Space: r.bag.Space(), Pattern: pattern}}
	}
	var token uint64
	ended := func(shard uint32, status command.Status) {
		switch status {
		case command.Done:
			l.endSpanSearch(r, s, &command.Finding{Pattern: pattern, Shard: shard})
		case command.None:
			l.endSpanSearch(r, s, &command.Finding{Pattern: pattern, Shard: l.shard, IsNone: l.standingWatch(token) != nil})
		default:
			r.isStuck = true
			l.endSpanSearch(r, s, nil)
		}
	}
	s.home = l.host.links.Call(l.shard, &command.Seek{Watch: *watch(0)}, func(a *command.Answer) {
		switch {
		case a.Outcome.Status != command.Dry:
			ended(l.shard, a.Outcome.Status)
		case token != 0:
		case len(parts) == 0:
			token = a.Token
			ended(l.shard, command.None)
		default:
			token = a.Token
			s.parts = &probe.Probe{
				Links: l.host.links, Shards: parts, Watch: watch, IsForUpdate: true,
				Done: func(i int, a *command.Answer) { ended(parts[i], a.Outcome.Status) },
			}
			s.parts.Start()
		}
	})
	return s
}

func (l *leader) stopSpanSearch(s *spanSearch) {
	l.host.links.Withdraw(s.home, nil)
	if s.parts != nil {
		s.parts.Stop()
	}
}

// endSpanSearch is given nil if the search has found out nothing.
func (l *leader) endSpanSearch(r *round, s *spanSearch, finding *command.Finding) {
	l.stopSpanSearch(s)
	r.searches = slices.DeleteFunc(r.searches, func(other *spanSearch) bool { return other == s })
	if finding != nil {
		r.resolve.Findings = append(r.resolve.Findings, *finding)
	}
	if len(r.searches) == 0 && len(r.resolve.Findings) > 0 {
		r.logged++
		l.proposeEffects(l.newCall(r.resolve))
	}
	l.endRoundIfIdle(r)
}

func (l *leader) sendTries(r *round, tries map[uint32]*command.Try) {
	r.unanswered = len(tries)
	for _, shard := range slices.Sorted(maps.Keys(tries)) {
		try := tries[shard]
		r.tries = append(r.tries, l.host.links.Call(shard, try, func(a *command.Answer) {
			r.unanswered--
			r.isStuck = r.isStuck || len(a.Others) == 0
			if status := a.Outcome.Status; status == command.Done || status == command.Missed {
				r.logged++
				l.proposeOwn(&command.Tried{Bag: try.Bag, Number: try.Number, Shard: shard, Outcomes: a.Others, IsForgotten: status == command.Missed})
			}
			l.endRoundIfIdle(r)
		}))
	}
}

// roundApplied follows a Resolve or Tried.
func (l *leader) roundApplied(bag command.Bag) {
	r := l.updates.rounds[keyOf(bag)]
	r.logged--
	l.endRoundIfIdle(r)
	l.followPending()
}

func (r *round) isIdle() bool { return len(r.searches)+r.unanswered+r.logged == 0 }

func (l *leader) endRoundIfIdle(r *round) {
	if !r.isIdle() {
		return
	}
	for _, c := range r.rechecks {
		l.answerRecheck(c)
	}
	r.creations, r.rechecks = nil, nil
	if !r.isStuck {
		delete(l.updates.rounds, r.bag)
		l.markDirty()
	}
}

// defersRecheck reports whether a probe's second round must wait for a tuple that may be about to be created.
func (l *leader) defersRecheck(c *call, pattern *tuple.Pattern) bool {
	for _, r := range l.rounds() {
		if r.bag.Space() == c.Space && slices.ContainsFunc(r.creations, pattern.MayOverlap) {
			r.rechecks = append(r.rechecks, c)
			return true
		}
	}
	return false
}

func (l *leader) rounds() (rounds []*round) {
	if len(l.updates.rounds) == 0 {
		return nil
	}
	for _, bag := range slices.Sorted(maps.Keys(l.updates.rounds)) {
		rounds = append(rounds, l.updates.rounds[bag])
	}
	return rounds
}

// tickRounds gives up what cancelled or dropped updates have left, and lets the stuck try again.
func (l *leader) tickRounds() {
	for _, r := range l.rounds() {
		queue := l.machine.Pending(r.bag)
		if len(r.searches) > 0 {
			wanted := patternsThrough(queue, r.resolve.Through)
			for _, s := range slices.Clone(r.searches) {
				if !wanted[string(s.pattern)] {
					l.endSpanSearch(r, s, nil)
				}
			}
		} else if len(queue) == 0 {
			l.stopRound(r)
		}
		r.isStuck = r.isStuck && !r.isIdle()
		l.endRoundIfIdle(r)
	}
}

func (l *leader) stopRound(r *round) {
	for _, s := range r.searches {
		l.stopSpanSearch(s)
	}
	for _, try := range r.tries {
		l.host.links.Withdraw(try, nil)
	}
	r.searches, r.tries, r.unanswered = nil, nil, 0
}
