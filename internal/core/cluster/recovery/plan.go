package recovery

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/cluster/placement"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Orders returns one for each of the Nodes, which must all be paused. amend is as cluster.Config.AmendSetting.
func (s *Survey) Orders(now time.Time, random func() uint64, amend func(admin.Setting) admin.Setting) []EntryOrder {
	var founders []folder.Founder
	for _, r := range s.Nodes {
		founders = append(founders, folder.Founder{Node: r.Member.ID, Nonce: r.Pause.Nonce})
	}
	first := s.nextGeneration(now, random())
	if amend != nil && s.Catalog.ClusterVersion < wire.Version3 {
		first.Settings = nil
		for _, setting := range s.Catalog.Settings {
			first.Settings = append(first.Settings, catalog.Setting(amend(admin.Setting(setting))))
		}
	}
	s.refoundShards(first, now)
	first.Bags = s.latestBags()
	for _, id := range s.DeadSpaces() {
		first.LastSpace = max(first.LastSpace, id)
		first.NoteDrop(id)
	}
	first.RetireNotedSpaces()
	for _, r := range s.Nodes {
		for _, bag := range r.WideBags {
			first.Relist(bag, random)
		}
	}
	common := EntryOrder{Ballot: s.Ballot(), Branch: *s.branch.Child(random(), founders), Catalog: wire.Append(nil, first)}
	orders := make([]EntryOrder, len(s.Nodes))
	for i, r := range s.Nodes {
		orders[i] = common
		orders[i].Boot = r.Boot
		for _, loss := range s.Losses {
			if loss.node == r.Member.ID {
				orders[i].Sources = append(orders[i].Sources, loss.Shard)
			}
		}
	}
	return orders
}

// nextGeneration keeps the absent members, as nodes that are down. The Nodes are listed where they now are.
func (s *Survey) nextGeneration(now time.Time, chance uint64) *catalog.State {
	storing := s.storing()
	founders := placement.Initial(storing, 1, min(len(storing), s.Catalog.Replicas))[0]
	var boots []uint64
	for _, id := range founders {
		boots = append(boots, s.Node(id).Boot)
	}
	first := s.Catalog.Rebuilt(s.Catalog.NextGeneration(now, chance), founders, boots, wire.Version4)
	first.Members = slices.Clone(first.Members)
	for _, r := range s.Nodes {
		first.Member(r.Member.ID).Addr = r.Member.Addr
	}
	return first
}

// refoundShards gives each lost shard its source as its first voter, and plans the others. Nodes
// with a dormant replica count as leaving the shard, so they keep that until the shard has its new ones.
func (s *Survey) refoundShards(first *catalog.State, now time.Time) {
	first.Bases = slices.Clone(s.bases[:first.Shards])
	for _, loss := range s.Losses {
		group := &first.Groups[loss.Shard]
		highest := max(s.bases[loss.Shard], group.Settled.Index)
		group.Voters, group.Leaving = []uint64{loss.node}, nil
		for _, o := range s.holdings[loss.Shard] {
			if highest = max(highest, o.Highest()); !group.Holds(uint64(o.Node)) {
				group.Leaving = append(group.Leaving, uint64(o.Node))
			}
		}
		base := consensus.TermAfterLoss(highest, now)
		members := consensus.SoleMembership(consensus.NodeID(loss.node), base)
		first.Bases[loss.Shard] = base
		group.Settled = catalog.Configuration{Index: members.Index, Replicas: []catalog.Replica{{ID: members.Members[0].ID, Node: loss.node}}}
	}
	placed, _ := first.Apply(placement.Replicate(first, func(id uint64) placement.Health { return placement.Health{Up: s.Node(id) != nil} }))
	first.Groups = placed.Groups
}
