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
// stored later. So from then on a round holds back the last answer to other probes that could see what it creates. Once it has been applied,
// the new tuple has ended their watches. If it never commits, it has created nothing. models/wide_update.pml checks this.

type round struct {
	bag store.BagKey
	// resolve is what a round of searches will log, and searches are those that have not ended.
	resolve  *command.Resolve
	searches []*spanSearch
	// creations match every tuple that it may create and whose instant has come, and rechecks wait for those.
	creations []*tuple.Pattern
	rechecks  []*call
	// isAwaited is set once a call that has no second round waits for them too.
	isAwaited bool
	// tries are the calls to parts. unanswered counts those that still wait, and logged the round's commands in the log.
	tries              []*link.Call
	unanswered, logged int
	// isStuck has the next round wait for a tick, since it would probably end as this one did.
	isStuck bool
}

// spanSearch looks for the match of some updates.
type spanSearch struct {
	sought command.Sought
	probe.Probe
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
	for place, sought := range batch.sought {
		r.searches = append(r.searches, l.startSearch(r, sought, batch.creation(place)))
	}
}

// startSearch has a watch for each bag that may hold a match, on the home and on each of that bag's parts.
func (l *leader) startSearch(r *round, sought command.Sought, creation *tuple.Pattern) *spanSearch {
	space := r.bag.Space()
	own := l.machine.SoughtPatterns(space, sought)
	shards, patterns := slices.Repeat([]uint32{l.shard}, len(own)), slices.Clone(own)
	for _, pattern := range own {
		if span := l.machine.Span(space, l.machine.OnlyBag(space, []byte(pattern)).Signature()); span != nil {
			for _, part := range span.Parts {
				shards, patterns = append(shards, part.Shard), append(patterns, pattern)
			}
		}
	}
	s := &spanSearch{sought, probe.Probe{Links: l.host.links, Shards: shards, Own: len(own), IsForUpdate: true}}
	s.Watch = func(i int) *command.Watch {
		return &command.Watch{Query: command.Query{Space: space, Pattern: []byte(patterns[i])}}
	}
	// The home needs no barrier, since only this leader can commit what it finds.
	s.ConfirmOwn = func(tokens []uint64) bool {
		if creation != nil && !slices.Contains(r.creations, creation) {
			r.creations = append(r.creations, creation)
		}
		hasEnded := func(token uint64) bool { return l.standingWatch(token) == nil }
		isUnwatched := func(pattern string) bool { return !slices.Contains(own, pattern) }
		return !slices.ContainsFunc(tokens, hasEnded) && !slices.ContainsFunc(l.machine.SoughtPatterns(space, sought), isUnwatched)
	}
	s.Done = func(i int, a *command.Answer) {
		switch status := a.Outcome.Status; status {
		case command.Done:
			l.endSpanSearch(r, s, &command.Finding{Sought: sought, Shard: shards[i]})
		case command.None, command.Missed:
			l.endSpanSearch(r, s, &command.Finding{Sought: sought, Shard: l.shard, IsNone: status == command.None})
		default:
			r.isStuck = true
			l.endSpanSearch(r, s, nil)
		}
	}
	s.Start()
	return s
}

// endSpanSearch is given nil if the search has found out nothing.
func (l *leader) endSpanSearch(r *round, s *spanSearch, finding *command.Finding) {
	s.Stop()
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
	if r.creations, r.rechecks = nil, nil; r.isAwaited {
		l.wakeExpecting()
	}
	if !r.isStuck {
		delete(l.updates.rounds, r.bag)
		l.markDirty()
	}
}

// creator returns a round that may be about to create a match, or nil.
func (l *leader) creator(space uint64, pattern *tuple.Pattern) *round {
	for _, r := range l.rounds() {
		if r.bag.Space() == space && slices.ContainsFunc(r.creations, pattern.MayOverlap) {
			return r
		}
	}
	return nil
}

// defersRecheck reports whether a probe's second round must wait for a tuple that may be about to be created.
func (l *leader) defersRecheck(c *call, pattern *tuple.Pattern) bool {
	r := l.creator(c.Space, pattern)
	if r != nil {
		r.rechecks = append(r.rechecks, c)
	}
	return r != nil
}

// awaitsCreation is defersRecheck for a call without a match whose bags have no parts, so that no second round follows.
// An update with Numbers may create its tuple in such a bag. The call waits for one round at most.
func (l *leader) awaitsCreation(c *call) bool {
	if len(l.updates.rounds) == 0 || !c.mayAwaitMatch() {
		return false
	}
	pattern := c.group.pattern
	hasParts := func(span command.WideBag) bool { return len(span.Parts) > 0 && pattern.Admits(span.Signature) }
	r := l.creator(c.Space, pattern)
	if r == nil || c.awaitedRound != nil && c.awaitedRound != r || slices.ContainsFunc(l.machine.WideBags(c.Space), hasParts) {
		return false
	}
	c.awaitedRound, r.isAwaited = r, true
	l.listExpecting(c.group)
	return true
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
			wanted := soughtThrough(queue, r.resolve.Through)
			for _, s := range slices.Clone(r.searches) {
				if !wanted[s.sought] {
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
		s.Stop()
	}
	for _, try := range r.tries {
		l.host.links.Withdraw(try, nil)
	}
	r.searches, r.tries, r.unanswered = nil, nil, 0
}
