package gateway

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
)

// Some calls cost the cluster far more than they cost their client. A gateway has only so many of each kind
// under way, and its clients take turns at making the next. So their answers cannot fill the connections
// that small requests use, and a client with thousands waiting delays another by one call.

// callKind is a kind of costly call.
type callKind int

const (
	// A largePage may be answered with a megabyte, and a search may examine many tuples for a small answer.
	largePage callKind = iota
	search
	// A cancellation is logged.
	cancellation
	callKinds
)

var callsAtOnce = [callKinds]int{largePage: 6, search: 128, cancellation: threshold.Of(256, 16)}

// slowCall is the age at which a call gives up its place, since a search may take any time.
const slowCall = 250 * time.Millisecond

// share is the calls of one kind.
type share struct {
	underWay []startedCall
	// turns has the clients whose calls wait, in the order in which they go next.
	turns []*Client
}

type startedCall struct {
	call *link.Call
	at   time.Duration
}

type waitingCall struct {
	request *Request
	shard   uint32
	command command.Command
	handler link.Handler
}

// callInTurn is call, for a costly kind. The call is made at the end of a turn.
func (r *Request) callInTurn(kind callKind, shard uint32, c command.Command, handler link.Handler) {
	s, queue := &r.gateway.shares[kind], &r.client.waiting[kind]
	if len(*queue) == 0 {
		s.turns = append(s.turns, r.client)
	}
	*queue = append(*queue, waitingCall{r, shard, c, handler})
}

// flushShares makes the calls that there is room for.
func (g *Gateway) flushShares() {
	for kind := range callKinds {
		s := &g.shares[kind]
		s.underWay = slices.DeleteFunc(s.underWay, func(c startedCall) bool { return !c.call.Waiting() || g.env.Now()-c.at >= slowCall })
		for len(s.turns) > 0 && len(s.underWay) < callsAtOnce[kind] {
			client := s.turns[0]
			s.turns[0], s.turns = nil, s.turns[1:]
			queue := &client.waiting[kind]
			next := (*queue)[0]
			(*queue)[0], *queue = waitingCall{}, (*queue)[1:]
			if len(*queue) > 0 {
				s.turns = append(s.turns, client)
			} else {
				*queue = nil
			}
			s.start(next)
		}
	}
}

func (s *share) start(w waitingCall) {
	r := w.request
	if r.ended && !r.Op.Writes() {
		return
	}
	r.call(w.shard, w.command, w.handler)
	switch {
	case r.ended: // the answer may still tell of claims that its client has won
		r.withdrawCalls()
	case !r.gateway.links.IsStuck(w.shard): // a shard that is down must not hold up the others
		s.underWay = append(s.underWay, startedCall{r.calls[len(r.calls)-1], r.gateway.env.Now()})
	}
}
