package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology"
)

const (
	// A search for leaders asks every searchGap, and more slowly for each further
	// searchBatch groups in it.
	searchGap, searchBatch = 2 * env.TickInterval, 64
	// doubtTime is how long to search after the connection to a leader broke.
	doubtTime = time.Second
)

// leaderTable is this node's best guess at each group's leader. It learns from local
// replicas, from the catalog's leader, and by asking a group's replicas.
type leaderTable struct {
	groups []leaderGuess
	// unknown counts the shards with no guess.
	unknown int
	// changed are the shards to tell the App about.
	changed []uint32
	// sought are the groups whose guess has a seekUntil or is wanted.
	sought                []uint32
	nextSearch, nextSweep time.Duration
	sweep                 int
	check                 leaderCheck
}

type leaderGuess struct {
	node      NodeID
	term      uint64
	seekUntil time.Duration
	sought    bool
	// wanted is set if another node has asked this one, which has no replica. Only the replicas are
	// then asked in turn, so questions cannot go round in a circle.
	wanted bool
}

func (t *leaderTable) open(groups int) {
	t.groups, t.unknown = make([]leaderGuess, groups), groups-1
}

// Leader returns the best guess at a shard's leader.
func (c *Cluster) Leader(shard uint32) (NodeID, bool) {
	if int(shard) >= len(c.leaders.groups) {
		return 0, false
	}
	node := c.leaders.groups[shard].node
	return node, node != 0
}

// Ready reports whether the node has joined and knows a leader for every shard. See also Unready.
func (c *Cluster) Ready() bool {
	return c.state != nil && c.leaderless() == 0 && c.View().Restoring == nil
}

func (c *Cluster) catalogLeader() NodeID { return c.leaders.groups[c.state.OwnGroup()].node }

func (c *Cluster) setLeader(group uint32, node NodeID, term uint64) {
	guess := &c.leaders.groups[group]
	old := guess.node
	if node != 0 && term > guess.term {
		guess.seekUntil = 0
	}
	guess.node, guess.term = node, term
	if old == node || group == c.state.OwnGroup() {
		return
	}
	if old == 0 {
		c.leaders.unknown--
	} else if node == 0 {
		c.leaders.unknown++
	}
	c.leaders.changed = append(c.leaders.changed, group)
}

// noteLocalLeader takes a local replica's belief, unless a later term is known.
func (c *Cluster) noteLocalLeader(group uint32, node NodeID, term uint64) {
	if guess := c.leaders.groups[group]; term >= guess.term || guess.node == 0 || guess.node == c.me.ID {
		c.setLeader(group, node, term)
	}
}

// learnLeaders takes what other nodes say. Only this node knows what it leads.
func (c *Cluster) learnLeaders(list []leadership) {
	for _, l := range list {
		if int(l.Group) >= len(c.leaders.groups) || l.Node == 0 || NodeID(l.Node) == c.me.ID {
			continue
		}
		guess := c.leaders.groups[l.Group]
		// A leader that is out of this node's reach may still be reached through a relay.
		if l.Term > guess.term || guess.node == 0 && (guess.seekUntil != 0 || !c.peers.IsDown(NodeID(l.Node))) {
			c.setLeader(l.Group, NodeID(l.Node), l.Term)
		}
	}
}

func (c *Cluster) announceLeaders() {
	for i := 0; i < len(c.leaders.changed); i++ {
		c.app.LeaderChanged(c.leaders.changed[i])
	}
	c.leaders.changed = c.leaders.changed[:0]
}

// Refresh looks for a shard's leader, because the guess refused or is silent.
func (c *Cluster) Refresh(shard uint32) {
	if int(shard) < len(c.leaders.groups) {
		c.seek(shard, searchGap)
	}
}

func (c *Cluster) seek(group uint32, duration time.Duration) {
	guess := &c.leaders.groups[group]
	guess.seekUntil = max(guess.seekUntil, c.awake+duration)
	c.listSought(group)
}

// seekForAnother has the answer ready for the next time that this node is asked as a detour.
func (c *Cluster) seekForAnother(group uint32) {
	if int(group) < len(c.leaders.groups) && len(c.state.Members) <= topology.SmallCluster && !c.state.Groups[group].Holds(uint64(c.me.ID)) {
		c.leaders.groups[group].wanted = true
		c.listSought(group)
	}
}

func (c *Cluster) listSought(group uint32) {
	if guess := &c.leaders.groups[group]; !guess.sought {
		guess.sought, c.leaders.sought = true, append(c.leaders.sought, group)
	}
}

// doubtLeader looks for successors of a node whose connection broke.
func (c *Cluster) doubtLeader(node NodeID) {
	for group := range c.leaders.groups {
		if c.leaders.groups[group].node == node && !c.state.Groups[group].Holds(uint64(c.me.ID)) {
			c.seek(uint32(group), doubtTime)
		}
	}
}

func (c *Cluster) tickLeaders() {
	t := &c.leaders
	if t.unknown == 0 || t.nextSweep == 0 {
		t.nextSweep = c.awake + c.reportGap()
	} else if c.awake >= t.nextSweep {
		t.nextSweep = c.awake + c.reportGap()
		c.sweepLeaders()
	}
	if len(t.sought) == 0 || c.awake < t.nextSearch {
		return
	}
	t.nextSearch = c.awake + searchGap*time.Duration(1+len(t.sought)/(searchBatch+2))
	questions := map[uint64][]uint32{}
	// Another node may see replicas that this one cannot.
	detours := c.detours()
	t.sought = slices.DeleteFunc(t.sought, func(group uint32) bool {
		guess := &t.groups[group]
		if guess.seekUntil != 0 || guess.wanted {
			for _, node := range c.state.Groups[group].Holders() {
				questions[node] = append(questions[node], group)
			}
		}
		for _, node := range detours {
			if guess.seekUntil != 0 && !c.state.Groups[group].Holds(uint64(node)) {
				questions[uint64(node)] = append(questions[uint64(node)], group)
			}
		}
		guess.sought, guess.wanted = guess.seekUntil > t.nextSearch, false
		if !guess.sought {
			guess.seekUntil = 0
		}
		return !guess.sought
	})
	delete(questions, uint64(c.me.ID))
	for _, node := range slices.Sorted(maps.Keys(questions)) {
		c.post(NodeID(node), envelope.WhoLeads, &whoLeads{Version: c.state.Version, Groups: questions[node]})
	}
}

// sweepLeaders asks after some of the shards whose leader has stayed unknown. The
// catalog's leader may be down, and it tells of each leadership only once.
func (c *Cluster) sweepLeaders() {
	if len(c.state.Members) > topology.SmallCluster {
		c.askOneGroupForLeaders()
		return
	}
	t := &c.leaders
	for seen, asked := 0, 0; seen < len(t.groups) && asked < min(t.unknown, searchBatch); seen++ {
		t.sweep = (t.sweep + 1) % int(c.state.Shards)
		if t.groups[t.sweep].node == 0 {
			c.Refresh(uint32(t.sweep))
			asked++
		}
	}
}

// askOneGroupForLeaders asks the replicas of one shard after all the unknown leaders. If each node asked
// every shard's own replicas, a cluster that is slow to form would link all its nodes to each other.
func (c *Cluster) askOneGroupForLeaders() {
	question := &whoLeads{Version: c.state.Version}
	for shard := range c.state.Shards {
		if c.leaders.groups[shard].node == 0 {
			question.Groups = append(question.Groups, shard)
		}
	}
	shard := question.Groups[c.env.Random()%uint64(len(question.Groups))]
	c.Refresh(shard)
	for _, node := range c.state.Groups[shard].Holders() {
		c.post(NodeID(node), envelope.WhoLeads, question)
	}
}

func (c *Cluster) onWhoLeads(from NodeID, m *whoLeads) {
	var known leaders
	for _, group := range m.Groups {
		c.seekForAnother(group)
		if node, ok := c.Leader(group); ok {
			known.Leaders = append(known.Leaders, leadership{group, c.leaders.groups[group].term, uint64(node)})
		}
	}
	c.offerNews(from, m.Version)
	if len(known.Leaders) > 0 {
		c.post(from, envelope.Leaders, &known)
	}
}
