package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

const loadSampleGap = time.Second

// replicas is the groups that this node leads, and its work on them.
type replicas struct {
	led []*replica // by group
	// stirred is set when some led group may not be where the catalog wants it.
	stirred    bool
	resigning  bool
	stopping   bool
	nextSample time.Duration
	// opening holds the machines made while the Host opens.
	opening []consensus.Machine
	// changes counts the local replicas made and deleted, and the memberships that they have applied.
	changes uint64
}

// replica wraps a Machine to learn when it leads.
type replica struct {
	consensus.Machine
	c     *Cluster
	group uint32

	term  uint64
	since time.Duration
	// serving is set once the Machine has been told of the term.
	serving bool
	// unsettled is set until the group's members are known to be the catalog's Voters.
	unsettled bool
	settle    *catalog.Change
	// informed is set once the catalog has been read in this term, and reading while that read is open.
	informed, reading bool
	courtship         courtship
	// heir is where the planner wants the leadership. That wish stands until the transfer begins, or until heirUntil.
	heir      uint64
	heirUntil time.Duration

	// bytes is the group's size on the disk as of sizedAt, and is zero until it has been measured.
	bytes   int64
	sizedAt time.Duration

	load float64
	// These are the shares of commands and load that wide bags have spread here.
	spreadCommands uint64
	spreadLoad     float64
	// These are the shares that stand only for bytes. They weigh in placement, and are not shown as commands.
	bulkCommands uint64
	bulkLoad     float64
	commands     uint64
	sampledAt    time.Duration
}

func (r *replica) Apply(index uint64, data []byte) {
	r.c.stirredAt = r.c.awake
	r.Machine.Apply(index, data)
}

func (r *replica) Lead(term uint64) {
	*r = replica{Machine: r.Machine, c: r.c, group: r.group, term: term, since: r.c.env.Now(), unsettled: true, load: -1}
	at, _ := r.c.ledIndex(r.group)
	r.c.replicas.led = slices.Insert(r.c.replicas.led, at, r)
	r.c.replicas.stirred, r.c.copy.urgent = true, true
	r.serveIfAble()
}

// serveIfAble tells the Machine that it leads, unless its group must not take requests yet.
func (r *replica) serveIfAble() {
	state := r.c.state
	status, _ := r.c.host.Status(r.group)
	able := !catalog.EndsGeneration(r.term)
	if r.group != state.OwnGroup() {
		able = state.MayServe(r.group, countVoters(status.Members))
	}
	if able && !r.serving && status.Leading && r.c.gate.LeftOutBy() == "" {
		r.serving = true
		r.Machine.Lead(r.term)
	}
}

func (r *replica) Follow() {
	if at, ok := r.c.ledIndex(r.group); ok {
		r.c.replicas.led = slices.Delete(r.c.replicas.led, at, at+1)
	}
	r.stopServing()
}

func (r *replica) stopServing() {
	if r.serving {
		r.serving = false
		r.Machine.Follow()
	}
}

func (c *Cluster) ledIndex(group uint32) (int, bool) {
	return slices.BinarySearchFunc(c.replicas.led, group, func(r *replica, group uint32) int { return cmp.Compare(r.group, group) })
}

// owner is the Cluster as its consensus.Host sees it.
type owner struct{ c *Cluster }

func (o owner) OpenMachine(group uint32, s *store.Shard, g consensus.Group) consensus.Machine {
	c := o.c
	r := &replica{c: c, group: group}
	if group == c.state.OwnGroup() {
		c.catalogReplica = openCatalogReplica(c, s, g)
		r.Machine = c.catalogReplica
	} else {
		r.Machine = c.app.OpenShard(group, s, g)
	}
	if c.host == nil {
		c.replicas.opening = append(c.replicas.opening, r)
	}
	c.peers.PartnersChanged()
	return r
}

func (r *replica) Preview(index uint64, data []byte) {
	if previewer, ok := r.Machine.(consensus.Previewer); ok {
		previewer.Preview(index, data)
	}
}

func (r *replica) Fetch(entries [][]byte, ready func()) bool {
	fetcher, ok := r.Machine.(consensus.Fetcher)
	return ok && fetcher.Fetch(entries, ready)
}

func (r *replica) LastWeight() int {
	if weigher, ok := r.Machine.(consensus.Weigher); ok {
		return weigher.LastWeight()
	}
	return 0
}

func (o owner) Send(to NodeID, lane env.Lane, msg []byte) {
	o.c.gate.Header(envelope.Raft, to).AppendTo(msg[:0])
	o.c.transmit(to, lane, msg)
}

func (o owner) LeaderChanged(group uint32, leader NodeID, term uint64) {
	o.c.stirredAt = o.c.awake
	o.c.noteLocalLeader(group, leader, term)
}

func (o owner) MembersChanged(group uint32) {
	c := o.c
	c.stirredAt = c.awake
	c.peers.PartnersChanged()
	c.replicas.changes++
	if c.leaders.groups[group].node == 0 {
		c.Refresh(group) // a deleted replica hears no more
	}
	if at, ok := c.ledIndex(group); ok {
		c.replicas.led[at].unsettled, c.replicas.stirred = true, true
	}
}

// Replica describes the local replica of a group, if there is one.
func (c *Cluster) Replica(group uint32) (consensus.Status, bool) { return c.host.Status(group) }

// MembershipChanges grows whenever the Membership of some Replica does.
func (c *Cluster) MembershipChanges() uint64 { return c.replicas.changes }

// applyCatalog acts on the latest version.
func (c *Cluster) applyCatalog() {
	c.copy.unapplied = false
	self, local := uint64(c.me.ID), c.host.Groups()
	for _, number := range slices.Clone(local) {
		if group := &c.state.Groups[number]; !group.Holds(self) {
			c.host.Prune(number, membership(group.Settled))
		}
	}
	for shard := range c.state.Shards {
		c.foundGroup(shard, 0)
	}
	if catalog.Base(c.state.Version) == 0 {
		c.foundGroup(c.state.OwnGroup(), 0)
	}
	if c.followRebuild(); c.err != nil {
		return
	}
	for _, r := range c.replicas.led {
		r.unsettled, r.settle, c.replicas.stirred = true, nil, true
	}
	c.peers.Rewatch()
	c.finishAsks()
}

// foundGroup makes this node's replica of a group that has never moved, if it is among the founders.
func (c *Cluster) foundGroup(number uint32, base uint64) {
	first := c.state.Groups[number].Settled
	if c.err != nil || first.Index != 0 || !slices.Contains(first.Replicas, catalog.Replica{Node: uint64(c.me.ID)}) {
		return
	}
	founders := make([]NodeID, len(first.Replicas))
	for i, founder := range first.Replicas {
		founders[i] = NodeID(founder.Node)
	}
	if base != 0 && slices.Contains(c.state.FounderBoots, c.boot) {
		c.err = c.host.BootstrapFresh(number, base, founders)
	} else {
		c.err = c.host.Bootstrap(number, base, founders)
	}
}

func membership(settled catalog.Configuration) consensus.Membership {
	m := consensus.Membership{Index: settled.Index}
	for _, r := range settled.Replicas {
		m.Members = append(m.Members, consensus.Member{ID: r.ID, Node: NodeID(r.Node)})
	}
	return m
}

func (c *Cluster) tickReplicas() {
	if c.awake >= c.replicas.nextSample {
		c.replicas.nextSample = c.awake + loadSampleGap
		for _, r := range c.replicas.led {
			r.sampleLoad()
		}
	}
	if !c.replicas.stirred {
		return
	}
	c.replicas.stirred = false
	for _, r := range slices.Clone(c.replicas.led) {
		if r.unsettled {
			r.serveIfAble()
			r.steer()
		}
		r.offerToHeir()
		c.replicas.stirred = c.replicas.stirred || r.unsettled || r.heir != 0
	}
}

func (r *replica) sampleLoad() {
	if r.group == r.c.state.OwnGroup() {
		return
	}
	now := r.c.env.Now()
	commands, spread, bulk := r.c.app.Load(r.group)
	if r.sampledAt != 0 && now > r.sampledAt && commands >= r.commands {
		seconds := (now - r.sampledAt).Seconds()
		rate, spreadRate := float64(commands-r.commands)/seconds, float64(spread-r.spreadCommands)/seconds
		bulkRate := float64(bulk-r.bulkCommands) / seconds
		if r.load < 0 {
			r.load, r.spreadLoad, r.bulkLoad = rate, spreadRate, bulkRate
		}
		r.bulkLoad += (bulkRate - r.bulkLoad) / 2
		r.load += (rate - r.load) / 2
		r.spreadLoad += (spreadRate - r.spreadLoad) / 2
	}
	r.commands, r.spreadCommands, r.bulkCommands, r.sampledAt = commands, spread, bulk, now
}

// handOver starts a transfer to the first of successors that can take it. It returns that one, or
// the first that is there to take it later, or else zero.
func (r *replica) handOver(successors []uint64) (heir uint64) {
	able := slices.DeleteFunc(slices.Clone(successors), func(id uint64) bool { return !r.c.mayTakeOver(id) })
	if len(able) == 0 {
		return 0
	}
	if waits := r.awaitsIndexes(able); waits {
		return able[0]
	}
	for _, id := range able {
		if err := r.c.host.Transfer(r.group, NodeID(id)); err == nil {
			return id
		}
	}
	return able[0]
}

func (c *Cluster) mayTakeOver(id uint64) bool {
	p := c.peers.Find(NodeID(id))
	return p != nil && p.Watched && !p.Down && !p.Resigning
}

func (c *Cluster) onHandover(m *leaders) {
	for _, l := range m.Leaders {
		if at, ok := c.ledIndex(l.Group); ok && c.replicas.led[at].term == l.Term {
			r := c.replicas.led[at]
			r.heir, r.heirUntil, c.replicas.stirred = l.Node, c.env.Now()+c.handoverTime(), true
			r.offerToHeir()
		}
	}
}

// handoverTime is how long the planner counts on a hand-over that it has asked for.
func (c *Cluster) handoverTime() time.Duration { return missedReports * c.reportGap() }

// offerToHeir starts the planned transfer as soon as the heir's replica has caught up.
func (r *replica) offerToHeir() {
	switch {
	case r.heir == 0:
	case r.c.env.Now() >= r.heirUntil:
		r.heir = 0
	case r.c.mayTakeOver(r.heir) && !r.awaitsIndexes([]uint64{r.heir}) && r.c.host.Transfer(r.group, NodeID(r.heir)) == nil:
		r.heir = 0
	}
}

// Resign hands every leadership away before a planned stop. It is called each tick
// until it is done, which it also is if no other node can take over.
func (c *Cluster) Resign() (done bool) {
	c.copy.urgent = c.copy.urgent || !c.replicas.stopping
	c.replicas.stopping = true
	return c.resign()
}

// SaveForRestart follows Resign. It is called each tick until the next start would have little log to replay.
func (c *Cluster) SaveForRestart() (done bool) {
	return c.state == nil || c.err != nil || c.host.SaveForRestart()
}

// resign is Resign for a node that may stay, as a slow one does.
func (c *Cluster) resign() (done bool) {
	if c.state == nil || c.err != nil {
		return true
	}
	if !c.replicas.resigning {
		c.replicas.resigning, c.copy.urgent = true, true
		c.peers.BeatSoon()
	}
	if len(c.replicas.led) == 0 {
		return true
	}
	// Each goes to the node that leads fewest. When nodes restart in turn, the last would otherwise collect most shards.
	leads := map[uint64]int{}
	for _, guess := range c.leaders.groups {
		leads[uint64(guess.node)]++
	}
	done = true
	for _, r := range slices.Clone(c.replicas.led) {
		holders := slices.Clone(c.state.Groups[r.group].Holders())
		slices.SortStableFunc(holders, func(a, b uint64) int { return leads[a] - leads[b] })
		if heir := r.handOver(holders); heir != 0 {
			leads[heir]++
			done = false
		}
	}
	return done
}

// spreadGroups returns the led groups whose load is mostly a share of wide bags'.
func (c *Cluster) spreadGroups() (groups []uint32) {
	for _, r := range c.replicas.led {
		if r.spreadLoad > max(r.load/2, 1) {
			groups = append(groups, r.group)
		}
	}
	return groups
}

// ledGroups describes what this node leads. For a status, the groups have their members, and their load leaves mere bytes out.
func (c *Cluster) ledGroups(isForStatus bool) []ledGroup {
	groups := make([]ledGroup, len(c.replicas.led))
	for i, r := range c.replicas.led {
		group := &groups[i]
		group.Group, group.Term, group.Load = r.group, r.term, float32(r.load)
		if !isForStatus {
			continue
		}
		group.Load = float32(r.load - r.bulkLoad)
		status, _ := c.host.Status(r.group)
		for _, member := range status.Progress {
			if member.Snapshot {
				group.Copying = append(group.Copying, uint64(member.Node))
			}
			if member.Learner {
				group.Learners = append(group.Learners, uint64(member.Node))
			} else {
				group.Voters = append(group.Voters, uint64(member.Node))
			}
		}
	}
	return groups
}

func (c *Cluster) settles() (changes []catalog.Change) {
	for _, r := range c.replicas.led {
		if r.settle != nil {
			changes = append(changes, *r.settle)
		}
	}
	if self := uint64(c.me.ID); c.state.MayVacate(self) && len(c.host.Groups())+len(c.host.Damaged()) == 0 {
		changes = append(changes, catalog.Change{Kind: catalog.Vacate, Member: &catalog.Member{ID: self}})
	}
	return changes
}
