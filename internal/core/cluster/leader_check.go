package cluster

import (
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
)

// Only a local replica notices that its shard has lost its leader. For other shards a guess stays until a
// better one comes, which suits requests, but says nothing of readiness. So the catalog's leader tells which
// shards no leader has reported lately. A node doubts those, or all if it does not hear from the catalog, and
// asks their leaders itself, since the catalog's leader may be the one that is cut off.

// These count the report gaps for which a shard has been doubted.
const askAfterGaps, seekAfterGaps, leaderlessAfterGaps = 2, 3, 6

type leaderCheck struct {
	// silent has a bit for each shard of which the catalog's leader has heard nothing.
	silent big.Int
	// gaps counts the checks since a doubted shard's leader last spoke for itself.
	gaps map[uint32]int
	// unconfirmed counts the shards that have a guess, but count as leaderless.
	unconfirmed int
	next        time.Duration
}

// leaderless counts the shards whose leader is unknown or has not been confirmed.
func (c *Cluster) leaderless() int { return c.leaders.unknown + c.leaders.check.unconfirmed }

func (c *Cluster) checkLeaders() {
	k := &c.leaders.check
	if c.awake < k.next {
		return
	}
	k.next, k.unconfirmed = c.awake+c.reportGap(), 0
	earlier, questions := k.gaps, map[NodeID][]uint32{}
	k.gaps = map[uint32]int{}
	for shard := range c.state.Shards {
		guess, guessed := c.Leader(shard)
		if !guessed || !c.doubts(shard) {
			continue
		}
		gaps := earlier[shard] + 1
		k.gaps[shard] = gaps
		if gaps >= leaderlessAfterGaps {
			k.unconfirmed++
		}
		if gaps >= askAfterGaps && c.mayAskLeaders() {
			questions[guess] = append(questions[guess], shard)
		}
		if gaps >= seekAfterGaps && c.mayAskLeaders() {
			c.Refresh(shard)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(questions)) {
		c.post(node, envelope.WhoLeads, &whoLeads{Version: c.state.Version, Groups: questions[node]})
	}
}

func (c *Cluster) doubts(shard uint32) bool {
	if leader, _ := c.host.Leader(shard); leader != 0 {
		return false
	}
	if c.outOfTouch() {
		return c.mayAskLeaders()
	}
	return c.leaders.check.silent.Bit(int(shard)) == 1
}

// mayAskLeaders is false for the nodes that a large cluster spares a link to every leader.
func (c *Cluster) mayAskLeaders() bool { return !c.View().Redirects(c.me.ID) }

func (c *Cluster) onLeaders(from NodeID, m *leaders) {
	c.learnLeaders(m.Leaders)
	for _, l := range m.Leaders {
		if NodeID(l.Node) != from {
			continue
		}
		delete(c.leaders.check.gaps, l.Group)
		if l.Group == c.state.OwnGroup() && c.outOfTouch() && c.catalogLeader() != c.me.ID {
			c.setLeader(l.Group, from, l.Term) // A guess with a later term may be a used clone's.
		}
	}
}

// silentShards returns news.Silent.
func (o *catalogLeadership) silentShards() []byte {
	c := o.c
	if c.awake >= o.nextSilent {
		var silent big.Int
		for shard, group := range o.groups[:c.state.Shards] {
			if o.isSilent(&group) {
				silent.SetBit(&silent, shard, 1)
			}
		}
		o.silent, o.nextSilent = silent.Bytes(), c.awake+c.reportGap()/2
	}
	return o.silent
}
