package cluster

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	surveyTime, surveyTimePerMember = 600 * time.Millisecond, 3 * time.Millisecond
	// surveyRounds is how often a silent member is asked within that time.
	surveyRounds = 3
	// A large cluster answers from its last survey for a while.
	statusLifePerMember = time.Millisecond
)

// surveyor builds a status by asking every member, so that it shows what the nodes
// themselves say, with or without a catalog.
type surveyor struct {
	lastID  uint64
	waiting []func(map[NodeID]*condition)
	// conditions is nil while no survey runs.
	conditions map[NodeID]*condition
	// silent are the members that have yet to answer.
	silent    []NodeID
	round     int
	nextRound time.Duration

	// last is from the survey whose ID is described, and describes the catalog at lastVersion.
	last        *admin.Status
	described   uint64
	lastVersion uint64
	lastUntil   time.Duration

	holdup Holdup
}

func (c *Cluster) status(done func(*admin.Status)) {
	s := &c.surveyor
	if c.awake < s.lastUntil && s.lastVersion == c.state.Version {
		done(s.last)
		return
	}
	c.survey(func(conditions map[NodeID]*condition) {
		if s.described != s.lastID {
			s.last, s.described, s.lastVersion = c.describe(conditions), s.lastID, c.state.Version
			if len(c.state.Members) > topology.SmallCluster {
				s.lastUntil = c.awake + c.scaled(0, statusLifePerMember)
			}
		}
		done(s.last)
	})
}

// survey calls done with the answers of the members that gave one.
func (c *Cluster) survey(done func(map[NodeID]*condition)) {
	s := &c.surveyor
	s.waiting = append(s.waiting, done)
	if s.conditions != nil {
		return
	}
	s.lastID++
	s.conditions, s.silent, s.round = map[NodeID]*condition{}, nil, 0
	for _, member := range c.state.Members {
		s.silent = append(s.silent, NodeID(member.ID))
	}
	c.surveyRound()
}

func (c *Cluster) surveyRound() {
	s := &c.surveyor
	s.round, s.nextRound = s.round+1, c.awake+c.scaled(surveyTime, surveyTimePerMember)/surveyRounds
	question := &survey{ID: s.lastID}
	if c.outOfTouch() {
		question.Version = c.state.Version
	}
	for _, id := range s.silent {
		if p := c.peers.Find(id); p != nil && !p.Watched && s.round == 1 {
			p.Closed = false // it may have come back
		}
		c.post(id, envelope.Survey, question)
	}
}

func (c *Cluster) onSurvey(from NodeID, m *survey) {
	if m.Version != 0 {
		c.offerNews(from, m.Version)
	}
	c.post(from, envelope.Condition, c.condition(m.ID))
}

func (c *Cluster) condition(id uint64) *condition {
	m := &condition{
		ID: id, PID: c.config.PID, DiskFull: c.disk.full, Stuck: c.host.Stuck(), Unvouched: c.host.Unvouched(),
		Damaged: len(c.host.Damaged()), Unstored: c.host.Unstored(), Older: c.host.KnownOlder(), Version: c.state.Version, CatalogVoters: c.catalogVoters(),
		LedGroups: c.ledGroups(true), Supports: c.supports(), Sickness: c.peers.Sickness(), Boot: c.boot, Unbridged: c.host.Unbridged(),
	}
	m.Unsettled, m.Stranger = c.gate.Obstacle(), c.gate.Stranger()
	m.Forked, m.Dispute, m.HeldBack = c.forked(), c.dispute(), c.describeHoldup()
	for _, waiting := range c.gate.WaitingCopies() {
		m.Waiting = append(m.Waiting, waitingCopy{uint64(waiting.Node), waiting.Addr})
	}
	if c.version() >= wire.Version6 {
		m.Machine = c.config.Machine
	}
	return m
}

// forked returns the address of a member that is shunned for its other history, if there is one.
func (c *Cluster) forked() string {
	if i := slices.IndexFunc(c.state.Members, func(other catalog.Member) bool { return c.host.Shuns(NodeID(other.ID)) }); i >= 0 {
		return c.state.Members[i].Addr
	}
	return ""
}

// dispute explains why nobody is vouched for in one of the node's groups, if that is so.
func (c *Cluster) dispute() string {
	d := c.host.Dispute()
	if d == nil {
		return ""
	}
	var behind []string
	for _, id := range d.Behind {
		behind = append(behind, c.addrOf(id))
	}
	slices.SortFunc(behind, compareAddrs)
	if d.Older != 0 {
		return fmt.Sprintf("%s has a later history than the disks of %s, which are most of a shard, and the disk of %s has gone back in time, so that shard waits. "+
			"If %[1]s runs on a clone of its disk that was used elsewhere, start it on its own disk. "+
			"If %[3]s was put back from a snapshot or copy, run `shardline node catch-up %[3]s`", c.addrOf(d.Ahead), strings.Join(behind, " and "), c.addrOf(d.Older))
	}
	return fmt.Sprintf("%s has a later history than the disks of %s, which are most of a shard, so that shard waits. "+
		"If %[1]s runs on a clone of its disk that was used elsewhere, start it on its own disk. "+
		"If the others were put back from snapshots, stop them, and run `shardline recover` on %[1]s", c.addrOf(d.Ahead), strings.Join(behind, " and "))
}

func (c *Cluster) onCondition(from NodeID, m *condition) {
	if s := &c.surveyor; s.conditions != nil && m.ID == s.lastID {
		s.conditions[from] = m
		s.silent = slices.DeleteFunc(s.silent, func(id NodeID) bool { return id == from })
		c.checkSurvey()
	}
}

func (c *Cluster) tickSurvey() {
	switch s := &c.surveyor; {
	case s.conditions == nil:
	case c.awake < s.nextRound:
		c.checkSurvey()
	case s.round < surveyRounds:
		c.surveyRound()
	default:
		c.endSurvey()
	}
}

// checkSurvey ends a survey that only waits for nodes that are known to be down.
func (c *Cluster) checkSurvey() {
	if s := &c.surveyor; s.conditions != nil && !slices.ContainsFunc(s.silent, func(id NodeID) bool { return !c.peers.IsDown(id) }) {
		c.endSurvey()
	}
}

func (c *Cluster) endSurvey() {
	s := &c.surveyor
	conditions, waiting := s.conditions, s.waiting
	s.conditions, s.waiting = nil, nil
	for _, done := range waiting {
		done(conditions)
	}
}

func (c *Cluster) describe(conditions map[NodeID]*condition) *admin.Status {
	status := &admin.Status{Cluster: catalog.ClusterName(c.state.Cluster), ClusterVersion: c.version()}
	if restoring := c.View().Restoring; restoring != nil {
		status.Restoring = restoring.Message
	}
	groups := make([]admin.ShardStatus, len(c.state.Groups))
	var members []surveyed
	led := make([]ledGroup, len(groups))
	for _, member := range c.state.Members {
		m := surveyed{member, conditions[NodeID(member.ID)]}
		if m.condition == nil && c.superseded(&member) {
			continue
		}
		m.Addr = c.shownAddr(&member, conditions)
		members = append(members, m)
		if m.condition == nil {
			continue
		}
		for _, g := range m.LedGroups {
			if g.Term > led[g.Group].Term {
				led[g.Group], groups[g.Group] = g, admin.ShardStatus{Leader: m.Addr, Term: g.Term, Load: max(float64(g.Load), 0)}
			}
		}
	}
	slices.SortStableFunc(members, func(a, b surveyed) int { return compareAddrs(a.Addr, b.Addr) })
	copying, names := map[uint64]bool{}, namesOf(members)
	for i, group := range c.state.Groups {
		voters, others := holdersOf(&group, &led[i])
		groups[i].ID, groups[i].Replicas, groups[i].Learners = uint32(i), c.listHolders(voters, names), c.listHolders(others, names)
		for _, id := range group.Voters {
			arrived := slices.Contains(led[i].Voters, id) && !slices.Contains(led[i].Copying, id)
			if !arrived && (led[i].Term != 0 || group.Moving()) {
				copying[id] = true
			}
		}
		// A superseded member is not listed, so its successor is not done while it may still have a vote.
		for _, id := range group.Leaving {
			if old := c.state.Member(id); old.State == catalog.Replaced && c.state.MemberAt(old.Addr) != nil {
				copying[c.state.MemberAt(old.Addr).ID] = true
			}
		}
	}
	for _, m := range members {
		node := m.describe(copying[m.Member.ID])
		if name := names[m.Member.ID]; name != m.Addr {
			node.ListedAs = name
		}
		status.Nodes = append(status.Nodes, node)
	}
	status.Shards, status.Advice = groups[:c.state.Shards], slices.Concat(advise(c.state, members, groups), c.backupAdvice(members), c.lateBackupAdvice())
	if why := c.halted(); why != nil { // It hears nobody, so the other advice would mislead.
		status.Advice = []string{c.me.Addr + " serves nothing and sees no other node, because " + why.Message + "."}
	}
	return status
}

// holdersOf returns a group's voters as they were last committed, never as they are planned: its
// leader's, or else those that its last move ended with. The others are arriving, or are leaving
// and may still be needed.
func holdersOf(group *catalog.Group, led *ledGroup) (voters, others []uint64) {
	voters, candidates := led.Voters, slices.Concat(led.Learners, group.Leaving)
	if led.Term == 0 {
		for _, replica := range group.Settled.Replicas {
			voters = append(voters, replica.Node)
		}
		candidates = group.Holders()
	}
	for _, id := range candidates {
		if !slices.Contains(voters, id) && !slices.Contains(others, id) {
			others = append(others, id)
		}
	}
	return voters, others
}

// superseded reports whether a member was replaced and has not turned up at another address.
// Unless it answers, a status leaves it out, since its address stands for its successor.
func (c *Cluster) superseded(member *catalog.Member) bool {
	id := NodeID(member.ID)
	return member.State == catalog.Replaced && (c.state.MemberAt(c.addrOf(id)) != nil || c.peers.IsDown(id))
}

var memberStates = map[catalog.MemberState]admin.MemberState{
	catalog.Active: admin.Active, catalog.Draining: admin.Draining, catalog.Removed: admin.Removed, catalog.Replaced: admin.Replaced,
}

func (c *Cluster) listMembers() []admin.Member {
	holding := map[uint64]int{}
	for i := range c.state.Groups {
		for _, id := range c.state.Groups[i].Holders() {
			holding[id]++
		}
	}
	for _, m := range c.state.Members {
		if c.state.MayHoldMore(&m) {
			holding[m.ID] = max(holding[m.ID], len(c.state.Unconfirmed))
		}
	}
	var members []admin.Member
	for _, m := range slices.Concat(c.state.Members, c.state.Former) {
		members = append(members, admin.Member{ID: catalog.MemberName(m.ID), Addr: m.Addr, State: memberStates[m.State], Replicas: holding[m.ID]})
	}
	return members
}

// namesOf returns what stands for each member in a shard's status. That is its address, unless it is silent and shares that with another.
func namesOf(members []surveyed) map[uint64]string {
	sharers, names := map[string]int{}, map[uint64]string{}
	for _, m := range members {
		sharers[m.Addr]++
	}
	for _, m := range members {
		if names[m.Member.ID] = m.Addr; m.condition == nil && sharers[m.Addr] > 1 {
			names[m.Member.ID] = catalog.MemberName(m.Member.ID)
		}
	}
	return names
}

func (c *Cluster) listHolders(ids []uint64, names map[uint64]string) (holders []string) {
	for _, id := range ids {
		if member := c.state.Member(id); member != nil && !c.superseded(member) {
			holders = append(holders, names[id])
		}
	}
	return holders
}

// shownAddr is a member's address in a status. A silent one has the catalog's, by which `node remove`
// finds it. The address at which it was last heard may be another member's by now.
func (c *Cluster) shownAddr(member *catalog.Member, conditions map[NodeID]*condition) string {
	id := NodeID(member.ID)
	if conditions[id] == nil && member.State != catalog.Replaced {
		return member.Addr
	}
	return c.addrOf(id)
}

// surveyed is a member and its answer, which is nil if it gave none.
type surveyed struct {
	catalog.Member
	*condition
}

func (m surveyed) describe(copying bool) admin.NodeStatus {
	node := admin.NodeStatus{ID: catalog.MemberName(m.Member.ID), Addr: m.Addr, Zone: m.Zone, Up: m.condition != nil, State: "active"}
	if node.Up {
		node.PID, node.DiskFull, node.Supports = m.PID, m.DiskFull || m.Unstored > 0, m.Supports
		node.Slow, node.HeldBack = m.Sickness, m.HeldBack
	}
	switch {
	case node.Up && m.Unvouched > 0:
		node.State = "unvouched"
	case m.State != catalog.Active:
		node.State = "draining"
	case node.Up && (copying || m.Damaged > 0 || m.Unstored > 0):
		node.State = "copying"
	case m.GatewayOnly:
		node.State = "gateway"
	}
	return node
}
