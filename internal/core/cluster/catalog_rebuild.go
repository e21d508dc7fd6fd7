package cluster

import (
	"slices"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A recovery gives each node the first version of a later generation of the catalog (catalog/rebuild.go). The node then
// deletes its replica of the old group, and the founders start the new one.
//
// Release 0.3 began generations within a branch, and spread them as news. A folder that was away then still learns of one that way.

// catalogIsLost reports whether the members that answered could not give the catalog a leader, even if they were vouched for.
func catalogIsLost(state *catalog.State, members []surveyed) bool {
	sound, voters := 0, 0
	for _, m := range members {
		if m.condition == nil {
			continue
		}
		if slices.ContainsFunc(m.LedGroups, func(g ledGroup) bool { return g.Group == state.OwnGroup() }) {
			return false
		}
		if m.CatalogVoters > 0 {
			sound, voters = sound+1, max(voters, m.CatalogVoters)
		}
	}
	return sound <= voters/2
}

// catalogVoters returns condition.CatalogVoters.
func (c *Cluster) catalogVoters() int {
	status, _ := c.host.Status(c.state.OwnGroup())
	self, ok := status.On(c.me.ID)
	if !ok || self.Learner || status.Unvouched && c.host.KnownOlder() > 0 || slices.Contains(c.host.Damaged(), c.state.OwnGroup()) {
		return 0
	}
	return countVoters(status.Members)
}

func countVoters(members []consensus.Member) (voters int) {
	for _, member := range members {
		if !member.Learner {
			voters++
		}
	}
	return voters
}

// followRebuild deletes a replica of an earlier generation's catalog, and makes a founder's new one. That
// waits until the node's copy is on disk, since the new group has no other record of its first version.
func (c *Cluster) followRebuild() {
	base := catalog.Base(c.state.Version)
	if base == 0 {
		return
	}
	c.host.Prune(c.state.OwnGroup(), consensus.Membership{Index: base, Members: []consensus.Member{{ID: base + 1}}})
	if c.copy.saved > base {
		c.foundGroup(c.state.OwnGroup(), base)
	}
}

// leftOutOfRebuild reports whether state was rebuilt from a copy that is older than this node's joining.
// The node may hold most replicas of some shard, so it must not start afresh as a forgotten one does.
func (c *Cluster) leftOutOfRebuild(state *catalog.State) bool {
	id := uint64(c.me.ID)
	listed := c.state.Member(id)
	return catalog.Base(state.Version) > c.state.Version && state.Member(id) == nil && state.FormerMember(id) == nil &&
		listed != nil && listed.State < catalog.Removed
}

// askToStay has the rebuilt catalog take this node in under its own ID. It is repeated with each piece of news.
func (c *Cluster) askToStay(state *catalog.State) {
	member := c.me.Member()
	join := &ask{ID: c.boot, Version: state.Version, Change: &catalog.Change{Kind: catalog.Join, Member: &member}}
	for _, id := range state.Groups[state.OwnGroup()].Holders() {
		c.gate.SendAt(state.Member(id).Addr, NodeID(id), env.Fast, wire.Append(c.gate.Seal(envelope.Ask, NodeID(id), join.Msgsize()), join))
	}
}

// missedRebuild reports whether a peer's version is of a later generation, and then asks for it. This
// node may be in touch with a leader of the old catalog, or be that leader.
func (c *Cluster) missedRebuild(from NodeID, version uint64) bool {
	missed := catalog.Base(version) > c.state.Version
	if missed {
		c.post(from, envelope.Pull, &pull{c.state.Version})
	}
	return missed
}
