package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/policy"
	"github.com/shardline/shardline/internal/core/topology"
)

// A space's policy acts at three gates, and nowhere else:
//
//  1. May this write grow the shard? See growth_gate.go.
//  2. May this bag hand out a job? See job_gate.go.
//  3. Tuples came or left. That is on every replica, in the machine's inserted and removing.
//
// The row of each command in command/kinds.go says whether it must pass the first two.

// policyChanged hands each part of a policy to its gate. The caps are left to the replicas.
func (l *leader) policyChanged(before, now *policy.Policy) {
	if !slices.Equal(before.Jobs, now.Jobs) || !slices.Equal(before.Rates, now.Rates) {
		l.rates.Follow(now.Space, now.Rates)
		l.match.FollowJobRules(now.Space, now.Jobs)
	}
	if before.Quota != now.Quota { // This comes last, since a quota that ends lets writes go on, whose jobs may be claimed.
		l.quotas.Follow(now.Space, now.Quota)
	}
}

func (l *leader) catalogFollowed(view *topology.View) {
	l.caps.FollowIntents(view)
	l.quotas.NoteCatalog(view.Version)
	l.serveEarlyCalls()
}

// comesEarly reports whether a call must pass a gate for which this leader does not know enough yet.
func (l *leader) comesEarly(c *call) bool {
	switch c.Kind.Growth() {
	case command.Never:
		return command.StartsJobs(c.Command) && (l.policies.Lacks(c.Space) || l.quotas.Of(c.Space).IsUnsized())
	case command.ByMove:
		target, _ := command.SizeOf(c.Command)
		return l.policies.Lacks(target)
	default:
		return l.policies.Lacks(command.OwnSpace(c.Space))
	}
}

// serveLater keeps a call until this leader has heard more.
func (l *leader) serveLater(c *call) {
	c.allowWithdrawal()
	l.early = append(l.early, c)
}

func (l *leader) serveEarlyCalls() {
	early := l.early
	l.early = nil
	for _, c := range early {
		if !c.EndsIfWithdrawn() {
			l.serveCall(c)
		}
	}
}

func (l *leader) tickPolicies() {
	l.policies.Follow()
	l.early = slices.DeleteFunc(l.early, (*call).EndsIfWithdrawn)
}

// allowWithdrawal is for a call that waits at a gate.
func (c *call) allowWithdrawal() {
	if handlers[c.Kind].traits.Has(kernel.MayAwaitMatch) {
		c.Ticket.Await(c)
	}
}
