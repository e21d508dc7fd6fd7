package cluster

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/cluster/placement"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A catalog that has lost its majority cannot mend itself: no node can tell a lost disk from one that is out
// of reach, or know that its copy has every change. So an operator decides. The node that gets the command
// takes the newest copy, makes it the first version of a later generation (catalog/rebuild.go), and spreads it
// as news. Each node that hears of it deletes its replica of the old group, and the founders start the new one.
// The shards' groups take no part.

// rebuildCatalog calls done once the new catalog has a leader.
func (c *Cluster) rebuildCatalog(body []byte, done func(error)) {
	consent, err := parseConsent(admin.RebuildCatalog, body)
	if err != nil {
		done(err)
		return
	}
	c.survey(func(conditions map[NodeID]*condition) {
		founders, err := c.planRebuild(conditions, consent)
		if err != nil {
			done(err)
			return
		}
		c.beginGeneration(c.nextGeneration(founders, conditions))
		c.Sync(func(err error) {
			if err != nil {
				err = errcode.New(errcode.OutcomeUnknown, "the new catalog has no leader yet; see `shardline status`")
			}
			done(err)
		})
	})
}

// nextGeneration returns the first version that would follow from this node's copy. The founders have all answered the survey.
func (c *Cluster) nextGeneration(founders []uint64, conditions map[NodeID]*condition) *catalog.State {
	c.log.Warn("an operator has the catalog rebuilt from this node's copy", "version", c.state.Version)
	var boots []uint64
	for _, id := range founders {
		boots = append(boots, conditions[NodeID(id)].Boot)
	}
	generation := c.state.NextGeneration(uint64(c.me.ID), c.env.Wall(), c.env.Random())
	next := c.state.Rebuilt(generation, founders, boots, wire.Version3)
	if amend := c.config.AmendSetting; amend != nil && c.version() < wire.Version3 {
		next.Settings = nil
		for _, setting := range c.View().Settings() {
			next.Settings = append(next.Settings, catalog.Setting(amend(setting)))
		}
	}
	return next
}

func (c *Cluster) beginGeneration(first *catalog.State) {
	c.advance(first, nil)
	for _, member := range c.state.Members {
		c.offerNews(NodeID(member.ID), 0)
	}
}

func (c *Cluster) listSurveyed(conditions map[NodeID]*condition) (members []surveyed) {
	for _, member := range c.state.Members {
		members = append(members, surveyed{member, conditions[NodeID(member.ID)]})
	}
	return members
}

// refuseOlderPrograms returns an error if a member that has answered could not follow a new generation.
func (c *Cluster) refuseOlderPrograms(conditions map[NodeID]*condition) error {
	for _, m := range c.listSurveyed(conditions) {
		if m.condition != nil && m.Supports < wire.Version3 {
			return errcode.New(errcode.Version, "%s runs an older program; upgrade it first", m.Addr)
		}
	}
	return nil
}

// refuseOlderCopy returns an error unless this node's copy is the newest of those that have answered.
func (c *Cluster) refuseOlderCopy(conditions map[NodeID]*condition) error {
	for _, m := range c.listSurveyed(conditions) {
		if m.condition != nil && m.Version > c.state.Version {
			return errcode.New(errcode.Overloaded, "this node has yet to get the newer copy of the catalog that %s has; try again", m.Addr)
		}
	}
	return nil
}

// planRebuild returns the new group's founders, or why there must be no rebuild.
func (c *Cluster) planRebuild(conditions map[NodeID]*condition, consent admin.Consent) ([]uint64, error) {
	if err := cmp.Or(c.refuseOlderPrograms(conditions), c.refuseOlderCopy(conditions)); err != nil {
		return nil, err
	}
	members := c.listSurveyed(conditions)
	var able []catalog.Member
	for _, m := range members {
		if m.condition != nil && m.Stores() && m.Older == 0 {
			able = append(able, m.Member)
		}
	}
	switch {
	case !catalogIsLost(c.state, members):
		return nil, errcode.New(errcode.Invalid, "the catalog has a leader, or a majority of its replicas is there, so it needs no rebuilding; see `shardline status`")
	case len(able) == 0:
		return nil, errcode.New(errcode.Invalid, "no sound node that may hold replicas answers")
	case !consent.AcceptLoss:
		slices.SortFunc(members, func(a, b surveyed) int { return compareAddrs(a.Addr, b.Addr) })
		silent := name(members, func(m surveyed) bool { return m.condition == nil })
		return nil, errcode.New(errcode.Invalid, "this would start the catalog again from the newest copy on the nodes that answer. "+
			"Changes that only the others know would be lost: a new space would vanish with its tuples, a revoked token would work again, "+
			"and nodes that run an older program would need upgrading. Not answering: [%s]. Start those that still have their disks, and then repeat this with --accept-loss", silent)
	}
	return placement.Initial(able, 1, min(len(able), c.state.Replicas))[0], nil
}

// catalogIsLost reports whether the members that answered could not give the catalog a leader, even if they were vouched for.
func catalogIsLost(state *catalog.State, members []surveyed) bool {
	sound, voters := 0, 0
	for _, m := range members {
		if m.condition == nil {
			continue
		}
		// An older program does not tell of its replica.
		if m.Supports < wire.Version3 || slices.ContainsFunc(m.LedGroups, func(g ledGroup) bool { return g.Group == state.OwnGroup() }) {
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
