package gateway

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/threshold"
)

// Some requests cost the cluster far more than they cost their client. A gateway has only so many of each kind
// under way, and its clients take turns at starting the next. So their answers cannot fill the connections
// that small requests use, and a client with thousands waiting delays another by one. A request waits
// for one turn, however many shards and pages it then needs.

// costlyKind is a kind of costly request.
type costlyKind int

const (
	// A largePage may be answered with a megabyte, and a search may examine many tuples for a small answer.
	largePage costlyKind = iota
	search
	largeTop
	// A cancellation is logged.
	cancellation
	costlyKinds
)

var mostUnderWay = [costlyKinds]int{largePage: 6, search: 128, largeTop: 4, cancellation: threshold.Of(256, 16)}

// slowRequest is the age at which a request gives up its place, since a search may take any time.
const slowRequest = 250 * time.Millisecond

// share is the requests of one kind.
type share struct {
	underWay []startedRequest
	// turns has the clients whose requests wait, in the order in which they go next.
	turns []*Client
}

type startedRequest struct {
	request *Request
	at      time.Duration
}

type waitingRequest struct {
	request *Request
	start   func()
}

// inTurn has start make the request's calls, at the end of a turn of the loop that has room for them.
func (r *Request) inTurn(kind costlyKind, start func()) {
	s, queue := &r.gateway.shares[kind], &r.client.waiting[kind]
	if len(*queue) == 0 {
		s.turns = append(s.turns, r.client)
	}
	*queue = append(*queue, waitingRequest{r, start})
}

// flushShares starts the requests that there is room for.
func (g *Gateway) flushShares() {
	g.mergeTops()
	for kind := range costlyKinds {
		s, slow := &g.shares[kind], slowRequest
		if kind == largeTop {
			slow = slowLargeTop
		}
		s.underWay = slices.DeleteFunc(s.underWay, func(r startedRequest) bool { return r.request.ended || g.env.Now()-r.at >= slow })
		for len(s.turns) > 0 && len(s.underWay) < mostUnderWay[kind] {
			client := s.turns[0]
			s.turns[0], s.turns = nil, s.turns[1:]
			queue := &client.waiting[kind]
			next := (*queue)[0]
			(*queue)[0], *queue = waitingRequest{}, (*queue)[1:]
			if len(*queue) > 0 {
				s.turns = append(s.turns, client)
			} else {
				*queue = nil
			}
			s.start(next)
		}
	}
}

func (s *share) start(w waitingRequest) {
	r := w.request
	if r.ended && !r.Op.Writes() {
		return
	}
	w.start()
	switch {
	case r.ended: // the answer may still tell of claims that its client has won
		r.withdrawCalls()
	case !r.waitsFor(r.gateway.links.IsStuck): // a shard that is down must not hold up the others
		s.underWay = append(s.underWay, startedRequest{r, r.gateway.env.Now()})
	}
}
