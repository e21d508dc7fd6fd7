// Package surveys finds a shard's stragglers for the gateways' scouts. A survey walks all of the shard's claims, so all gateways
// share one for each pattern, and a rest in proportion to the claims of all the shards that its node leads follows it. Meanwhile they get
// the last one's findings. Surveys therefore take a small share of a node's time, however many claims, shards and gateways there are.
//
// No answer needs a read barrier, since a stale one can only make an attempt miss.
package surveys

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/straggler"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

const (
	// claimCost is the budget that a look at one claim uses up.
	claimCost = 4
	// restPerClaim is about twenty times as long as such a look.
	restPerClaim = 8 * time.Microsecond
	// Findings are dropped this long after their rest has ended.
	linger = 5 * time.Second
)

// Leader is a term's surveys.
type Leader struct {
	*kernel.Term
	needs Needs
	all   map[key]*shared
}

// Needs is what this feature asks of the rest of the leader.
type Needs struct {
	// HasLostWorker reports whether a claim only waits for its lease to end.
	HasLostWorker func(secret uint64) bool
	// MayStartJobOf reports whether the bag may hand out a job.
	MayStartJobOf func(store.BagKey) bool
	// NodeClaims counts the claims of all the shards that this node leads.
	NodeClaims func() int
}

// New begins a term.
func New(term *kernel.Term, needs Needs) Leader {
	return Leader{Term: term, needs: needs, all: map[key]*shared{}}
}

// Handlers serve the commands of this feature.
var Handlers = kernel.Handlers[*Leader]{command.KindFindStragglers: {Serve: kernel.Typed((*Leader).serve)}}

type key struct {
	space   uint64
	pattern string
}

// shared is the surveys of one pattern.
type shared struct {
	// last is the latest that has ended, or nil.
	last *straggler.Survey
	// limits are the latest that a gateway has known, and suspects are those that gateways have named since the last walk began.
	limits   straggler.Limits
	suspects straggler.Suspects
	// waiting are the calls that the present walk will answer.
	waiting   []*kernel.Call
	isWalking bool
	restUntil time.Duration
}

func (l *Leader) serve(c *kernel.Call, asked *command.FindStragglers) {
	s := l.all[key{c.Space, string(c.Pattern)}]
	if s == nil {
		s = &shared{limits: straggler.Unknown, suspects: straggler.Suspects{}}
		l.all[key{c.Space, string(c.Pattern)}] = s
	}
	if asked.Limits != straggler.Unknown {
		s.limits = asked.Limits
	}
	s.suspects.Add(asked.SlowWorkers, asked.SickWorkers)
	switch {
	case !s.isWalking && (l.Now() >= s.restUntil || !s.last.HasLimits() && s.limits != straggler.Unknown): // The first walk only finds the limits.
		l.beginWalk(s, c.Space, tuple.MustParsePattern(slices.Clone(c.Pattern)))
	case s.last != nil:
		c.Reply(l.answerOf(s.last))
		return
	}
	c.Ticket.Await(c)
	s.waiting = append(s.waiting, c)
}

func (l *Leader) beginWalk(s *shared, space uint64, pattern *tuple.Pattern) {
	survey := straggler.NewSurvey(s.limits, s.suspects, l.Machine.JobRecords(space, pattern))
	s.isWalking, s.suspects = true, straggler.Suspects{}
	walk := l.Machine.WalkMatches(space, pattern, func(claim *machine.Claim) {
		if claim.Lease().SecondCopies {
			survey.Visit(l.describe(claim))
		}
	})
	rest := time.Duration(l.needs.NodeClaims()) * restPerClaim
	var step func()
	step = func() {
		budget := kernel.StepBudget / claimCost
		hasEnded := walk.Step(&budget)
		if l.Spend(kernel.StepBudget - budget*claimCost); hasEnded {
			survey.End()
			s.last, s.isWalking, s.restUntil = survey, false, l.Now()+rest
		} else {
			l.QueueSearch(step)
		}
		if s.last != nil { // A gateway does not wait for a long walk.
			l.answerWaiting(s)
		}
	}
	l.QueueSearch(step)
}

func (l *Leader) describe(holder *machine.Claim) straggler.Job {
	job := l.Machine.DescribeRun(holder, l.Links.Clock.Now())
	job.HasLostWorker = job.HasLostWorker || l.needs.HasLostWorker(holder.Secret())
	return job
}

func (l *Leader) answerWaiting(s *shared) {
	for _, c := range s.waiting {
		if !c.EndsIfWithdrawn() {
			c.Reply(l.answerOf(s.last))
		}
	}
	s.waiting = nil
}

func (l *Leader) answerOf(survey *straggler.Survey) *command.Answer {
	found := survey.Findings(func(holder uint64) (straggler.Job, bool) {
		if claim := l.Machine.Claim(holder); claim != nil && l.needs.MayStartJobOf(claim.Bag()) {
			return l.describe(claim), true
		}
		return straggler.Job{}, false
	})
	return &command.Answer{Outcome: command.Outcome{Status: command.Done}, Body: found.Encode()}
}

// Tick forgets the patterns that no gateway asks about any more.
func (l *Leader) Tick() {
	maps.DeleteFunc(l.all, func(_ key, s *shared) bool { return !s.isWalking && l.Now() > s.restUntil+linger })
}
