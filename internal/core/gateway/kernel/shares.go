package kernel

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/memory"
)

// Some requests cost the cluster far more than they cost their client. A gateway has only so many of each kind
// under way, and its clients take turns at starting the next. So their answers cannot fill the connections
// that small requests use, and a client with thousands waiting delays another by one. A request waits
// for one turn, however many shards and pages it then needs.

// CostlyKind is a kind of costly request.
type CostlyKind int

const (
	// A LargePage may be answered with a megabyte, and a search may examine many tuples for a small answer.
	LargePage CostlyKind = iota
	Search
	LargeTop
	// A Tally is the count of one bag, and a listing that of all bags.
	Tally
	Listing
	// A ValuePiece is the read of one.
	ValuePiece
	costlyKinds
)

// MostUnderWay is how many requests of each kind may run at once.
var MostUnderWay = [costlyKinds]int{LargePage: 6, Search: 128, LargeTop: 4, Tally: 256, Listing: 4, ValuePiece: 16}

// SlowRequest is the age at which a request gives up its place, since a search may take any time.
const SlowRequest = 250 * time.Millisecond

// slowLargeTop is SlowRequest for a large top.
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

// InTurn queues a costly request. Once there is room for another of its kind, start makes its calls.
func (r *Request) InTurn(kind CostlyKind, start func()) {
	s, queue := &r.Gateway.shares[kind], &r.Client.waiting[kind]
	if len(*queue) == 0 {
		s.turns = append(s.turns, r.Client)
	}
	*queue = append(*queue, waitingRequest{r, start})
}

// FlushShares starts the requests that there is room for.
func (g *Gateway) FlushShares() {

	for kind := range costlyKinds {
		s, slow := &g.shares[kind], SlowRequest
		if kind == LargeTop {
			slow = slowLargeTop
		}
		s.underWay = slices.DeleteFunc(s.underWay, func(r startedRequest) bool { return r.request.ended || g.Env.Now()-r.at >= slow })
		for len(s.turns) > 0 && len(s.underWay) < MostUnderWay[kind] && g.fanned.Used < g.fanned.Limit {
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
	r.Gateway.fanned.requests = append(r.Gateway.fanned.requests, r)
	r.weighCalls()
	if !r.waitsFor(r.Gateway.Links.IsStuck) { // a shard that is down must not hold up the others
		s.underWay = append(s.underWay, startedRequest{r, r.Gateway.Env.Now()})
	}
}

// fanned is the memory that the calls of costly reads hold at their leaders. A slow read gives up its
// place among those under way, but not this.
type fanned struct {
	memory.Account
	requests []*Request
}

func (r *Request) weigh(bytes int) {
	r.Gateway.fanned.Used += bytes - r.weight
	r.weight = bytes
}

// weighCalls leaves out the shards that are down, which hold nothing.
func (r *Request) weighCalls() {
	calls := 0
	for _, call := range r.calls {
		if call.Waiting() && !r.Gateway.Links.IsStuck(call.Shard()) {
			calls++
		}
	}
	r.weigh(memory.FannedBytes(calls, len(r.Pattern)))
}

func (g *Gateway) reweighFanned() {
	g.fanned.requests = slices.DeleteFunc(g.fanned.requests, func(r *Request) bool { return r.ended })
	for _, r := range g.fanned.requests {
		r.weighCalls()
	}
}
