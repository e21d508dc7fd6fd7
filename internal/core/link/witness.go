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
// is a second round trip. So such a node asks a follower itself, its witness, while it calls the leader.
//
// The call says which attestation it expects: the witness's last. If that would confirm the leader, the
// leader answers at once, with a Dry notice that holds the versions. They count only when the witness, asked
// after the call began, has repeated that attestation. Otherwise the call is sent again without it.
// models/witness.pml checks this.

// witnessPatience is how long a witness may be silent before another takes its place.
const witnessPatience = 2 * env.TickInterval

// witnessedVoters is the size of group in which one follower and the leader are a majority.
const witnessedVoters = 3

// attester is a Router whose node holds replicas.
type attester interface {
	AttestTerm(shard uint32) consensus.TermAttestation
}

// witness is the follower that one stream asks.
type witness struct {
	node topology.NodeID
	// epoch tells its replies from those to an earlier witness, or an earlier life of this node.
	epoch uint64
	// The questions are numbered, and last is the reply to number heard.
	asked, heard uint64
	last         command.Attestation
	// silentSince is when it last replied, or was asked after that.
	silentSince time.Duration
	checks      []*witnessedCheck
}

// witnessedCheck is a call that expects an attestation.
type witnessedCheck struct {
	call    *Call
	command *command.BagVersions
	// question is the first that was asked after the call began.
	question uint64
	// versions are the leader's, or nil until it has answered.
	versions []command.BagVersion
}

// seekWitness is for a call that has yet to be written.
func (l *Links) seekWitness(s *stream, call *Call, c *command.BagVersions) {
	if s.witness == nil {
		s.witness = l.chooseWitness(s, 0)
	}
	w := s.witness
	if w == nil {
		return
	}
	if w.asked == w.heard {
		w.silentSince = l.env.Now()
	}
	w.asked++
	l.send(route{party: party{node: w.node}}, header{Flags: isForWitness, Shard: s.shard, Epoch: w.epoch, Seq: w.asked}, nil)
	if w.heard > 0 {
		c.Expects, call.check = w.last, &witnessedCheck{call: call, command: c, question: w.asked}
		w.checks = append(w.checks, call.check)
	}
}

// chooseWitness returns a follower at random, so that they share the gateways, or nil if none is needed or would do.
func (l *Links) chooseWitness(s *stream, except topology.NodeID) *witness {
	view := l.router.View()
	leader, _ := l.router.Leader(s.shard)
	if view == nil || leader == 0 || leader == l.router.Self() {
		return nil
	}
	nodes := view.Replicas(s.shard)
	if len(nodes) != witnessedVoters || slices.Contains(nodes, l.router.Self()) {
		return nil
	}
	nodes = slices.DeleteFunc(nodes, func(node topology.NodeID) bool { return node == leader || node == except })
	return &witness{node: nodes[l.env.Random()%uint64(len(nodes))], epoch: l.env.Random()}
}

// tickWitness replaces a witness that is silent, has lost its replica, or has become the leader.
func (l *Links) tickWitness(s *stream) {
	w := s.witness
	if w == nil || w.node != s.leader.node && (w.asked == w.heard || l.env.Now()-w.silentSince < witnessPatience) {
		return
	}
	s.witness = l.chooseWitness(s, w.node)
	for _, check := range w.checks {
		l.askAgain(check)
	}
}

// receiveWitnessBatch takes a question or a reply. A reply has the witness's start in place of a session.
func (l *Links) receiveWitnessBatch(from route, h *header) {
	if h.Flags&isAnswer == 0 {
		if replicas, ok := l.router.(attester); ok {
			word := replicas.AttestTerm(h.Shard)
			h.Flags, h.Attestation, h.Session = isForWitness|isAnswer, word, uint64(word.Start)
			l.send(from, *h, nil)
		}
		return
	}
	w := l.stream(h.Shard).witness
	if w == nil || h.Epoch != w.epoch || h.Seq <= w.heard || h.Attestation == (consensus.TermAttestation{}) {
		return
	}
	w.heard, w.silentSince = h.Seq, l.env.Now()
	w.last = command.Attestation{Replica: h.Attestation.Replica, Term: h.Attestation.Term, Start: h.Session}
	l.decideChecks(w)
}

// decideChecks ends the checks for which both the leader and the witness have spoken.
func (l *Links) decideChecks(w *witness) {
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
		l.decideChecks(call.stream.witness)
	}
}

// askAgain leaves it to the leader to confirm itself.
func (l *Links) askAgain(check *witnessedCheck) {
	check.command.Expects = command.Attestation{}
	if call := check.call; call.Waiting() && call.written && !call.withdrawn {
		l.write(call.stream, call)
	}
}
