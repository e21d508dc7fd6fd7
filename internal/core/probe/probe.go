// Package probe finds a match on any of several shards, or proves that there was none. Gateways
// probe for their clients, and the leader of a wide bag's home for its updates.
//
// One pass over the shards cannot prove "none": a match may appear on a shard already
// asked and vanish from one not yet asked. So round one leaves a watch on each shard,
// and any match answers it. Round two starts when all have said Dry, and has each
// leader confirm, through a read barrier, that its watch still waits. Then no shard
// held a match at the instant between the rounds. models/probe.pml checks this.
//
// A watch ends with its leader, and is made anew. The new one stands in for the old if its leader knows that no entry between
// them has stored a match. Otherwise all must be confirmed again, for a later instant.
// While leaders keep moving, that might happen in every try.
// So then round one logs a mark with each watch, which any leader can confirm.
//
// The shards of a wide bag are the right ones only if none has joined its span from when they
// were chosen until its home's last answer. That is for the owner to check. models/wide_span.pml checks that.
package probe

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// unsettledTime is how long after one probe has needed marks that others log them from the start.
const unsettledTime = time.Second

// Unrest is what an owner's probes have learnt of moving leaders. Marks cost an entry on every shard, just when
// nodes have least to spare, so a new leader alone is no reason for them.
type Unrest struct{ until time.Duration }

// Round is one of a probe's two passes.
type Round uint8

// Round one leaves the watches, and round two confirms them.
const (
	Watching Round = iota
	Confirming
)

// Pacer asks the shards of one round a few at a time.
type Pacer interface {
	// Advance follows each shard's answer.
	Advance()
	Stop()
}

// Probe is one search. Its owner sets the exported fields and calls Start, on the loop of Links.
type Probe struct {
	Links *link.Links
	// Unrest may be nil.
	Unrest *Unrest
	// Shards is not empty. A shard may occur several times, with different watches.
	Shards []uint32
	// Watch returns a new command for the shard at an index. All are in one space, and the probe sets Marked.
	Watch func(index int) *command.Watch
	// UntilMatch makes the probe round one alone, which never ends with None.
	UntilMatch bool
	// IsForUpdate sends each watch as a command.Seek.
	IsForUpdate bool
	// IsForJobs sends each as a command.WatchJobs.
	IsForJobs bool
	// Own is how many of Shards, from the first on, the owner leads itself. Round two does not ask those, but begins
	// with ConfirmOwn, if that is set. Unless it reports true for their tokens, the probe ends with Missed.
	Own        int
	ConfirmOwn func(tokens []uint64) bool
	// Heard, if set, sees each answer that has no match. It may stop the probe.
	Heard func(index int, a *command.Answer)
	// Pace, if set, must call ask once with each index of Shards, unless it is stopped. Otherwise all shards are asked at once.
	Pace func(round Round, ask func(index int)) Pacer
	// WithdrawWatches, if set, is given the watches, of which some may be nil, when the probe stops. It must redirect or withdraw them.
	WithdrawWatches func([]*link.Call)
	// Done is called once, unless the probe is stopped first, and never before Start returns. The answer is a match,
	// a refusal, None or Missed. It is from the shard at index.
	Done func(index int, a *command.Answer)

	space  uint64
	pacer  Pacer
	tokens []uint64
	// watches has each shard's latest, and is nil once the probe is stopped.
	watches, rechecks []*link.Call
	chains            []chain
	// pending counts the answers that the next round two waits for.
	pending int
	// hasFailed is set once a round two has, since the last Start.
	hasFailed bool
}

// chain is the watches that one call has had at a shard's leaders.
type chain struct {
	// nextEntry came with the latest.
	nextEntry uint64
	// isBroken says that since round two began, one has not stood in for the one before.
	isBroken bool
	// onNext, if set, waits for the next.
	onNext func()
}

// Start begins round one.
func (p *Probe) Start() {
	unsettled := p.hasFailed
	if u, now := p.Unrest, p.Links.Now(); u != nil {
		if p.hasFailed {
			u.until = now + unsettledTime
		}
		unsettled = now < u.until
	}
	marked := !p.UntilMatch && len(p.Shards) > 1 && unsettled
	p.Stop()
	p.tokens, p.watches = make([]uint64, len(p.Shards)), make([]*link.Call, len(p.Shards))
	p.chains = make([]chain, len(p.Shards))
	p.pending, p.hasFailed = len(p.Shards), false
	p.askAll(Watching, func(i int) { p.watch(i, marked && i >= p.Own) })
}

func (p *Probe) watch(i int, marked bool) {
	watch := p.Watch(i)
	p.space, watch.Marked = watch.Space, marked
	switch {
	case p.IsForUpdate:
		p.watches[i] = p.call(i, &command.Seek{Watch: *watch}, p.watched)
	case p.IsForJobs:
		p.watches[i] = p.call(i, &command.WatchJobs{Query: watch.Query}, p.watched)
	default:
		p.watches[i] = p.call(i, watch, p.watched)
	}
}

// Stop withdraws the probe's calls. It may be repeated.
func (p *Probe) Stop() {
	if p.pacer != nil {
		p.pacer.Stop()
	}
	if p.WithdrawWatches != nil && p.watches != nil {
		p.WithdrawWatches(p.watches)
		p.watches = nil
	}
	for _, calls := range [...][]*link.Call{p.watches, p.rechecks} {
		for _, call := range calls {
			if call != nil {
				p.Links.Withdraw(call, nil)
			}
		}
	}
	p.watches, p.rechecks = nil, nil
}

// IsDry reports whether every shard has said in round one that it has no match.
func (p *Probe) IsDry() bool { return p.tokens != nil && p.pending == 0 }

// IsDryAt reports whether the shard at an index has.
func (p *Probe) IsDryAt(index int) bool { return p.tokens[index] != 0 }

func (p *Probe) watched(i int, a *command.Answer) {
	if a.Outcome.Status != command.Dry {
		p.end(i, a)
		return
	}
	// A watch says Dry again to each new leader. Round two carries the tokens that
	// it started with, so a later one cannot confirm it.
	isFirst := p.tokens[i] == 0
	p.tokens[i] = a.Token
	before := p.chains[i]
	p.chains[i] = chain{nextEntry: a.NextEntry, isBroken: before.isBroken || a.DryFrom == 0 || a.DryFrom > before.nextEntry}
	if before.onNext != nil {
		before.onNext()
		return
	}
	if !isFirst || p.isStoppedBy(i, a) {
		return
	}
	p.advance()
	p.countDown(i)
}

// countDown takes an answer from the shard at an index, and begins round two after the last.
func (p *Probe) countDown(i int) {
	switch p.pending--; {
	case p.pending > 0 || p.UntilMatch:
	case p.ConfirmOwn != nil && !p.ConfirmOwn(p.tokens[:p.Own]):
		p.end(i, &command.Answer{Outcome: command.Outcome{Status: command.Missed}})
	case len(p.Shards) == max(1, p.Own):
		p.end(i, &command.Answer{Outcome: command.Outcome{Status: command.None}})
	default:
		p.confirm()
	}
}

func (p *Probe) confirm() {
	pending, tokens, isRepeat := len(p.Shards)-p.Own, slices.Clone(p.tokens), p.hasFailed
	hasMissed := false
	rechecked := func(i int, a *command.Answer) {
		p.advance()
		switch {
		case a.Outcome.Status != command.None && isRepeat:
			p.Start()
			return
		case a.Outcome.Status != command.None:
			if !hasMissed {
				hasMissed, p.hasFailed, p.pending = true, true, 1 // The end of this round counts as one answer.
			}
			if p.tokens[i] == tokens[i] { // Otherwise its new leader has said Dry already.
				p.watchAgain(i)
			}
		case p.isStoppedBy(i, a):
			return
		}
		switch pending--; {
		case pending > 0:
		case hasMissed:
			p.countDown(i)
		default:
			p.end(i, a)
		}
	}
	for i := range p.chains {
		p.chains[i].isBroken = false
	}
	p.askAll(Confirming, func(i int) {
		if i >= p.Own {
			p.recheck(i, tokens, rechecked)
		}
	})
}

// recheck asks about the watch with a shard's token, and then about any that stands in for it.
func (p *Probe) recheck(i int, tokens []uint64, rechecked func(int, *command.Answer)) {
	missed := func() {
		if p.chains[i].isBroken {
			rechecked(i, &command.Answer{Outcome: command.Outcome{Status: command.Missed}})
		} else {
			tokens[i] = p.tokens[i]
			p.recheck(i, tokens, rechecked)
		}
	}
	p.rechecks = append(p.rechecks, p.call(i, &command.Recheck{Space: p.space, Token: tokens[i]}, func(i int, a *command.Answer) {
		switch {
		case a.Outcome.Status != command.Missed:
			rechecked(i, a)
		case p.tokens[i] != tokens[i]:
			missed()
		case p.chains[i].nextEntry != 0 && p.watches[i].IsUnheard():
			p.chains[i].onNext = missed
		default:
			rechecked(i, a)
		}
	}))
}

func (p *Probe) watchAgain(i int) {
	p.Links.Withdraw(p.watches[i], nil)
	p.tokens[i] = 0
	p.pending++
	p.watch(i, true)
}

func (p *Probe) askAll(round Round, ask func(index int)) {
	if p.Pace != nil {
		p.pacer = p.Pace(round, ask)
		return
	}
	for i := range p.Shards {
		ask(i)
	}
}

func (p *Probe) advance() {
	if p.pacer != nil {
		p.pacer.Advance()
	}
}

func (p *Probe) call(i int, c command.Command, answered func(int, *command.Answer)) *link.Call {
	return p.Links.Call(p.Shards[i], c, func(a *command.Answer) { answered(i, a) })
}

func (p *Probe) isStoppedBy(i int, a *command.Answer) bool {
	if p.Heard != nil {
		p.Heard(i, a)
	}
	return p.watches == nil
}

func (p *Probe) end(i int, a *command.Answer) {
	p.Stop()
	p.Done(i, a)
}
