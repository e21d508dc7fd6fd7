package identity

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

const (
	inquiryGap     = 100 * time.Millisecond
	saveRetryGap   = time.Second
	waitingNoteGap = 5 * time.Second
	// What a node has said counts for testimonyLife.
	testimonyLife = time.Second
	// copiesGather is how long a copy waits for others that were started with it.
	copiesGather = 500 * time.Millisecond
	// rejoinPatience is how long a node looks for its own branch before it gives its data up for another.
	rejoinPatience = 3 * time.Second
)

// settler is a node that may be a copy, while it finds out which branch it belongs to; see branch.go.
type settler struct {
	g *Gate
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
	metOriginal bool
	vouched     bool
	// mayStay and complete are as in inquiry. lastArrival is when a copy was last heard for the first time.
	mayStay, complete bool
	lastArrival       time.Duration
	// decided is the identity to go on with, until that has been saved.
	decided *folder.Identity

	nextInquiry, nextNote, nextSave time.Duration
}

type heardCopy struct {
	inquiry
	id    NodeID
	addr  string
	heard time.Duration
}

type witness struct {
	holds bool
	heard time.Duration
}

func newSettler(g *Gate, state *catalog.State) *settler {
	return &settler{
		g: g, state: state, copies: map[NodeID]heardCopy{}, witnesses: map[NodeID]witness{},
		leads: map[string]time.Duration{}, nextNote: waitingNoteGap, mayStay: g.me.Copy.Unrecorded,
	}
}

func (s *settler) recent(at time.Duration) bool { return s.g.node.Awake()-at < testimonyLife }

func (s *settler) originalRuns() bool { return s.originalAt != 0 && s.recent(s.originalAt) }

func (s *settler) noteCaller(addr string) { s.leads[addr] = s.g.node.Awake() }

func (s *settler) hearCopy(addr string, id NodeID, m *inquiry) {
	if _, known := s.copies[id]; !known {
		s.lastArrival = s.g.node.Awake()
	}
	s.noteComplete(m.Complete)
	s.copies[id] = heardCopy{*m, id, addr, s.g.node.Awake()}
	s.leads[addr], s.leads[m.Chair] = s.g.node.Awake(), s.g.node.Awake()
}

func (s *settler) hearWitness(addr string, id NodeID, m *testimony) {
	if m.Branch != nil {
		s.hearOtherBranch(addr, m)
		return
	}
	s.witnesses[id] = witness{holds: m.Holds, heard: s.g.node.Awake()}
	if m.OriginalRuns {
		s.originalAt, s.metOriginal = max(s.g.node.Awake(), 1), s.metOriginal || id == s.g.me.ID
	}
	if state, err := catalog.Decode(m.State); err == nil && state.Version > s.state.Version {
		s.state = state
	}
}

// hearOtherBranch enters a branch with this copy's data only if the copy is one of its founders. Any
// other folder may have entries that the branch has since written anew, under the same terms and indexes.
func (s *settler) hearOtherBranch(addr string, m *testimony) {
	g, b := s.g, m.Branch
	distance := slices.Index(b.Ancestors, g.me.BranchID())
	switch {
	case s.decided != nil:
	case distance == 0 && slices.Contains(b.Founders, folder.Founder{Node: uint64(g.me.ID), Nonce: g.me.Copy.Nonce}):
		s.decide(b)
	case s.hearsOwnBranch() || !g.mayFollow(addr) && !g.mayFollow(m.Dialed):
		g.noteStranger(addr, "it belongs to a copy of this cluster, or to the original")
	case g.hasNoHistoryBeside(b):
		g.follow(m)
	case distance >= 0 && m.InTouch && s.isStray() && g.me.Replicas >= 3:
		g.rejoin(b)
	}
}

// hearsOwnBranch reports whether a node with replicas of this copy's branch has been heard within rejoinPatience.
func (s *settler) hearsOwnBranch() bool {
	for _, w := range s.witnesses {
		if w.holds && s.g.node.Awake()-w.heard < rejoinPatience {
			return true
		}
	}
	return false
}

// isStray reports whether the folder is known to be a copy, and has looked in vain for any other node of its branch.
// One that has only changed machines, or has company, may be part of the original, with the only copy of its history.
func (s *settler) isStray() bool {
	return s.g.me.Copy.Strict && len(s.witnesses) == 0 && len(s.copies) == 0
}

func (s *settler) tick() {
	g := s.g
	if s.decided != nil {
		s.save()
		return
	}
	if g.node.Awake() >= s.nextInquiry {
		s.nextInquiry = g.node.Awake() + inquiryGap
		s.inquire()
	}
	if b := s.newBranch(); b != nil {
		s.decide(b)
	} else if obstacle := s.staysObstacle(); obstacle == "" {
		s.decide(g.me.Branch)
	} else if g.node.Awake() >= s.nextNote {
		s.nextNote = g.node.Awake() * 2
		g.log.Warn("this node's folder may have been copied or moved, and it waits to learn where it belongs", "reason", obstacle)
	}
}

// self is what this node tells other copies.
func (s *settler) self() heardCopy {
	g := s.g
	return heardCopy{inquiry{
		Cluster: g.me.Cluster, Nonce: g.me.Copy.Nonce, Version: s.state.Version, Holds: s.state.Holding(uint64(g.me.ID)) > 0,
		Strict: g.me.Copy.Strict || s.metOriginal, Vouched: s.vouched, MayStay: s.mayStay, Complete: s.complete,
	}, g.me.ID, g.me.Addr, g.node.Awake()}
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
	g, m := s.g, s.self().inquiry
	m.Chair = s.present()[0].addr
	maps.DeleteFunc(s.leads, func(_ string, at time.Duration) bool { return !s.recent(at) })
	addrs := slices.Concat(g.me.Join, g.me.Known, []string{m.Chair}, slices.Collect(maps.Keys(s.leads)))
	for _, group := range s.state.Groups {
		if group.Holds(uint64(g.me.ID)) {
			for _, id := range group.Holders() {
				addrs = append(addrs, s.state.Member(id).Addr)
			}
		}
	}
	slices.Sort(addrs)
	for _, m.Dialed = range slices.Compact(addrs) {
		if m.Dialed != g.me.Addr && m.Dialed != "" {
			g.PostAt(m.Dialed, envelope.Inquiry, &m)
		}
	}
}

// newBranch returns one if this node is to found it now. On an
// operator's word, most of the voters of each group stand for all.
func (s *settler) newBranch() *folder.Branch {
	present := s.present()
	if present[0].id != s.g.me.ID || !present[0].Holds {
		return nil
	}
	var founders []folder.Founder
	var vouched bool
	here := map[uint64]bool{}
	for _, other := range present {
		founders, here[uint64(other.id)] = append(founders, folder.Founder{Node: uint64(other.id), Nonce: other.Nonce}), true
		vouched = vouched || other.Vouched
	}
	complete := !slices.ContainsFunc(s.state.Groups, func(group catalog.Group) bool {
		// The folder of a replaced member was lost.
		return slices.ContainsFunc(group.Holders(), func(id uint64) bool { return !here[id] && s.state.Member(id).State != catalog.Replaced })
	})
	enough := complete || vouched && !s.needsMissingNodes()
	s.noteComplete(enough)
	if !enough || slices.ContainsFunc(present, func(other heardCopy) bool { return other.MayStay }) {
		return nil
	}
	b := s.g.me.OwnBranch().Child(s.g.env.Random(), founders)
	if complete {
		b.Version = s.state.Version
	}
	return b
}

// needsMissingNodes reports whether some group would have no majority in a branch of the copies that are present.
func (s *settler) needsMissingNodes() bool {
	present := s.present()
	return slices.ContainsFunc(s.state.Groups, func(group catalog.Group) bool { return 2*countVoters(group, present) <= len(group.Voters) })
}

func countVoters(group catalog.Group, copies []heardCopy) (voters int) {
	for _, other := range copies {
		if slices.Contains(group.Voters, uint64(other.id)) {
			voters++
		}
	}
	return voters
}

// counts reports whether a witness shows that the branch goes on without this copy's original. For that it must
// have outlasted the original, or a cluster that is being stopped would seem to have lost just that node.
func (s *settler) counts(w witness) bool {
	outlasted := s.originalAt == 0 || w.heard-s.originalAt >= testimonyLife
	return s.recent(w.heard) && outlasted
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
	case s.g.node.Awake() < copiesGather:
		return "other copies may yet start"
	case s.endsGathering():
		return ""
	case len(sponsors) == 0:
		return "some nodes that hold replicas do not answer" + remedy
	case !s.self().Strict, s.g.me.Copy.InPlace && !s.metOriginal && s.g.node.Host().KnownOlder() == 0:
		return ""
	}
	for number, group := range s.state.Groups {
		var settled []uint64
		for _, replica := range group.Settled.Replicas {
			settled = append(settled, replica.Node)
		}
		if group.Holds(uint64(s.g.me.ID)) && !backedBy(sponsors, group.Voters) && !backedBy(sponsors, settled) {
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
func (s *settler) vouch() {
	if s.decided == nil && s.wouldStay() {
		s.decide(s.g.me.Branch)
	}
	s.vouched = s.decided == nil
}

// wouldShutOut reports whether an operator's word would found a branch without nodes that some group needs.
func (s *settler) wouldShutOut() bool {
	return s.decided == nil && !s.wouldStay() && s.needsMissingNodes()
}

// wouldStay reports whether an operator's word keeps the node in its branch.
func (s *settler) wouldStay() bool {
	strict := slices.ContainsFunc(s.present(), func(other heardCopy) bool { return other.Strict })
	return !s.originalRuns() && (len(s.sponsors()) > 0 || !strict)
}

func (s *settler) decide(b *folder.Branch) {
	me := *s.g.me
	me.Branch, me.Copy = b, nil
	s.decided = &me
	s.save()
}

// save ends the wait once the decision is on disk.
func (s *settler) save() {
	g, me := s.g, *s.decided
	if g.node.Saving() || g.node.Awake() < s.nextSave {
		return
	}
	g.node.Save(me, nil, func(err error) {
		if err != nil && me.Branch != g.me.Branch { // Only a new branch must be on disk: a copy that stays would decide so again.
			s.nextSave = g.node.Awake() + saveRetryGap
			g.log.Warn("cannot save the node's identity", "error", err)
			return
		}
		if me.Branch != g.me.Branch {
			g.log.Info("the nodes may all have been moved or copied, so from now on they ignore any earlier copy of their folders", "branch", catalog.ClusterName(me.BranchID()))
		}
		g.me.Branch, g.me.Copy, g.settler = me.Branch, nil, nil
		g.findPeers(s)
	})
}

// findPeers tells the node where the other copies are, which the catalog does not know yet.
func (g *Gate) findPeers(s *settler) {
	for id, other := range s.copies {
		if p := g.peers.Get(id); s.recent(other.heard) && g.me.Branch != nil && slices.Contains(g.me.Branch.Founders, folder.Founder{Node: uint64(id), Nonce: other.Nonce}) {
			p.Addr = other.addr
		}
	}
	g.peers.BeatSoon()
}
