// Package probe finds a match on any of several shards, or proves that there was none. Gateways
// probe for their clients, and the leader of a wide bag's home for its updates.
//
// One pass over the shards cannot prove "none": a match may appear on a shard already
// asked and vanish from one not yet asked. So round one leaves a watch on each shard,
// and any match answers it. Round two starts when all have said Dry, and has each
// leader confirm, through a read barrier, that its watch still waits. Then no shard
// held a match at the instant between the rounds. models/probe.pml checks this.
//
// A watch ends with its leader, and while leaders keep moving, some shard's would end in
// every try. So then round one logs a mark with each watch, which any leader can confirm.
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

// unsettledTime is how long after a stream has started again that probes log marks.
const unsettledTime = 3 * time.Second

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
	// Pace, if set, must call ask once with each index, unless it is stopped. Otherwise all shards are asked at once.
	Pace func(round Round, ask func(index int)) Pacer
	// Done is called once, unless the probe is stopped first, and never before Start returns. The answer is a match,
	// a refusal, None or Missed. It is from the shard at index.
	Done func(index int, a *command.Answer)

	space   uint64
	pacer   Pacer
	calls   []*link.Call
	tokens  []uint64
	pending int
}

// Start begins round one.
func (p *Probe) Start() {
	// A round of updates has many probes, and others wait for it. So those log marks only once they have had to start again.
	unsettled := p.tokens != nil || !p.IsForUpdate && p.Links.RestartedWithin(unsettledTime)
	p.Stop()
	p.tokens, p.pending = make([]uint64, len(p.Shards)), len(p.Shards)
	marked := !p.UntilMatch && len(p.Shards) > 1 && unsettled
	p.askAll(Watching, func(i int) {
		watch := p.Watch(i)
		p.space, watch.Marked = watch.Space, marked && i >= p.Own
		switch {
		case p.IsForUpdate:
			p.call(i, &command.Seek{Watch: *watch}, p.watched)
		case p.IsForJobs:
			p.call(i, &command.WatchJobs{Query: watch.Query}, p.watched)
		default:
			p.call(i, watch, p.watched)
		}
	})
}

// Stop withdraws the probe's calls. It may be repeated.
func (p *Probe) Stop() {
	if p.pacer != nil {
		p.pacer.Stop()
	}
	for _, call := range p.calls {
		p.Links.Withdraw(call, nil)
	}
	p.calls = nil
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
	if !isFirst || p.isStoppedBy(i, a) {
		return
	}
	p.advance()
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
	pending, tokens := len(p.Shards)-p.Own, slices.Clone(p.tokens)
	rechecked := func(i int, a *command.Answer) {
		p.advance()
		switch pending--; {
		case a.Outcome.Status != command.None:
			p.Start()
		case p.isStoppedBy(i, a):
		case pending == 0:
			p.end(i, a)
		}
	}
	p.askAll(Confirming, func(i int) {
		if i >= p.Own {
			p.call(i, &command.Recheck{Space: p.space, Token: tokens[i]}, rechecked)
		}
	})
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

func (p *Probe) call(i int, c command.Command, answered func(int, *command.Answer)) {
	p.calls = append(p.calls, p.Links.Call(p.Shards[i], c, func(a *command.Answer) { answered(i, a) }))
}

func (p *Probe) isStoppedBy(i int, a *command.Answer) bool {
	if p.Heard != nil {
		p.Heard(i, a)
	}
	return p.calls == nil
}

func (p *Probe) end(i int, a *command.Answer) {
	p.Stop()
	p.Done(i, a)
}
