package gateway

import (
	"slices"
	"time"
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
	// A tally is the count of one bag, and a listing that of all bags.
	tally
	listing
	// A valuePiece is the read of one.
	valuePiece
	costlyKinds
)

var mostUnderWay = [costlyKinds]int{largePage: 6, search: 128, largeTop: 4, tally: 256, listing: 4, valuePiece: 16}

// slowRequest is the age at which a request gives up its place, since a search may take any time.
const slowRequest = 250 * time.Millisecond

// slowLargeTop is slowRequest for a large top.
const slowLargeTop = 10 * time.Second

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

	for kind := range costlyKinds {
		s, slow := &g.shares[kind], slowRequest
		if kind == largeTop {
			slow = slowLargeTop
		}
		s.underWay = slices.DeleteFunc(s.underWay, func(r startedRequest) bool { return r.request.ended || g.env.Now()-r.at >= slow })
		for len(s.turns) > 0 && len(s.underWay) < mostUnderWay[kind] && g.fanned.used < g.fanned.limit {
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
	if !r.ended {
		w.start()
	}
	if r.ended {
		return
	}
	r.gateway.fanned.requests = append(r.gateway.fanned.requests, r)
	r.weighCalls()
	if !r.waitsFor(r.gateway.links.IsStuck) { // a shard that is down must not hold up the others
		s.underWay = append(s.underWay, startedRequest{r, r.gateway.env.Now()})
	}
}

// fanned is the memory that the calls of costly reads hold at their leaders. A slow read gives up its
// place among those under way, but not this.
type fanned struct {
	account
	requests []*Request
}

func (r *Request) weigh(bytes int) {
	r.gateway.fanned.used += bytes - r.weight
	r.weight = bytes
}

// weighCalls leaves out the shards that are down, which hold nothing.
func (r *Request) weighCalls() {
	calls := 0
	for _, call := range r.calls {
		if call.Waiting() && !r.gateway.links.IsStuck(call.Shard()) {
			calls++
		}
	}
	r.weigh(fannedBytes(calls, len(r.Pattern)))
}

func (g *Gateway) reweighFanned() {
	g.fanned.requests = slices.DeleteFunc(g.fanned.requests, func(r *Request) bool { return r.ended })
	for _, r := range g.fanned.requests {
		r.weighCalls()
	}
}
