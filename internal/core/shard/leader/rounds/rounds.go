package rounds

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/probe"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/machine/updates"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// The leader of a wide bag's home shard completes its pending updates
// (machine/updates/pending.go) in rounds, one at a time for each pattern.
// A round searches the span and logs what it found. If that sends updates to a part, the leader takes them there and logs the
// answer. Each step begins from the replicated state alone. models/wide_update.pml checks this.

// family is what is under way for one queue of pending updates.
type family struct {
	bag    store.BagKey
	rounds []*round
	// tries has the call to each part, until its answer has been applied.
	tries map[uint32]*link.Call
	rest  rest
	// mayOweTries is set if the log may have sent updates to other parts.
	mayOweTries bool
	// isStuck has further calls wait for a tick, since they would probably end as the last did.
	isStuck bool
}

// round looks for the match of some updates, and lasts until its finding has been applied.
type round struct {
	command.Finding
	probe probe.Probe
	// hasFound is set once the probe has ended, and resolve once the finding is in the log.
	hasFound bool
	foundAt  time.Duration
	resolve  *command.Resolve
	// creation matches every tuple that it may create, or is nil. instant is zero until that may have come (creations.go).
	creation *tuple.Pattern
	instant  uint64
}

// Advance is called at the end of each turn.
func (l *Leader) Advance() {
	l.beginConversions()
	for _, bag := range l.Machine.Updates.PendingBags() {
		f := l.families[bag]
		if f == nil {
			f = &family{bag: bag, tries: map[uint32]*link.Call{}, mayOweTries: true}
			l.families[bag] = f
		}
		if l.logFindings(f); !f.isStuck {
			l.sendTries(f)
			l.startRounds(f)
		}
	}
}

func (l *Leader) startRounds(f *family) {
	queue, isBusy := l.awakePending(f), map[command.Sought]bool{}
	for _, r := range f.rounds {
		isBusy[r.Sought] = true
	}
	isIdle := map[command.Sought]bool{}
	for _, p := range queue[:min(len(queue), batchUpdates)] {
		if p.IsSent() {
			isBusy[p.Sought] = true
		} else if !isBusy[p.Sought] {
			isIdle[p.Sought] = true
		}
	}
	// If some must wait anyway, they start many at a time, and so share their messages and entries.
	// The oldest never waits, since the busy ones may be waiting for it.
	if len(isIdle) == 0 || len(isBusy)+len(isIdle) > batchPatterns && len(isBusy) > batchPatterns/2 && isBusy[queue[0].Sought] {
		return
	}
	batch := nextBatch(queue)
	for place, sought := range batch.sought {
		if !isBusy[sought] {
			finding := command.Finding{Sought: sought, Through: batch.through, Epoch: l.Machine.Spans.Epoch(f.bag.Space())}
			l.startRound(f, &round{Finding: finding, creation: batch.creation(place)})
		}
	}
}

// startRound has a watch for each bag that may hold a match, on the home and on each of that bag's parts.
func (l *Leader) startRound(f *family, r *round) {
	space := f.bag.Space()
	own := l.Machine.Updates.SoughtPatterns(space, r.Sought)
	shards, patterns := slices.Repeat([]uint32{l.Shard}, len(own)), slices.Clone(own)
	for _, pattern := range own {
		if span := l.Machine.Spans.Span(space, l.Machine.OnlyBag(space, []byte(pattern)).Signature()); span != nil {
			for _, part := range span.Parts {
				shards, patterns = append(shards, part.Shard), append(patterns, pattern)
			}
		}
	}
	r.probe = probe.Probe{Links: l.Links, Shards: shards, Own: len(own), IsForUpdate: true}
	r.probe.Watch = func(i int) *command.Watch {
		return &command.Watch{Query: command.Query{Space: space, Pattern: []byte(patterns[i])}}
	}
	// The home needs no barrier, since only this leader can commit what it finds.
	r.probe.ConfirmOwn = func(tokens []uint64) bool {
		l.noteInstant(r)
		hasEnded := func(token uint64) bool { return l.needs.StandingWatch(token) == nil }
		isUnwatched := func(pattern string) bool { return !slices.Contains(own, pattern) }
		return !slices.ContainsFunc(tokens, hasEnded) && !slices.ContainsFunc(l.Machine.Updates.SoughtPatterns(space, r.Sought), isUnwatched) &&
			!l.Machine.Updates.HasOutgrown(space, &r.Finding)
	}
	r.probe.Done = func(i int, a *command.Answer) {
		switch status := a.Outcome.Status; {
		case status == command.Done:
			r.hasFound, r.Shard = true, shards[i]
		case status == command.None && !l.Machine.Updates.HasOutgrown(space, &r.Finding):
			r.hasFound, r.Shard, r.IsNone = true, l.Shard, true
		default:
			f.isStuck = f.isStuck || status != command.None && status != command.Missed
			l.endRounds(f, func(other *round) bool { return other == r })
		}
		r.foundAt = l.Now()
		l.MarkDirty()
	}
	f.rounds = append(f.rounds, r)
	r.probe.Start()
}

// logFindings holds back those for a part that is busy, since it remembers only its last Try.
func (l *Leader) logFindings(f *family) {
	ready := map[command.Sought]*round{}
	for _, r := range f.rounds {
		isAhead := func(other *round) bool { return other.resolve != nil && other.Shard == r.Shard }
		if r.hasFound && r.resolve == nil && (r.Shard == l.Shard || f.tries[r.Shard] == nil && !slices.ContainsFunc(f.rounds, isAhead)) {
			ready[r.Sought] = r
		}
	}
	if len(ready) == 0 {
		return
	}
	resolve, isEarly := &command.Resolve{Bag: kernel.BagOf(f.bag)}, l.earlyRounds(f, ready)
	for _, r := range f.rounds {
		if ready[r.Sought] == r && !isEarly[r] {
			r.resolve, resolve.Findings = resolve, append(resolve.Findings, r.Finding)
		}
	}
	if len(resolve.Findings) > 0 {
		l.needs.ProposeEffects(l.NewCall(resolve))
	}
}

// earlyRounds returns those that would be logged in vain, since each of their updates waits for an earlier one of its finish.
func (l *Leader) earlyRounds(f *family, ready map[command.Sought]*round) map[*round]bool {
	queue, isEarly := l.Machine.Updates.Pending(f.bag), map[*round]bool{}
	var last *round // It takes the update before this one, or is nil.
	for _, p := range queue[:min(len(queue), batchUpdates)] {
		r := ready[p.Sought]
		if r == nil || p.Number > r.Through {
			last = nil
			continue
		}
		waits := p.Update.Follows && (last == nil || last.Shard != l.Shard && last.Shard != r.Shard)
		if wasEarly, isKnown := isEarly[r]; wasEarly || !isKnown {
			isEarly[r] = waits
		}
		if last = r; waits {
			last = nil
		}
	}
	return isEarly
}

func (l *Leader) resolveApplied(c *kernel.Call, outcome command.Outcome) {
	resolve := c.Command.(*command.Resolve)
	f := l.families[kernel.KeyOf(resolve.Bag)]
	f.mayOweTries = true
	l.noteRequeued(f, outcome.Count)
	l.endRounds(f, func(r *round) bool { return r.resolve == resolve })
	l.needs.FollowPending()
}

func (l *Leader) endRounds(f *family, ends func(*round) bool) {
	f.rounds = slices.DeleteFunc(f.rounds, func(r *round) bool {
		if !ends(r) {
			return false
		}
		r.probe.Stop()
		return true
	})
	l.followCreations()
	l.MarkDirty()
}

func (l *Leader) sendTries(f *family) {
	if !f.mayOweTries {
		return
	}
	f.mayOweTries = false
	tries := l.Machine.Updates.Tries(f.bag)
	for _, shard := range slices.Sorted(maps.Keys(tries)) {
		if f.tries[shard] == nil {
			l.sendTry(f, shard, tries[shard])
		}
	}
}

func (l *Leader) sendTry(f *family, shard uint32, try *command.Try) {
	f.tries[shard] = l.Links.Call(shard, try, func(a *command.Answer) {
		f.isStuck = f.isStuck || len(a.Others) == 0
		if status := a.Outcome.Status; status == command.Done || status == command.Missed {
			l.ProposeOwn(&command.Tried{Bag: try.Bag, Number: try.Number, Shard: shard, Outcomes: a.Others, IsForgotten: status == command.Missed})
		} else {
			f.endTry(shard)
		}
	})
}

func (f *family) endTry(shard uint32) {
	delete(f.tries, shard)
	f.mayOweTries = true
}

// triedApplied also sends the orders that have waited for the Try.
func (l *Leader) triedApplied(c *kernel.Call, outcome command.Outcome) {
	tried := c.Command.(*command.Tried)
	if f := l.families[kernel.KeyOf(tried.Bag)]; f != nil { // Otherwise its space has been dropped.
		f.endTry(tried.Shard)
		l.noteRequeued(f, outcome.Count)
		l.MarkDirty()
	}
	if l.needs.FollowPending(); tried.Unstored() != nil {
		l.needs.Widened(c, outcome)
	} else {
		l.needs.SendOrders(tried.Space)
	}
}

func (l *Leader) sortedFamilies() (families []*family) {
	if len(l.families) == 0 {
		return nil
	}
	for _, bag := range slices.Sorted(maps.Keys(l.families)) {
		families = append(families, l.families[bag])
	}
	return families
}

// Tick gives up what cancelled or dropped updates have left, and lets the stuck try again.
// It also gives up a finding that has been held back for long, since probes and later updates may be waiting for its round.
func (l *Leader) Tick() {
	l.tickConversions()
	for _, f := range l.sortedFamilies() {
		queue := l.Machine.Updates.Pending(f.bag)
		oldest := oldestOfEach(queue)
		if f.rest.length > 0 { // A rest may have ended.
			l.MarkDirty()
		}
		l.endRounds(f, func(r *round) bool {
			number, isWanted := oldest[r.Sought]
			return r.resolve == nil && (!isWanted || number > r.Through || r.hasFound && l.HasStalled(r.foundAt))
		})
		if f.isStuck = false; len(queue)+len(f.rounds) == 0 {
			l.stopFamily(f)
			delete(l.families, f.bag)
		}
	}
}

// oldestOfEach has the number of each pattern's first update, for those that a batch could hold.
func oldestOfEach(queue []*updates.Pending) map[command.Sought]uint64 {
	oldest := map[command.Sought]uint64{}
	for _, p := range slices.Backward(queue[:min(len(queue), batchUpdates)]) {
		oldest[p.Sought] = p.Number
	}
	return oldest
}

func (l *Leader) stopFamily(f *family) {
	for _, r := range f.rounds {
		r.probe.Stop()
	}
	for _, shard := range slices.Sorted(maps.Keys(f.tries)) {
		l.Links.Withdraw(f.tries[shard], nil)
	}
}
