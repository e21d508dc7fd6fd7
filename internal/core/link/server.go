package link

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// sessionTimeout is the silence after which a node's waiters are dropped.
const sessionTimeout = 5 * lastPing / 2

// Service is a shard's leader, as a Server sees it.
type Service interface {
	// Serve takes the call whose command starts encoded, and returns what follows that.
	// It may keep the bytes, and must answer unless the server closes first.
	// The attestation was made after the call began.
	Serve(ticket Ticket, attestation consensus.TermAttestation, encoded []byte) (rest []byte, err error)
}

// Waiter is a call that can be withdrawn.
type Waiter interface{ Withdraw() }

// Server is the leader's end of one shard's streams.
type Server struct {
	links    *Links
	shard    uint32
	service  Service
	sessions map[party]*session
}

type session struct {
	server      *Server
	caller      route
	epoch, id   uint64
	sent, heard uint64
	heardAt     time.Duration
	shared      []byte
	waiters     map[uint64]Waiter
	out         buffer
	isDirty     bool
	closed      bool
}

// Ticket is the way back to a caller.
type Ticket struct {
	session *session
	call    uint64
}

// greeting is a stream's first batch, which holds no call. One that comes between this
// node's election and its first commit waits for the server, since a caller that is turned
// away tries again only at its next tick.
type greeting struct {
	from   route
	header header
}

// maxEarly bounds the greetings that wait for one server.
var maxEarly = threshold.Of(256, 2)

// OpenServer passes a shard's calls to service until the server is closed.
func (l *Links) OpenServer(shard uint32, service Service) *Server {
	srv := &Server{links: l, shard: shard, service: service, sessions: map[party]*session{}}
	l.servers[shard] = srv
	for _, early := range l.early[shard] {
		l.receiveCalls(early.from, &early.header, nil)
	}
	delete(l.early, shard)
	return srv
}

// Close sends the answers given so far and tells all callers to look elsewhere. No
// waiter is withdrawn: the service is expected to go too.
func (srv *Server) Close() {
	delete(srv.links.servers, srv.shard)
	for _, s := range inOrder(slices.Collect(maps.Values(srv.sessions))) {
		if len(s.out) > 0 {
			s.flush()
		}
		s.closed = true
		srv.links.reset(s.caller, srv.shard, s.epoch)
	}
}

// DropSilent withdraws the waiters of nodes that have stopped pinging.
func (srv *Server) DropSilent() {
	var silent []*session
	for _, s := range srv.sessions {
		if len(s.waiters) > 0 && srv.links.env.Now()-s.heardAt > sessionTimeout*srv.links.timeoutScale() {
			silent = append(silent, s)
		}
	}
	for _, s := range inOrder(silent) {
		s.close()
	}
}

func inOrder(sessions []*session) []*session {
	slices.SortFunc(sessions, func(a, b *session) int { return cmp.Compare(a.id, b.id) })
	return sessions
}

func (l *Links) reset(to route, shard uint32, epoch uint64) {
	l.send(to, header{Flags: isAnswer | isReset, Shard: shard, Epoch: epoch}, nil)
}

func (l *Links) receiveCalls(from route, h *header, items []byte) {
	srv := l.servers[h.Shard]
	if srv == nil {
		if leader, _ := l.router.Leader(h.Shard); leader == l.router.Self() && h.Seq == 1 && len(l.early[h.Shard]) < maxEarly {
			l.early[h.Shard] = append(l.early[h.Shard], greeting{from, *h})
		} else {
			l.reset(from, h.Shard, h.Epoch)
		}
		return
	}
	s := srv.sessions[from.party]
	if h.Seq == 1 && (s == nil || s.epoch != h.Epoch) {
		if s != nil {
			s.close()
		}
		s = &session{server: srv, caller: from, epoch: h.Epoch, id: l.env.Random() | 1, waiters: map[uint64]Waiter{}}
		srv.sessions[from.party] = s
	}
	switch {
	case s == nil || s.epoch != h.Epoch || h.Seq > s.heard+1:
		l.reset(from, h.Shard, h.Epoch)
	case h.Seq == s.heard+1:
		s.heard, s.heardAt, s.caller = h.Seq, l.env.Now(), from
		if h.Flags&isPing != 0 {
			s.markDirty()
		}
		if err := s.serve(h.Attestation, items); err != nil {
			s.close()
		}
	}
}

func (s *session) serve(attestation consensus.TermAttestation, items []byte) error {
	for len(items) > 0 {
		call, rest, err := msgp.ReadUint64Bytes(items)
		if err != nil {
			return err
		}
		if msgp.IsNil(rest) {
			items = rest[1:]
			if waiter := s.waiters[call]; waiter != nil {
				waiter.Withdraw()
			}
			continue
		}
		if items, err = s.server.service.Serve(Ticket{s, call}, attestation, rest); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) close() {
	s.closed = true
	delete(s.server.sessions, s.caller.party)
	for _, call := range slices.Sorted(maps.Keys(s.waiters)) {
		if waiter := s.waiters[call]; waiter != nil {
			waiter.Withdraw()
		}
	}
}

func (s *session) markDirty() {
	if !s.isDirty {
		s.isDirty = true
		s.server.links.sessions = append(s.server.links.sessions, s)
	}
}

func (s *session) flush() { s.flushWithTail(nil) }

func (s *session) flushWithTail(tail []byte) {
	s.sent++
	h := header{Flags: isAnswer, Shard: s.server.shard, Epoch: s.epoch, Session: s.id, Seq: s.sent}
	s.out = s.server.links.sendWithTail(s.caller, h, s.out, tail)
}

func (l *Links) flushAnswers() {
	for _, s := range l.sessions {
		s.isDirty = false
		if !s.closed {
			s.flush()
		}
	}
	clear(l.sessions)
	l.sessions = l.sessions[:0]
}

// Await has w withdrawn if, before the answer, the caller gives up or goes away.
func (t Ticket) Await(w Waiter) { t.session.waiters[t.call] = w }

// Caller is the node that made the call.
func (t Ticket) Caller() topology.NodeID { return t.session.caller.node }

// HeardAt is when the caller's node last sent anything on this stream.
func (t Ticket) HeardAt() time.Duration { return t.session.heardAt }

// isSharable picks out the answers that are sent once for a run of calls. Otherwise one
// large tuple that wakes thousands of readers would hold up the node for seconds.
func isSharable(outcome *command.Outcome) bool {
	return outcome.Count == 1 && len(outcome.Tuples) >= sharableBytes
}

// sharableBytes is not a threshold that tests may change, because both ends of a stream must agree on it.
const sharableBytes = 4 << 10

// tailBytes is the size from which a batch of tuples is not copied into the stream's buffer, but sent at once.
var tailBytes = threshold.Of(64<<10, 128)

// Answer sends a notice or the answer, and may change a. Its tuples must never change.
// It does nothing on the zero Ticket.
func (t Ticket) Answer(a *command.Answer) {
	s := t.session
	if s == nil || s.closed {
		return
	}
	if a.Outcome.Status != command.Dry && len(s.waiters) > 0 {
		delete(s.waiters, t.call)
	}
	if tuples := a.Outcome.Tuples; isSharable(&a.Outcome) {
		if bytes.Equal(tuples, s.shared) {
			a.Outcome.Tuples, a.SameTuples = nil, true
		}
		s.shared = tuples
	}
	s.out = msgp.AppendUint64(s.out.open(), t.call)
	if tuples := a.Outcome.Tuples; len(tuples) >= tailBytes && a.Outcome.Count != 1 {
		s.out = a.AppendHead(s.out)
		s.flushWithTail(tuples)
		return
	}
	s.out = wire.Append(s.out, a)
	if len(s.out) >= batchBytes {
		s.flush()
	} else {
		s.markDirty()
	}
}
