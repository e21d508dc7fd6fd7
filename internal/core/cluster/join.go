package cluster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/cluster/placement"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	// Hellos start at minHelloGap apart, and slow down as the wait grows.
	minHelloGap, maxHelloGap = 2 * env.TickInterval, 500 * time.Millisecond
	// firstSeeds addresses are asked every time, and the rest in turn.
	firstSeeds = 4
	// guideLife is how long a silent guide is the only one asked.
	guideLife = 2 * maxHelloGap
	// candidateLife is how long a founder counts on a node that said hello.
	candidateLife = 10 * maxHelloGap
	// A founder waits until no node has arrived for foundingPause and for
	// foundingPausePerNode, so that nodes started together are placed together.
	foundingPause, foundingPausePerNode, maxFoundingPause = 100 * time.Millisecond, 20 * time.Millisecond, 3 * time.Second
	waitingNoteGap                                        = 5 * time.Second
)

// seeker is a node that has not joined. It says hello to every address that it
// knows until a member lets it in, or until it may found a cluster itself.
//
// A founder collects the hellos of enough other seekers, writes the first version of
// the catalog with all of them in it, and hands that out. Every group then starts with
// all its voters, so there is no moment at which the cluster hangs on one disk.
type seeker struct {
	c     *Cluster
	seeds []string
	// guide is where hellos also go: a founder, or the catalog's leader.
	guide    string
	guidedAt time.Duration
	ticket   uint64
	// referredBy is the last member that answered.
	referredBy string
	// missedBy is a member that takes this node's address for another member's.
	missedBy string
	// mayFound ends for good at any sign of a cluster.
	mayFound bool
	// answered holds when each address of Join last said that it is in no cluster.
	answered   map[string]time.Duration
	candidates map[NodeID]candidate
	lastNew    time.Duration
	saving     bool

	nextHello, nextNote time.Duration
}

type candidate struct {
	member  catalog.Member
	founder bool
	heard   time.Duration
	// supports is as in hello.
	supports uint32
}

func newSeeker(c *Cluster) *seeker {
	listed := map[string]bool{c.me.Addr: true}
	seeds := slices.DeleteFunc(slices.Concat(c.me.Known, c.me.Join), func(addr string) (repeated bool) {
		repeated, listed[addr] = listed[addr], true
		return repeated
	})
	return &seeker{
		c: c, seeds: seeds,
		mayFound: c.config.Found && !c.me.Repaired, nextNote: waitingNoteGap,
		answered: map[string]time.Duration{}, candidates: map[NodeID]candidate{},
	}
}

func (s *seeker) tick() {
	c := s.c
	if s.saving {
		return
	}
	if c.awake >= s.nextHello {
		s.nextHello = c.awake + min(max(c.awake/10, minHelloGap), maxHelloGap)
		s.sayHellos()
	}
	obstacle := "no member has answered; give --join the address of one, or --found to one node of a new cluster"
	if s.referredBy != "" {
		obstacle = fmt.Sprintf("%s answers, but its cluster's catalog has no leader that this node can reach; see `shardline status`", s.referredBy)
	}
	if s.missedBy != "" && s.referredBy == "" {
		obstacle = fmt.Sprintf("%s is in a cluster that had a member at this address, which this node joins once every --join address has said "+
			"that it is in no other; to found a new cluster instead, stop that one's nodes and start these again", s.missedBy)
		s.followIfAlone()
	}
	if s.mayFound {
		obstacle = s.obstacle()
		if obstacle == "" {
			s.found()
		}
	}
	if c.awake >= s.nextNote && obstacle != "" {
		s.nextNote = c.awake * 2
		c.log.Info("waiting to join a cluster", "reason", obstacle)
	}
}

// followIfAlone turns to the cluster that misses this node, once no address of Join can lead to
// another. A cluster that is being restored on the hosts of an old one thus keeps its nodes.
func (s *seeker) followIfAlone() {
	if s.silentSeed() == "" && !slices.Contains(s.seeds, s.missedBy) {
		s.guide, s.guidedAt = s.missedBy, s.c.awake
	}
}

// silentSeed returns an address that has not said lately that it is in no cluster, if there is one.
func (s *seeker) silentSeed() string {
	for _, addr := range s.seeds {
		if at, ok := s.answered[addr]; !ok || s.c.awake-at > candidateLife {
			return addr
		}
	}
	return ""
}

func (s *seeker) sayHellos() {
	guided := s.guide != "" && s.c.awake-s.guidedAt < guideLife
	for i, addr := range s.seeds {
		// Each address costs a connection, so only a founder goes through a long list at once.
		turn := i < firstSeeds || i == int(s.c.awake/maxHelloGap)%len(s.seeds)
		at, answered := s.answered[addr]
		if (s.mayFound || s.missedBy != "" && s.referredBy == "" || turn && !guided) && addr != s.guide && (!answered || s.c.awake-at >= maxHelloGap) {
			s.hello(addr, addr, false)
		}
	}
	if s.guide != "" {
		s.hello(s.guide, s.guide, false)
	}
}

func (s *seeker) hello(addr, dialed string, reply bool) {
	s.c.gate.PostAt(addr, envelope.Hello, &hello{
		Member: s.c.me.Member(), Founder: s.mayFound, Dialed: dialed, Reply: reply, Ticket: s.ticket, Supports: s.c.supports(),
		MissedBy: s.missedBy,
	})
}

func (s *seeker) receive(fromAddr string, e envelope.Header, body []byte) {
	if s.saving {
		return
	}
	switch e.Kind {
	case envelope.Hello:
		envelope.Decode(s.c.log, body, func(m *hello) { s.onHello(fromAddr, e.Branch, m) })
	case envelope.Referral:
		envelope.Decode(s.c.log, body, func(m *referral) { s.onReferral(fromAddr, m) })
	case envelope.News:
		envelope.Decode(s.c.log, body, func(m *news) {
			switch state, err := catalog.Decode(m.State); {
			case err != nil:
			case state.Member(uint64(s.c.me.ID)) != nil:
				s.enter(state, &folder.Branch{ID: e.Branch, Ancestors: m.Ancestors}, false)
			case state.FormerMember(uint64(s.c.me.ID)) != nil:
				s.c.condemn(folder.ErrForgotten) // the folder is from before this ID joined, and it has left since
			}
		})
	default:
		if e.Branch != 0 && e.To != 0 {
			s.noteMissed(fromAddr)
		}
	}
}

// noteMissed takes note that a cluster believes that it has a member here. This may be that
// member after the loss of its folder, and so may the other empty nodes that it knows.
func (s *seeker) noteMissed(by string) {
	if !s.c.config.OnlyJoin {
		s.mayFound, s.missedBy = false, by
	}
}

func (s *seeker) onHello(fromAddr string, cluster uint64, m *hello) {
	id := NodeID(m.Member.ID)
	if !m.Reply {
		s.hello(fromAddr, m.Dialed, true)
	}
	// A node that is repairing itself says hello too, and still belongs to its cluster.
	if m.Reply && (s.mayFound || s.missedBy != "") && (cluster == 0 || cluster == s.c.me.BranchID()) {
		s.answered[m.Dialed] = s.c.awake
	}
	if s.mayFound && m.MissedBy != "" {
		s.noteMissed(m.MissedBy)
	}
	switch {
	case cluster != 0:
		s.mayFound = false
	case s.mayFound:
		if _, known := s.candidates[id]; id == s.c.me.ID || !known && len(s.candidates) >= limits.Nodes-1 {
			return
		} else if !known {
			s.lastNew = s.c.awake
			maps.DeleteFunc(s.candidates, func(_ NodeID, old candidate) bool { return old.member.Addr == m.Member.Addr })
		}
		s.candidates[id] = candidate{m.Member, m.Founder, s.c.awake, m.Supports}
	case m.Founder:
		s.guide, s.guidedAt = fromAddr, s.c.awake
	}
}

func (s *seeker) onReferral(fromAddr string, m *referral) {
	s.mayFound, s.referredBy = false, fromAddr
	if m.Refusal != "" {
		s.c.err = fmt.Errorf("the cluster at %s refused this node: %s", fromAddr, m.Refusal)
		return
	}
	if len(s.seeds) == 0 {
		s.seeds = append(s.seeds, fromAddr)
	}
	fresh := m.Leader != s.guide || m.Ticket != 0 && s.ticket == 0
	if m.Leader == "" {
		return
	}
	s.guide = m.Leader
	if m.Ticket != 0 {
		s.ticket, s.guidedAt = m.Ticket, s.c.awake
	}
	if fresh && (s.guide != fromAddr || m.Ticket != 0) {
		s.hello(s.guide, s.guide, false)
	}
}

// obstacle says why a cluster cannot be founded yet.
func (s *seeker) obstacle() string {
	c := s.c
	maps.DeleteFunc(s.candidates, func(_ NodeID, other candidate) bool { return c.awake-other.heard > candidateLife })
	if addr := s.silentSeed(); addr != "" {
		return fmt.Sprintf("%s has not said whether it is in a cluster already", addr)
	}
	storing := 0
	if !c.me.GatewayOnly {
		storing++
	}
	for id, other := range s.candidates {
		if other.founder && id < c.me.ID {
			return "another node was also given --found, and goes first"
		}
		if !other.member.GatewayOnly {
			storing++
		}
	}
	if storing < c.config.Replicas {
		return fmt.Sprintf("%d of the %d nodes that --replicas needs are here", storing, c.config.Replicas)
	}
	if c.awake-s.lastNew < min(foundingPause+foundingPausePerNode*time.Duration(len(s.candidates)), maxFoundingPause) {
		return "nodes are still arriving"
	}
	if c.awake < c.config.FoundAfter {
		return "a cluster that had a member at this address may yet call"
	}
	return ""
}

func (s *seeker) found() {
	members := []catalog.Member{s.c.me.Member()}
	for _, other := range s.candidates {
		members = append(members, other.member)
	}
	slices.SortFunc(members, func(a, b catalog.Member) int { return cmp.Or(cmp.Compare(a.Addr, b.Addr), cmp.Compare(a.ID, b.ID)) })
	voters := placement.Initial(members, s.c.config.Shards+1, s.c.config.Replicas)
	state := catalog.New(max(s.c.env.Random(), 1), members, voters)
	state.Begin(s.foundingVersion())
	s.enter(state, &folder.Branch{ID: state.Cluster}, true)
}

// enter saves a first catalog, and only then acts on it or shows it to anyone.
func (s *seeker) enter(state *catalog.State, branch *folder.Branch, founded bool) {
	c, me := s.c, s.c.me
	me.Joined, me.Former, me.Newcomer = true, 0, state.Version > 1 && !me.GatewayOnly
	me.Remember(state)
	me.Marked = max(me.Marked, c.oldestVersion())
	if branch.ID != me.BranchID() {
		me.Branch = branch
	}
	s.saving = true
	var err error
	c.env.Go(func() {
		if err = c.folder.WriteCatalog(wire.Append(nil, state)); err == nil {
			c.loader.NotePlaces(&me)
			err = c.folder.WriteIdentity(me)
		}
	}, func() {
		if err != nil {
			c.err = fmt.Errorf("saving the catalog: %w", err)
			return
		}
		c.me, c.seeker, c.joinedAt, c.copy.saved = me, nil, c.awake, state.Version
		c.adopt(state)
		c.log.Info("joined the cluster", "cluster", catalog.ClusterName(state.Cluster), "nodes", len(state.Members), "founder", founded)
		for _, member := range state.Members {
			if founded && NodeID(member.ID) != me.ID {
				c.offerNews(NodeID(member.ID), 0)
			}
		}
	})
}

// callAbsent calls the members that may be down. Once their replicas are rebuilt nobody else
// does, and empty nodes at their addresses would take that silence for leave to found a cluster.
func (c *Cluster) callAbsent() {
	if c.awake < c.copy.nextCall {
		return
	}
	c.copy.nextCall = c.awake + reportGap
	for _, member := range c.state.Members {
		if id := NodeID(member.ID); id != c.me.ID && c.mustCall(id) {
			c.post(id, envelope.Pull, &pull{c.state.Version})
		}
	}
}

// mustCall leaves the calls to the catalog's leader, which knows who is down.
func (c *Cluster) mustCall(id NodeID) bool {
	o := c.catalogLeadership()
	return o != nil && c.awake-o.since >= c.reportGap() && !o.isUp(id)
}

// greet is a member's answer to a hello.
func (c *Cluster) greet(fromAddr string, m *hello) {
	if refusal := c.versionRefusal(m); refusal != "" {
		c.gate.PostAt(fromAddr, envelope.Referral, &referral{Refusal: refusal})
	} else if c.state.Member(m.Member.ID) != nil {
		c.gate.PostAt(fromAddr, envelope.News, c.newsSince(0))
	} else if catalogLeadership := c.catalogLeadership(); catalogLeadership != nil {
		catalogLeadership.admit(fromAddr, m)
	} else {
		c.gate.PostAt(fromAddr, envelope.Referral, &referral{Leader: c.addrOf(c.catalogLeader())})
	}
}
