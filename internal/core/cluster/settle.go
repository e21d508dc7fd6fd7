package cluster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	inquiryGap = 100 * time.Millisecond
	// What a node has said counts for testimonyLife.
	testimonyLife = time.Second
	// copiesGather is how long a copy waits for others that were started with it.
	copiesGather = 500 * time.Millisecond
	// olderProgramPatience is how long a member may ignore inquiries before it is taken to run an earlier release.
	olderProgramPatience = 1500 * time.Millisecond
	// rejoinPatience is how long a node looks for its own branch before it gives its data up for another.
	rejoinPatience = 3 * time.Second
)

// settler is a node that may be a copy, while it finds out which branch it belongs to; see branch.go.
type settler struct {
	c *Cluster
	// state is the newest catalog that a witness had. The node's own may list voters that have left.
	state *catalog.State
	// copies are the other unsettled nodes, and witnesses the settled ones, that have been heard in this branch.
	copies    map[NodeID]heardCopy
	witnesses map[NodeID]witness
	// leads are further addresses to ask, with when each was last come across.
	leads map[string]time.Duration
	// originalAt is when the original was last said to run, or zero.
	originalAt time.Duration
	// metOriginal is set once it has answered itself, which proves that this is no move.
	metOriginal         bool
	vouched, acceptLoss bool
	// decided is the identity to go on with, until that has been saved.
	decided *identity

	nextInquiry, nextNote time.Duration
}

type heardCopy struct {
	inquiry
	id    NodeID
	addr  string
	heard time.Duration
}

type witness struct {
	holds bool
	// answers is set once it has answered an inquiry, which an earlier release never does. Until then, any message counts.
	answers           bool
	firstHeard, heard time.Duration
}

func newSettler(c *Cluster) *settler {
	return &settler{
		c: c, state: c.state, copies: map[NodeID]heardCopy{}, witnesses: map[NodeID]witness{},
		leads: map[string]time.Duration{}, nextNote: waitingNoteGap,
	}
}

func (s *settler) recent(at time.Duration) bool { return s.c.awake-at < testimonyLife }

func (s *settler) originalRuns() bool { return s.originalAt != 0 && s.recent(s.originalAt) }

func (s *settler) noteCaller(addr string, e envelope) {
	s.leads[addr] = s.c.awake
	if e.from == s.c.me.ID && e.cluster == s.c.me.branchID() && e.kind == kindStranger && addr != s.c.me.Addr {
		s.originalAt, s.metOriginal = max(s.c.awake, 1), true // See provokeOriginal.
		return
	}
	if w := s.witnesses[e.from]; !w.answers && e.cluster == s.c.me.branchID() && e.kind != kindHello {
		s.witnesses[e.from] = witness{holds: s.state.Holding(uint64(e.from)) > 0, firstHeard: cmp.Or(w.firstHeard, s.c.awake), heard: s.c.awake}
	}
}

func (s *settler) hearCopy(addr string, id NodeID, m *inquiry) {
	s.copies[id] = heardCopy{*m, id, addr, s.c.awake}
	s.leads[addr], s.leads[m.Chair] = s.c.awake, s.c.awake
}

func (s *settler) hearWitness(addr string, id NodeID, m *testimony) {
	if m.Branch != nil {
		s.hearOtherBranch(addr, m)
		return
	}
	s.witnesses[id] = witness{holds: m.Holds, answers: true, heard: s.c.awake}
	if m.OriginalRuns {
		s.originalAt, s.metOriginal = max(s.c.awake, 1), s.metOriginal || id == s.c.me.ID
	}
	if state, err := decodeState(m.State); err == nil && state.Version > s.state.Version {
		s.state = state
	}
}

// hearOtherBranch enters a branch with this copy's data only if the copy is one of its founders. Any
// other folder may have entries that the branch has since written anew, under the same terms and indexes.
func (s *settler) hearOtherBranch(addr string, m *testimony) {
	c, b := s.c, m.Branch
	distance := slices.Index(b.Ancestors, c.me.branchID())
	switch {
	case s.decided != nil:
	case distance == 0 && slices.Contains(b.Founders, founder{uint64(c.me.ID), c.me.Copy.Nonce}):
		s.decide(b)
	case s.hearsOwnBranch() || !c.mayFollow(addr) && !c.mayFollow(m.Dialed):
		c.noteStranger(addr, "it belongs to a copy of this cluster, or to the original")
	case c.hasNoHistoryBeside(b):
		c.follow(m)
	case distance >= 0 && m.InTouch && s.isStray() && c.me.Replicas >= defaultReplicas:
		c.rejoin(b)
	}
}

// hearsOwnBranch reports whether a node with replicas of this copy's branch has been heard within rejoinPatience.
func (s *settler) hearsOwnBranch() bool {
	for _, w := range s.witnesses {
		if w.holds && s.c.awake-w.heard < rejoinPatience {
			return true
		}
	}
	return false
}

// isStray reports whether the folder is known to be a copy, and has looked in vain for any other node of its branch.
// One that has only changed machines, or has company, may be part of the original, with the only copy of its history.
func (s *settler) isStray() bool {
	return s.c.me.Copy.Strict && len(s.witnesses) == 0 && len(s.copies) == 0
}

func (s *settler) tick() {
	c := s.c
	if s.decided != nil {
		s.save()
		return
	}
	if c.awake >= s.nextInquiry {
		s.nextInquiry = c.awake + inquiryGap
		s.inquire()
		s.provokeOriginal()
	}
	if b := s.newBranch(); b != nil {
		s.decide(b)
	} else if obstacle := s.staysObstacle(); obstacle == "" {
		s.decide(c.me.Branch)
	} else if c.awake >= s.nextNote {
		s.nextNote = c.awake * 2
		c.log.Warn("this node's folder was copied or moved, and it waits to learn where it belongs", "reason", obstacle)
	}
}

// self is what this node tells other copies.
func (s *settler) self() heardCopy {
	c := s.c
	return heardCopy{inquiry{
		Cluster: c.me.Cluster, Nonce: c.me.Copy.Nonce, Version: s.state.Version, Holds: s.state.Holding(uint64(c.me.ID)) > 0,
		Strict: c.me.Copy.Strict || s.metOriginal, Vouched: s.vouched, AcceptLoss: s.acceptLoss,
	}, c.me.ID, c.me.Addr, c.awake}
}

// present returns this copy and those that were heard lately. The first is the chair, which alone may found
// a branch: it holds replicas, and has the newest catalog of those that do.
func (s *settler) present() []heardCopy {
	present := []heardCopy{s.self()}
	for _, other := range s.copies {
		if s.recent(other.heard) {
			present = append(present, other)
		}
	}
	rank := func(h heardCopy) uint64 {
		if !h.Holds {
			return 0
		}
		return h.Version
	}
	slices.SortFunc(present, func(a, b heardCopy) int { return cmp.Or(cmp.Compare(rank(b), rank(a)), cmp.Compare(a.id, b.id)) })
	return present
}

// inquire asks the node's peers and the chair, so that the traffic does not grow with the square of the cluster.
func (s *settler) inquire() {
	c, m := s.c, s.self().inquiry
	m.Chair = s.present()[0].addr
	maps.DeleteFunc(s.leads, func(_ string, at time.Duration) bool { return !s.recent(at) })
	addrs := slices.Concat(c.me.Join, c.me.Known, []string{m.Chair}, slices.Collect(maps.Keys(s.leads)))
	for _, group := range s.state.Groups {
		if group.Holds(uint64(c.me.ID)) {
			for _, id := range group.Holders() {
				addrs = append(addrs, s.state.Member(id).Addr)
			}
		}
	}
	slices.Sort(addrs)
	for _, m.Dialed = range slices.Compact(addrs) {
		if m.Dialed != c.me.Addr && m.Dialed != "" {
			c.postAt(m.Dialed, kindInquiry, &m)
		}
	}
}

// provokeOriginal finds out whether the original runs an earlier release. That ignores
// inquiries, and all else from its own ID, but tells a node of another cluster who it is.
func (s *settler) provokeOriginal() {
	c := s.c
	member := s.state.Member(uint64(c.me.ID))
	if c.me.Marked < wire.Version3 && len(s.witnesses) > 0 && member != nil && member.Addr != c.me.Addr {
		c.env.Send(member.Addr, env.Fast, envelope{kindPull, c.me.Copy.Nonce, c.me.ID, 0}.appendTo(nil)[stampBytes:])
	}
}

// isProvocation reports whether a message with another cluster's ID is from provokeOriginal, and so from no stranger.
func (c *Cluster) isProvocation(e envelope, body []byte) bool {
	return e.kind == kindPull && e.from == c.me.ID && len(body) == 0
}

// newBranch returns one if this node is to found it now. On an
// operator's word, most of the voters of each group stand for all.
func (s *settler) newBranch() *branch {
	present := s.present()
	if present[0].id != s.c.me.ID || !present[0].Holds {
		return nil
	}
	var founders []founder
	var vouched, acceptLoss bool
	here := map[uint64]bool{}
	for _, other := range present {
		founders, here[uint64(other.id)] = append(founders, founder{uint64(other.id), other.Nonce}), true
		vouched, acceptLoss = vouched || other.Vouched, acceptLoss || other.AcceptLoss
	}
	complete := !slices.ContainsFunc(s.state.Groups, func(group catalog.Group) bool {
		// The folder of a replaced member was lost.
		return slices.ContainsFunc(group.Holders(), func(id uint64) bool { return !here[id] && s.state.Member(id).State != catalog.Replaced })
	})
	if enough := complete || vouched && (acceptLoss || !s.needsMissingNodes()); !enough {
		return nil
	}
	b := &branch{ID: max(s.c.env.Random(), 1), Ancestors: []uint64{s.c.me.branchID()}, Founders: founders}
	if old := s.c.me.Branch; old != nil {
		b.Ancestors = append(b.Ancestors, old.Ancestors[:min(len(old.Ancestors), keptAncestors-1)]...)
	}
	if complete {
		b.Version = s.state.Version
	}
	return b
}

// needsMissingNodes reports whether some group would have no majority in a branch of the copies that are present.
func (s *settler) needsMissingNodes() bool {
	present := s.present()
	return slices.ContainsFunc(s.state.Groups, func(group catalog.Group) bool {
		here := 0
		for _, other := range present {
			if slices.Contains(group.Voters, uint64(other.id)) {
				here++
			}
		}
		return 2*here <= len(group.Voters)
	})
}

// counts reports whether a witness shows that the branch goes on without this copy's original. For that it must
// have outlasted the original, or a cluster that is being stopped would seem to have lost just that node.
func (s *settler) counts(w witness) bool {
	runsOlderProgram := s.c.me.Marked < wire.Version3 && w.heard-w.firstHeard > olderProgramPatience
	outlasted := s.originalAt == 0 || w.heard-s.originalAt >= testimonyLife
	return s.recent(w.heard) && outlasted && (w.answers || runsOlderProgram)
}

// sponsors returns the nodes whose word counts, are no copies, and have no copy that is waiting with this one.
func (s *settler) sponsors() map[uint64]bool {
	sponsors, holds := map[uint64]bool{}, s.self().Holds
	for id, w := range s.witnesses {
		if other, copied := s.copies[id]; s.counts(w) && (w.holds || !holds) && (!copied || !s.recent(other.heard)) {
			sponsors[uint64(id)] = true
		}
	}
	return sponsors
}

// staysObstacle says why the node cannot go on in the branch that it is in.
func (s *settler) staysObstacle() string {
	const remedy = "; start the other nodes, with --join if they have moved too, or run `shardline node vouch` for this one if they are gone for good"
	sponsors := s.sponsors()
	switch {
	case s.originalRuns():
		return "its original is running; stop one of the two"
	case s.c.awake < copiesGather:
		return "other copies may yet start"
	case len(sponsors) == 0:
		return "some nodes that hold replicas do not answer" + remedy
	case !s.self().Strict, s.c.me.Copy.InPlace && !s.metOriginal && s.c.host.KnownOlder() == 0:
		return ""
	}
	for number, group := range s.state.Groups {
		var settled []uint64
		for _, replica := range group.Settled.Replicas {
			settled = append(settled, replica.Node)
		}
		if group.Holds(uint64(s.c.me.ID)) && !backedBy(sponsors, group.Voters) && !backedBy(sponsors, settled) {
			return fmt.Sprintf("most replicas of group %d are copies or do not answer%s", number, remedy)
		}
	}
	return ""
}

// backedBy reports whether the voters that are not sponsors are too few to go on by themselves. A sole voter has nobody to ask.
func backedBy(sponsors map[uint64]bool, voters []uint64) bool {
	others := len(slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return sponsors[id] }))
	return len(voters) == 1 || 2*others <= len(voters)
}

// vouch takes an operator's word that the missing nodes are gone. If the node's branch is in reach, or no
// folder is known to be a copy, it stays there. Otherwise the copies found a branch without those nodes.
func (s *settler) vouch(acceptLoss bool) {
	if s.decided == nil && s.wouldStay() {
		s.decide(s.c.me.Branch)
	}
	s.vouched, s.acceptLoss = s.decided == nil, s.acceptLoss || acceptLoss
}

// wouldShutOut reports whether an operator's word would found a branch without nodes that some group needs.
func (s *settler) wouldShutOut() bool {
	return s.decided == nil && !s.acceptLoss && !s.wouldStay() && s.needsMissingNodes()
}

// wouldStay reports whether an operator's word keeps the node in its branch.
func (s *settler) wouldStay() bool {
	strict := slices.ContainsFunc(s.present(), func(other heardCopy) bool { return other.Strict })
	return !s.originalRuns() && (len(s.sponsors()) > 0 || !strict)
}

func (s *settler) decide(b *branch) {
	me := s.c.me
	if b != me.Branch {
		me.Marked = max(me.Marked, wire.Version3) // An older program would take the folder back to the first branch.
	}
	me.Branch, me.Copy = b, nil
	s.decided = &me
	s.save()
}

// save ends the wait once the decision is on disk.
func (s *settler) save() {
	c, me := s.c, *s.decided
	if c.copy.saving || c.awake < c.copy.nextSave {
		return
	}
	c.copy.saving = true
	var err error
	c.env.Go(func() { err = c.folder.writeIdentity(me) }, func() {
		c.copy.saving = false
		if err != nil && me.Branch != c.me.Branch { // Only a new branch must be on disk: a copy that stays would decide so again.
			c.copy.nextSave = c.awake + saveRetryGap
			c.log.Warn("cannot save the node's identity", "error", err)
			return
		}
		if me.Branch != c.me.Branch {
			c.log.Info("the nodes have all moved or been copied, and from now on ignore the folders that were left behind", "branch", catalog.ClusterName(me.branchID()))
		}
		c.me.Branch, c.me.Copy, c.me.Marked, c.settler = me.Branch, nil, max(c.me.Marked, me.Marked), nil
		c.findPeers(s)
	})
}

// findPeers tells the node where the other copies are, which the catalog does not know yet.
func (c *Cluster) findPeers(s *settler) {
	for id, other := range s.copies {
		if p := c.peers.Get(id); s.recent(other.heard) && c.me.Branch != nil && slices.Contains(c.me.Branch.Founders, founder{uint64(id), other.Nonce}) {
			p.Addr = other.addr
		}
	}
	c.peers.BeatAt(c.awake)
}
