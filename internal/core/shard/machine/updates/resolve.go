package updates

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A pending update runs once. The home logs which part it goes to, and under which number, before any leader sends it.
// The part records its answer to that number, and the update goes nowhere else until the home has logged that answer.

// triedBytes is the size of outcomes at which a part leaves the rest of a Try for later.
const triedBytes = limits.TupleBytes

// deferredCode marks the undecided outcome of a trial that waits for room. No client sees it.
const deferredCode = "deferred"

// Resolve runs each pending update here or assigns it to a part, by where the leader has found its match.
// The outcome counts the updates that have gone to the end of their queue to wait for room.
func (st *State) Resolve(c *command.Resolve, d *command.Decision) command.Outcome {
	bag := store.NewBagKey(c.Space, wire.Waiting, c.Signature)
	findings, isBusy := map[command.Sought]*command.Finding{}, map[uint32]bool{}
	for _, finding := range c.Findings {
		finding.IsNone = finding.IsNone && !st.HasOutgrown(c.Space, &finding)
		findings[finding.Sought] = &finding
	}
	for _, p := range st.Pending(bag) {
		if p.IsSent() {
			isBusy[p.Shard] = true
			delete(findings, p.Sought)
		}
	}
	try := st.nextPendingNumber()
	room, isDeferred := &growthRoom{decision: d}, map[*Pending]bool{}
	left := new(Pending) // the last update that stays pending
	st.endPending(bag, func(p *Pending) (ended bool) {
		defer func() {
			if !ended {
				left = p
			}
		}()
		switch finding := findings[p.Sought]; {
		case finding == nil || isBusy[finding.Shard]:
			return false
		case st.isDecided(p):
			return true
		case p.Update.Follows && (left.Try != try || left.Shard != finding.Shard):
			return false // It waits for an earlier update of its finish, unless they go in one Try.
		case p.Number > finding.Through:
			// It came during the round. If the home has its match now, it runs as it would have on arrival.
			if isBehind := p.Request == nil && p.Message == left.Message; isBehind || finding.Shard != st.ShardID {
				return false
			}
			if ended = st.runPending(c.Space, p, &command.Finding{}, room); !ended {
				delete(findings, p.Sought)
			}
			return ended
		case finding.Shard == st.ShardID:
			if ended = st.runPending(c.Space, p, finding, room); !ended && finding.IsNone {
				isDeferred[p] = true
			}
			return ended
		default:
			st.send(p, try, finding.Shard)
			return false
		}
	})
	return st.requeueDeferred(bag, isDeferred)
}

// HasOutgrown reports whether a shard has joined a span since it was searched, and so may have had a match. One that has left does no harm.
func (st *State) HasOutgrown(space uint64, finding *command.Finding) bool {
	return slices.ContainsFunc(st.spansOf(space, finding.Update()), func(span command.WideBag) bool { return span.GrewAt > finding.Epoch })
}

// runPending reports whether the update has ended. One that has no match and cannot create one ends without an outcome.
// So does a client's that lacks the room to enlarge its match here, which the leader then serves anew.
// The instant with no match is over once an update has run.
func (st *State) runPending(space uint64, p *Pending, finding *command.Finding, room *growthRoom) (ended bool) {
	u, rule := &p.Update, overflowRule(p.Request == nil)
	if u.Numbers != 0 {
		ended, finding.IsNone = st.runRule(space, u, st.familyOf(space, u), finding.IsNone), false
		return ended
	}
	if !finding.IsNone {
		u = withoutInitial(u)
	}
	if p.Request != nil && !st.takesRoom(space, u, room) {
		return !finding.IsNone
	}
	outcome := st.update(space, u, nil, rule)
	if outcome.Status == command.Undecided {
		return finding.IsNone
	}
	finding.IsNone = false
	st.recordPending(p, outcome)
	return true
}

// send leaves a trace of a request, since it may run from now on although this shard drops its space. See MissedItsSpace.
func (st *State) send(p *Pending, try uint64, shard uint32) {
	p.Try, p.Shard = try, shard
	st.recordPending(p, command.Outcome{})
}

func (st *State) recordPending(p *Pending, outcome command.Outcome) {
	if p.Request != nil {
		st.kernel.RecordUpdate(p.Request, outcome)
	}
}

// Tries returns what is to be sent to each part for a family's pending updates. The updates are valid until the next command.
func (st *State) Tries(bag store.BagKey) map[uint32]*command.Try {
	tries := map[uint32]*command.Try{}
	for _, p := range st.Pending(bag) {
		if !p.IsSent() {
			continue
		}
		try := tries[p.Shard]
		if try == nil {
			try = &command.Try{Bag: command.Bag{Space: bag.Space(), Signature: bag.Signature()}, Home: st.ShardID, Number: p.Try}
			if tries[p.Shard] = try; p.Update.Numbers != 0 {
				st.describeFamily(try, p)
			}
		}
		trial := command.Trial{Update: p.Update, IsEffect: p.Request == nil}
		if trial.Update.Numbers == 0 { // Any other needs it for the rest of its result.
			trial.Update.Initial = nil
		}
		try.Trials = append(try.Trials, trial)
	}
	return tries
}

// Try runs the updates that a home has sent to this part, once. LastTry returns their outcomes.
func (st *State) Try(c *command.Try, d *command.Decision) command.Outcome {
	if st.Dropped(c.Space) {
		return command.SpaceDropped()
	}
	switch last, _ := st.LastTry(c); {
	case c.Number < last:
		return command.Outcome{Status: command.Missed}
	case c.Number > last:
		for i := range c.Orders {
			st.spans.Obey(&c.Orders[i])
		}
		st.Store.Put(c.Space, TryKey(c), st.Encode(&tryRecord{c.Number, st.runTrials(c, d)}))
	}
	return command.Outcome{Status: command.Done}
}

// TryKey has the home, since a family has several in a space from before cluster version 4.
func TryKey(c *command.Try) string {
	return tryPrefix + string(append(binary.BigEndian.AppendUint32(nil, c.Home), c.Signature...))
}

// LastTry returns the number of the latest Try from c's queue that this shard has run, and its outcomes.
func (st *State) LastTry(c *command.Try) (number uint64, outcomes []command.Outcome) {
	var record tryRecord
	if value, ok := st.Store.Get(c.Space, TryKey(c)); ok {
		base.Decode(bytes.Clone(value), &record)
	}
	return record.Number, record.Outcomes
}

// runTrials refuses growth on a full disk. A finish's update cannot be refused, so it waits, with all that follow it.
func (st *State) runTrials(c *command.Try, d *command.Decision) (outcomes []command.Outcome) {
	size, isHeld := 0, map[string]bool{} // Clients' updates of one pattern keep their order.
	room := &growthRoom{decision: d}
	for i := 0; i < len(c.Trials) && size < triedBytes; i++ {
		trial, grows := &c.Trials[i], false
		if !trial.IsEffect && !st.takesRoom(c.Space, &trial.Update, room) { // Its home will send it again.
			outcomes, isHeld[string(trial.Update.Pattern)] = append(outcomes, command.Outcome{Code: deferredCode}), true
			continue
		}
		if trial.Update.Follows && i > 0 && outcomes[i-1].Status == command.Undecided || !trial.IsEffect && isHeld[string(trial.Update.Pattern)] {
			outcomes = append(outcomes, command.Outcome{})
			continue
		}
		var change *ruleChange
		if trial.Update.Numbers != 0 {
			change = st.planRule(c, &trial.Update)
			grows = d.DiskFull && change.grows()
		} else if d.DiskFull {
			grows, _ = st.UpdateGrows(c.Space, &trial.Update, d)
		}
		var outcome command.Outcome
		switch {
		case grows && trial.IsEffect:
			return outcomes
		case grows:
			outcome = st.DiskFull()
		case trial.Update.Numbers != 0:
			if outcome = st.tryRule(change); outcome.Status == command.Missed {
				return append(outcomes, outcome)
			}
		case trial.IsEffect:
			outcome = st.tryEffect(c.Space, &trial.Update)
		default:
			outcome = st.update(c.Space, &trial.Update, nil, refuseOverflow)
		}
		outcomes, size = append(outcomes, outcome), size+len(outcome.Tuples)
	}
	return outcomes
}

// tryEffect runs a finish's update on a part. A sum that overflows is removed and returned, so that the home parks it, where the next add looks.
func (st *State) tryEffect(space uint64, u *wire.Update) command.Outcome {
	outcome := command.Outcome{Status: st.update(space, u, nil, refuseOverflow).Status}
	if outcome.Status == command.Refused {
		bag, seq, _, _ := st.matchOf(st.Target(space, u.Pattern), nil)
		outcome.Tuples, _ = st.Store.Read(bag, seq, seq+1, nil)
		st.kernel.RemoveReplaced(bag, seq, u.Pattern, nil)
	}
	return outcome
}

// Tried records a part's outcomes at the home. If that shard first needed a part of another bag, the rest is sent again.
// The outcome is as for Resolve.
func (st *State) Tried(c *command.Tried, _ *command.Decision) command.Outcome {
	outcomes, again := c.Outcomes, uint64(0)
	bag, isDeferred := store.NewBagKey(c.Space, wire.Waiting, c.Signature), map[*Pending]bool{}
	st.endPending(bag, func(p *Pending) bool {
		if p.Try != c.Number || p.Shard != c.Shard {
			return false
		}
		if len(outcomes) == 1 && c.Unstored() != nil {
			if again == 0 {
				st.listForTuple(c.Space, c.Unstored(), c.Shard)
				again = st.nextPendingNumber()
			}
			p.Try = again
			return false
		}
		p.Try, p.Shard = 0, 0
		var outcome command.Outcome
		if c.IsForgotten {
			outcome = command.Refuse(errcode.New(errcode.OutcomeUnknown, "the update was under way when its shard lost writes"))
		} else if len(outcomes) > 0 {
			outcome, outcomes = outcomes[0], outcomes[1:]
		}
		if outcome.Status == command.Undecided {
			if outcome.Code == deferredCode {
				isDeferred[p] = true
			}
			return st.isDecided(p)
		}
		if outcome.Tuples = bytes.Clone(outcome.Tuples); p.Request == nil && len(outcome.Tuples) > 0 {
			target := st.Target(c.Space, st.BagOf(c.Space, wire.Waiting, outcome.Tuples).Signature().Pattern())
			st.parkPartOfSum(target, outcome.Tuples)
			st.overflow(target, &p.Update, outcome.Tuples, surviveOverflow)
		}
		st.recordPending(p, outcome)
		return true
	})
	return st.requeueDeferred(bag, isDeferred)
}

// PutOff is for the logs of release 0.5. It sends the updates that wait for room to the end of their queue.
func (st *State) PutOff(c *command.PutOff) {
	bag, isDeferred := store.NewBagKey(c.Space, wire.Waiting, c.Signature), map[*Pending]bool{}
	for _, p := range st.Pending(bag) {
		_, isDeferred[p] = slices.BinarySearch(c.Numbers, p.Number)
	}
	st.requeueDeferred(bag, isDeferred)
}

// requeueDeferred moves updates that wait for room to the end of their queue, as if they had been cancelled and sent again,
// so that later batches get their turn. Their clients' later updates go with them, and so keep their order. See models/deferred.pml.
func (st *State) requeueDeferred(bag store.BagKey, isDeferred map[*Pending]bool) command.Outcome {
	if len(isDeferred) == 0 || st.Version() < wire.Version5 {
		return command.Outcome{Status: command.Done}
	}
	var moved []*Pending
	waits := map[uint64]bool{}
	st.endPending(bag, func(p *Pending) bool {
		if p.Request == nil || p.IsSent() || !isDeferred[p] && !waits[p.Request.Client] {
			return false
		}
		moved, waits[p.Request.Client] = append(moved, p), true
		return true
	})
	for _, p := range moved {
		st.postpone(bag.Space(), *p)
	}
	return command.Outcome{Status: command.Done, Count: uint64(len(moved))}
}
