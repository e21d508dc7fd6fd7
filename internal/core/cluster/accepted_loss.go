package cluster

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// An accepted loss takes a group back in time, but other nodes remember the time that was lost. So the
// group must not use again the numbers by which they tell later from earlier.
//
// A shard skips terms, which its next leader takes as the sign to skip the rest (machine/losses.go). The catalog cannot go on at all, since its versions, space IDs and epochs all repeat.
// Its group elects one more leader, which brings out what the best remaining log has. That leader serves nobody. It
// gathers the newest copy, and logs the first version of a new generation (catalog_rebuild.go), so all agree on one.
// Its term tells it to, because a term outlives restarts and reaches every later leader.

const (
	// lossTerm is half of a generation's terms. Only an accepted loss takes the catalog's group there.
	lossTerm   = 1 << 31
	renewalGap = 200 * time.Millisecond
)

// termAfterLoss returns the term in which a replica goes on. Nodes that kept running believe in the leader of the
// latest term that they have heard of.
func (c *Cluster) termAfterLoss(group uint32, term uint64) uint64 {
	if group == c.state.OwnGroup() {
		return catalog.Base(term) + lossTerm
	}
	return consensus.TermAfterLoss(term, c.env.Wall())
}

func followsLoss(catalogTerm uint64) bool { return catalogTerm-catalog.Base(catalogTerm) >= lossTerm }

// acceptLoss gives up what only the members that have not answered have.
func (c *Cluster) acceptLoss(conditions map[NodeID]*condition) error {
	if err := c.refuseOlderPrograms(conditions); err != nil {
		return err
	}
	doubts := c.host.Unvouched()+c.host.KnownOlder() > 0
	if err := c.takeOperatorsWord(admin.Consent{AcceptLoss: true}); err != nil {
		return err
	}
	if doubts && c.version() < wire.Version3 {
		// The shards' logs now go to that version. If the catalog has no leader, its next generation does this.
		c.startAsk(&catalog.Change{Kind: catalog.Raise, ClusterVersion: wire.Version3}, func(catalog.Space, error) {})
	}
	// A disk from before this generation has no replica to vouch for, so the old group can elect nobody.
	voters := c.state.Groups[c.state.OwnGroup()].Voters
	founders := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return conditions[NodeID(id)] == nil })
	status, keeps := c.host.Status(c.state.OwnGroup())
	keeps = keeps && catalog.Base(status.Index) == catalog.Base(c.state.Version)
	if keeps || !slices.Contains(founders, uint64(c.me.ID)) || len(founders) <= len(voters)/2 || !catalogIsLost(c.state, c.listSurveyed(conditions)) {
		return nil
	}
	if err := c.refuseOlderCopy(conditions); err != nil {
		return err
	}
	c.beginGeneration(c.nextGeneration(founders, conditions))
	return nil
}

// renewal is the one duty of the catalog's leader after an accepted loss.
type renewal struct {
	next time.Duration
	// busy is set during a survey, and for good once the entry has been proposed.
	busy, warned bool
}

func (c *Cluster) tickRenewal() {
	k := c.catalogReplica
	if k == nil || k.renewal == nil || k.renewal.busy || c.awake < k.renewal.next {
		return
	}
	n, asked := k.renewal, c.state
	n.busy = true
	c.survey(func(conditions map[NodeID]*condition) {
		// A copy that came meanwhile may list members that were not asked.
		n.busy = k == c.catalogReplica && k.renewal == n && c.state == asked && k.proposeSuccessor(conditions)
		n.next = c.awake + renewalGap
	})
}

// proposeSuccessor reports false if it must be called again. The voters that have answered found the new group.
func (k *catalogReplica) proposeSuccessor(conditions map[NodeID]*condition) bool {
	c := k.c
	if err := c.refuseOlderPrograms(conditions); err != nil {
		if !k.renewal.warned {
			k.renewal.warned = true
			c.log.Warn("the catalog cannot go on after an accepted loss", "cause", err)
		}
		return false
	}
	status, _ := c.host.Status(c.state.OwnGroup())
	var founders []uint64
	for _, member := range c.state.Members {
		if replica, ok := status.On(NodeID(member.ID)); ok && !replica.Learner && conditions[NodeID(member.ID)] != nil {
			founders = append(founders, member.ID)
		}
	}
	tooFew := len(founders) <= min(countVoters(status.Members), c.state.Replicas)/2
	if tooFew || c.refuseOlderCopy(conditions) != nil || catalog.Base(c.state.Version) != catalog.Base(status.Term) {
		return false
	}
	return k.group.Propose(wire.Append(nil, &catalog.Entry{Successor: c.nextGeneration(founders, conditions)}))
}

// succeed applies an entry that ends the log. Only the first counts, if a later leader has logged another.
func (k *catalogReplica) succeed(index uint64, first *catalog.State) {
	if k.state != nil && catalog.Base(k.state.Version) != catalog.Base(index) {
		return
	}
	k.state, k.unsaved = first, true
	k.c.beginGeneration(first)
}
