package link

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
)

// A version check needs the word of a follower, as every read does (consensus/attestation.go). A node
// with a replica of the shard sends its own. For any other node the leader would ask a follower, which
// is a second round trip. So such a node asks a follower itself, its attester, while it calls the leader.
//
// The call says which attestation it expects: the attester's last. If that would confirm the leader, the
// leader answers at once, with a Dry notice that holds the versions. They count only when the attester, asked
// after the call began, has repeated that attestation. Otherwise the call is sent again without it.
// models/attester.pml checks this.

// attesterTimeout is how long an attester may be silent before another takes its place.
const attesterTimeout = 2 * env.TickInterval

// attestedVoters is the size of group in which one follower and the leader are a majority.
const attestedVoters = 3

// replicaHolder is a Router whose node holds replicas.
type replicaHolder interface {
	AttestTerm(shard uint32) consensus.TermAttestation
}

// attester is the follower that one stream asks.
type attester struct {
	node topology.NodeID
	// epoch tells its replies from those to an earlier attester, or an earlier life of this node.
	epoch uint64
	// The questions are numbered, and last is the reply to number heard.
	asked, heard uint64
	last         command.Attestation
	// silentSince is when it last replied, or was asked after that.
	silentSince time.Duration
	checks      []*attestedCheck
}

// attestedCheck is a call that expects an attestation.
type attestedCheck struct {
	call    *Call
	command *command.BagVersions
	// question is the first that was asked after the call began.
	question uint64
	// versions are the leader's, or nil until it has answered.
	versions []command.BagVersion
}

// seekAttester is for a call that has yet to be written.
func (l *Links) seekAttester(s *stream, call *Call, c *command.BagVersions) {
	if s.attester == nil {
		s.attester = l.chooseAttester(s, 0)
	}
	w := s.attester
	if w == nil {
		return
	}
	if w.asked == w.heard {
		w.silentSince = l.env.Now()
	}
	w.asked++
	l.send(route{party: party{node: w.node}}, header{Flags: isForAttester, Shard: s.shard, Epoch: w.epoch, Seq: w.asked}, nil)
	if w.heard > 0 {
		c.Expects, call.check = w.last, &attestedCheck{call: call, command: c, question: w.asked}
		w.checks = append(w.checks, call.check)
	}
}

// chooseAttester returns a follower at random, so that they share the gateways, or nil if none is needed or would do.
func (l *Links) chooseAttester(s *stream, except topology.NodeID) *attester {
	view := l.router.View()
	leader, _ := l.router.Leader(s.shard)
	if view == nil || leader == 0 || leader == l.router.Self() {
		return nil
	}
	nodes := view.Replicas(s.shard)
	if len(nodes) != attestedVoters || slices.Contains(nodes, l.router.Self()) {
		return nil
	}
	nodes = slices.DeleteFunc(nodes, func(node topology.NodeID) bool { return node == leader || node == except })
	return &attester{node: nodes[l.env.Random()%uint64(len(nodes))], epoch: l.env.Random()}
}

// tickAttester replaces an attester that is silent, has lost its replica, or has become the leader.
func (l *Links) tickAttester(s *stream) {
	w := s.attester
	if w == nil || w.node != s.leader.node && (w.asked == w.heard || l.env.Now()-w.silentSince < attesterTimeout) {
		return
	}
	s.attester = l.chooseAttester(s, w.node)
	for _, check := range w.checks {
		l.askAgain(check)
	}
}

// receiveAttesterBatch takes a question or a reply. A reply has the attester's start in place of a session.
func (l *Links) receiveAttesterBatch(from route, h *header) {
	if h.Flags&isAnswer == 0 {
		if replicas, ok := l.router.(replicaHolder); ok {
			word := replicas.AttestTerm(h.Shard)
			h.Flags, h.Attestation, h.Session = isForAttester|isAnswer, word, uint64(word.Start)
			l.send(from, *h, nil)
		}
		return
	}
	w := l.stream(h.Shard).attester
	if w == nil || h.Epoch != w.epoch || h.Seq <= w.heard || h.Attestation == (consensus.TermAttestation{}) {
		return
	}
	w.heard, w.silentSince = h.Seq, l.env.Now()
	w.last = command.Attestation{Replica: h.Attestation.Replica, Term: h.Attestation.Term, Start: h.Session}
	l.decideChecks(w)
}

// decideChecks ends the checks for which both the leader and the attester have spoken.
func (l *Links) decideChecks(w *attester) {
	checks := w.checks
	w.checks = nil // a handler may make more
	for _, check := range checks {
		switch call := check.call; {
		case !call.Waiting() || call.withdrawn:
		case check.versions == nil || w.heard < check.question:
			w.checks = append(w.checks, check)
		case w.last != check.command.Expects:
			l.askAgain(check)
		default:
			l.forget(call)
			call.handler(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Versions: check.versions})
		}
	}
}

// hearVersions takes a leader's notice for a check that expects an attestation, or once did.
func (l *Links) hearVersions(call *Call, versions []command.BagVersion) {
	if check := call.check; check.command.Expects != (command.Attestation{}) {
		check.versions = versions
		l.decideChecks(call.stream.attester)
	}
}

// askAgain leaves it to the leader to confirm itself.
func (l *Links) askAgain(check *attestedCheck) {
	check.command.Expects = command.Attestation{}
	if call := check.call; call.Waiting() && call.written && !call.withdrawn {
		l.write(call.stream, call)
	}
}
