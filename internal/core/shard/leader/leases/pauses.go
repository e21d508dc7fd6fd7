package leases

import (
	"container/heap"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// A worker is not charged for the time that its finish waits at the leader, so its leases pause meanwhile.

// pauseRound goes through the claims of the finishes that waited at one check. While a shard is
// down those may be a million, so a round goes on in steps, and the next begins only after it.
type pauseRound struct {
	startedAt time.Duration
	// overran says that the round was still under way at a later check.
	overran bool
	// spans are paused next, and then those of the finishes.
	spans    []pausedSpan
	finishes []*kernel.Finish
}

func (r *pauseRound) isUnderWay() bool { return len(r.spans)+len(r.finishes) > 0 }

// pausedSpan is some claims, either listed or made by one request.
type pausedSpan struct {
	listed []uint64
	made   secrets
	// While finish waits, its gateway counts as connected to the claims' worker. It may be nil.
	finish *kernel.Finish
}

func (s *pausedSpan) next() (secret uint64, ok bool) {
	switch {
	case len(s.listed) > 0:
		secret, s.listed = s.listed[0], s.listed[1:]
	case s.made.count > 0:
		secret, s.made = s.made.first, secrets{s.made.first + 1, s.made.count - 1}
	default:
		return 0, false
	}
	return secret, true
}

// PauseForSearch keeps a Settle's claims from running out while the leader searches for that Settle.
func (l *Leader) PauseForSearch(c *kernel.Call) {
	l.pauseLeases(c.Command.(*command.Settle).Claims...)
	l.searching = append(l.searching, c)
}

// pauseLeases has the claims' leases and maximum ages start again at the next check.
func (l *Leader) pauseLeases(secrets ...uint64) {
	for _, secret := range secrets {
		switch t := l.timerOf(secret); {
		case t == nil:
		case t.noted == (command.Usage{}) && !t.expiring:
			t.running, t.due = false, l.nextCheck
			heap.Fix(&l.queue, t.place)
		default: // rounds must not keep putting off the look that takes its logged usage back
			t.running = false
			l.lookAgainBy(t, l.nextCheck)
		}
	}
}

// advanceHorizon is the part of a check that decides which claims may end. A round that outlasts
// its check vouches for the claims of waiting finishes only up to its own start.
func (l *Leader) advanceHorizon() {
	switch round := &l.round; {
	case round.isUnderWay():
		round.overran = true
	case round.overran:
		l.horizon, round.overran = round.startedAt, false
	default:
		l.horizon = l.lastCheck
	}
}

// pauseLeasesOfFinishes charges no worker for the time that its finish waits here: neither on
// the job that it has done, nor on the next one, which it has not seen yet.
func (l *Leader) pauseLeasesOfFinishes(budget *int) {
	round := &l.round
	if round.isUnderWay() {
		return
	}
	*round = pauseRound{startedAt: l.lastCheck}
	l.searching = slices.DeleteFunc(l.searching, func(c *kernel.Call) bool { return !l.needs.IsSearching(c) })
	for _, c := range l.searching {
		round.spans = append(round.spans, pausedSpan{listed: c.Command.(*command.Settle).Claims})
	}
	round.finishes = l.needs.WaitingFinishes()
	l.continuePauses(budget)
}

func (l *Leader) continuePauses(budget *int) {
	for round := &l.round; *budget > 0 && round.isUnderWay(); *budget -= timerCost {
		if len(round.spans) == 0 {
			finish := round.finishes[0]
			round.finishes = kernel.DropFirst(round.finishes)
			switch asked := finish.Call.Command.(type) {
			case *command.Standby:
				round.spans = append(round.spans, pausedSpan{listed: asked.Claims, finish: finish})
			case *command.Settle:
				*budget -= len(finish.Answer.Others)
				l.holdNextJobs(finish)
			}
			continue
		}
		span := &round.spans[0]
		secret, ok := span.next()
		if !ok {
			round.spans = kernel.DropFirst(round.spans)
			continue
		}
		if f := span.finish; f != nil && f.IsWaiting() && !f.Call.Withdrawn {
			l.noteConnected(secret, f.Call.Ticket.Caller())
		}
		l.pauseLeases(secret)
	}
}

// holdNextJobs stands in for the gateway, which learns of the next jobs only with the finish's answer.
func (l *Leader) holdNextJobs(finish *kernel.Finish) {
	for i := range 1 + len(finish.Answer.Others) {
		if next := finish.Answer.OutcomeOf(i); next.Count > 0 && !finish.Call.Withdrawn {
			l.round.spans = append(l.round.spans, pausedSpan{made: secrets{next.Secret, next.Count}, finish: finish})
		}
	}
}
