package cluster

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// Whoever restarts or replaces nodes one at a time waits for each to be ready, and then stops the next.
// So a node is ready only once it has made up for its absence:
//
//   - With its old folder, once all its replicas vote again and have what they missed.
//   - With an empty one, once every group has all its voters on sound nodes. It may stand in for a node at
//     another address, whose replicas need not even come to it, so it asks the catalog's leader.
//
// From then on only the shards' leaders count, or one dead node would take all the others out of service.

// electionGrace keeps an ordinary election from making a ready node unready.
const electionGrace = 2 * time.Second

var (
	errAwaitingCopies = errcode.New(errcode.Unavailable, "some shard is still being copied after a recovery; see `shardline status`")
	errLeaderless     = errcode.New(errcode.Unavailable, "some shard has no leader that this node knows of")
	errNoLeaders      = errcode.New(errcode.Unavailable, "no shard has a leader that this node knows of")
	errCatchingUp     = errcode.New(errcode.Unavailable, "some of this node's replicas are still being copied or vouched for")
	errNewcomer       = errcode.New(errcode.Unavailable, "this node is new, and some shard still lacks one of its replicas; see `shardline status`")
)

type readiness struct {
	// hasReplicas is set once all this node's replicas have voted since it started, and sawWhole once a
	// newcomer has learnt that no group is short of one.
	hasReplicas, sawWhole bool
	// graceUntil is when the node stops being ready, unless every shard has a leader again.
	graceUntil time.Duration
}

// Unready says why the next node may not be stopped yet, or why this one cannot serve every shard.
func (c *Cluster) Unready() error {
	switch err := c.Unable(); {
	case err != nil:
		return err
	case c.state.AwaitingCopies() > 0:
		return errAwaitingCopies
	case c.awake >= c.readiness.graceUntil:
		return errLeaderless
	case !c.readiness.hasReplicas:
		return errCatchingUp
	case c.isNewcomer():
		return errNewcomer
	}
	return nil
}

// Unable says why this node can serve no shard at all.
func (c *Cluster) Unable() error {
	switch {
	case c.state == nil:
		return errNotJoined
	case c.halted() != nil:
		return c.halted()
	case c.View().Restoring != nil:
		return c.View().Restoring
	case c.leaderless() >= int(c.state.Shards) && c.awake >= c.readiness.graceUntil:
		return errNoLeaders
	}
	return nil
}

func (c *Cluster) isNewcomer() bool { return c.me.Newcomer && !c.readiness.sawWhole }

func (c *Cluster) tickReadiness() {
	if !c.Ready() {
		return
	}
	r := &c.readiness
	r.graceUntil = c.awake + electionGrace
	r.hasReplicas = r.hasReplicas || c.host.Unvouched() == 0 && len(c.host.Damaged()) == 0 && !c.isBehind() && !c.lacksReplica()
}

// isBehind leaves the catalog out, since the shards serve without it.
func (c *Cluster) isBehind() bool {
	return slices.ContainsFunc(c.host.Groups(), func(group uint32) bool { return group != c.state.OwnGroup() && c.host.Behind(group) })
}

// lacksReplica reports whether a group counts on a replica that this node has lost, or has yet to take over from its former self.
func (c *Cluster) lacksReplica() bool {
	self := uint64(c.me.ID)
	replaced := func(id uint64) bool { return c.state.Member(id).State == catalog.Replaced }
	for number := range c.state.Groups {
		group := &c.state.Groups[number]
		if !slices.Contains(group.Voters, self) {
			continue
		}
		if !group.SettledOn(self) && slices.ContainsFunc(group.Leaving, replaced) {
			return true
		}
		if _, has := c.host.Status(uint32(number)); !has && group.SettledOn(self) {
			return true
		}
	}
	return false
}

// isWholeSince reports whether every group's voters have said since then that they are sound.
func (o *catalogLeadership) isWholeSince(since time.Duration) bool {
	return isWhole(o.c.state, func(id NodeID) bool { return o.isUp(id) && o.members[id].heard >= since && o.members[id].sound })
}

// isWhole reports whether the voters that every group's last move ended with are sound.
func isWhole(state *catalog.State, sound func(NodeID) bool) bool {
	return !slices.ContainsFunc(state.Members, func(member catalog.Member) bool {
		return !sound(NodeID(member.ID)) && slices.ContainsFunc(state.Groups, func(group catalog.Group) bool { return group.SettledOn(member.ID) })
	})
}
