package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/policy"
	"github.com/shardline/shardline/internal/core/topology"
)

// policyChanged hands each part of a policy to its gate. The caps are left to the replicas.
func (l *leader) policyChanged(before, now *policy.Policy) {
	if !slices.Equal(before.Jobs, now.Jobs) {
		l.match.FollowJobRules(now.Space, now.Jobs)
	}
}

func (l *leader) catalogFollowed(view *topology.View) {
	l.caps.FollowIntents(view)
	l.followQuotas()
	l.serveEarlyCalls()
}

// lacksPolicyFor reports whether a call must pass a gate of a policy that this leader does not know yet.
func (l *leader) lacksPolicyFor(c *call) bool {
	switch c.Kind.Growth() {
	case command.Never:
		return command.StartsJobs(c.Command) && l.lacks(c.Space)
	case command.ByMove:
		target, _ := command.SizeOf(c.Command)
		return l.lacks(target)
	default:
		return l.lacks(command.OwnSpace(c.Space))
	}
}

func (l *leader) lacks(space uint64) bool {
	return l.policies.Lacks(space) || l.policies.IsAhead(space)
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

// allowWithdrawal is for a call that waits before it is served. Only one that may go on to wait for a match needs that.
func (c *call) allowWithdrawal() {
	if c.Kind == command.KindUpdate && !c.holdsRoomOnly || c.Kind == command.KindShip || c.Kind == command.KindTake || c.Kind == command.KindReserveJob {
		c.Ticket.Await(c)
	}
}
