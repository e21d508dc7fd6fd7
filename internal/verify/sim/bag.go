package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// bag is the ledger of plain tuples, (kind, number, padding), each with its own number.
type bag struct {
	items []*item // by number
	// nones are the probes that found no match. They are judged at the end, when it is
	// known who took what.
	nones    []none
	rankings []ranking
	// sleepers are blocked requests with no time-out.
	sleepers []*call
	// namedTakes counts those that have no answer yet.
	namedTakes int
}

const never = time.Duration(1<<63 - 1)

var kinds = []string{"a", "b", "c", "d"}

type item struct {
	encoded []byte
	refused bool
	// It is surely there from stored until takeBegan, and surely gone after takeEnded.
	stored, takeBegan, takeEnded time.Duration
}

type none struct {
	pattern      *tuple.Pattern
	began, ended time.Duration
}

func (s *simulation) startBag() {
	// With more takers than givers the bag is mostly empty, which is the hard case.
	givers, takers := 1+s.Rand.IntN(3), 2+s.Rand.IntN(5)
	c := s.newClient()
	for i := range givers + takers + 1 {
		if s.Chance(0.7) {
			c = s.newClient()
		}
		switch {
		case i < givers:
			s.actor(c, s.give)
		case i < givers+takers:
			s.actor(c, s.take)
		default:
			s.actor(c, s.read)
		}
	}
}

func (s *simulation) give(t *world.Task, c *client) {
	request := wire.Request{Op: wire.OpOut, Space: s.space}
	var items []*item
	for range world.Pick(s.World, 1, 1, 1, 3) {
		padding := strings.Repeat("x", world.Pick(s.World, 0, 0, 10, 300, 3000))
		it := &item{stored: never, takeBegan: never, takeEnded: never}
		it.encoded = encode(world.Pick(s.World, kinds...), len(s.bag.items), padding)
		items, s.bag.items, request.Tuples = append(items, it), append(s.bag.items, it), append(request.Tuples, it.encoded...)
	}
	if s.Chance(0.3) {
		request.Name = s.newName()
	}
	switch reply := c.do(t, request); {
	case reply.Code == "":
		for _, it := range items {
			it.stored = s.Now()
		}
		if request.Name != "" {
			reply = s.anyClient().do(t, request)
			if reply.Code != "" {
				s.unexpected("a repeat of a named out", reply)
			}
		}
	case reply.Code == string(errcode.DiskFull):
		for _, it := range items {
			it.refused = true
		}
	case reply.Code != string(errcode.OutcomeUnknown) || len(items) == 1: // a full disk may refuse a part
		s.unexpected("an out", reply)
	}
}

const sharedClients = 3

// anyClient returns one of the first few clients, which never die.
func (s *simulation) anyClient() *client {
	return s.clients[s.Rand.IntN(min(sharedClients, len(s.clients)))]
}

// somePattern returns a directed or open pattern. Only a narrow one may name an item.
func (s *simulation) somePattern(narrow bool) []byte {
	kind, number := any(world.Pick(s.World, kinds...)), any(tuple.Int)
	if s.Chance(0.6) {
		kind = world.Pick(s.World, tuple.String, tuple.String, tuple.Any)
	}
	if narrow && s.Chance(0.25) {
		number = max(0, len(s.bag.items)+2-s.Rand.IntN(10))
	} else if s.Chance(0.4) {
		number = s.someRange(narrow)
	}
	return encode(kind, number, world.Pick(s.World, tuple.String, tuple.String, tuple.String, tuple.Any))
}

func (s *simulation) someTimeout() time.Duration {
	return s.Between(0, world.Pick(s.World, 2*time.Millisecond, 100*time.Millisecond, 2*time.Second))
}

// block starts a request that may wait for a match, sometimes with no time-out.
func (s *simulation) block(c *client, request wire.Request) *call {
	if s.Chance(0.7) && !s.paused || request.Op == wire.OpInp || request.Op == wire.OpRdp {
		return c.start(request, s.someTimeout())
	}
	call, pattern := c.start(request, forever), tuple.MustParsePattern(request.Pattern)
	call.rightlyBlocked = func() bool {
		return !slices.ContainsFunc(s.bag.items, func(it *item) bool {
			return it.stored != never && it.takeBegan == never && pattern.Matches(it.encoded)
		})
	}
	s.bag.sleepers = append(s.bag.sleepers, call)
	return call
}

func (b *bag) cancelSleepers() {
	for _, call := range b.sleepers {
		call.cancel()
	}
	b.sleepers = nil
}

func (s *simulation) take(t *world.Task, c *client) {
	request := wire.Request{Op: world.Pick(s.World, wire.OpIn, wire.OpInp), Space: s.space, Max: world.Pick[uint32](s.World, 0, 0, 0, 3)}
	named, began := s.Chance(0.3), s.Now()
	request.Pattern = s.somePattern(!named || request.Op == wire.OpInp)
	var reply *wire.Reply
	if named {
		request.Name = s.newName()
		reply = s.takeByName(t, c, request)
	} else {
		reply = s.block(c, request).wait(t)
	}
	for _, it := range s.matched(&request, began, reply) {
		if it.takeBegan != never {
			s.Failf("%.12v was taken twice, from %v and from %v", decodeAll(it.encoded), it.takeBegan, began)
		}
		it.takeBegan, it.takeEnded = began, s.Now()
		s.counts["tuples taken"]++
	}
}

// takeByName runs a named take from two clients, at once or in turn. Both must get one answer.
func (s *simulation) takeByName(t *world.Task, c *client, request wire.Request) *wire.Reply {
	untilAnswered := func(t *world.Task, c *client) *wire.Reply {
		for {
			if reply := s.block(c, request).wait(t); reply.Code != string(errcode.Timeout) {
				return reply
			}
		}
	}
	s.bag.namedTakes++
	var first, second *wire.Reply
	lag := world.Pick(s.World, time.Millisecond, 100*time.Millisecond, time.Second)
	s.Spawn(func(t *world.Task) {
		t.Sleep(0, lag)
		second = untilAnswered(t, s.anyClient())
		t.Await(forever, func() bool { return first != nil })
		if first.Code != second.Code || !bytes.Equal(first.Tuples, second.Tuples) {
			s.Failf("%s has two answers: %q %.12v and %q %.12v", request.Name,
				first.Code, decodeAll(first.Tuples), second.Code, decodeAll(second.Tuples))
		}
		s.bag.namedTakes--
	})
	first = untilAnswered(t, c)
	return first
}

func (s *simulation) read(t *world.Task, c *client) {
	if s.Chance(0.25) {
		s.top(t, c)
		return
	}
	request := wire.Request{Op: world.Pick(s.World, wire.OpRd, wire.OpRdp, wire.OpRdp), Space: s.space, Pattern: s.somePattern(true)}
	began := s.Now()
	for _, it := range s.matched(&request, began, s.block(c, request).wait(t)) {
		if it.takeEnded < began {
			s.Failf("a read that began at %v found %.12v, which was taken by %v", began, decodeAll(it.encoded), it.takeEnded)
		}
	}
}

// matched checks the answer to a take or read, and returns its items.
func (s *simulation) matched(request *wire.Request, began time.Duration, reply *wire.Reply) (items []*item) {
	if reply.Code == string(errcode.Timeout) {
		return nil
	}
	pattern, probe := tuple.MustParsePattern(request.Pattern), request.Op == wire.OpInp || request.Op == wire.OpRdp
	for _, values := range decodeAll(reply.Tuples) {
		number, _ := values[1].(int64)
		if int(number) >= len(s.bag.items) || !bytes.Equal(encode(values...), s.bag.items[number].encoded) || !pattern.Matches(encode(values...)) {
			s.unexpected(describe(request), reply)
			return nil
		}
		items = append(items, s.bag.items[number])
	}
	if reply.Code != "" || len(items) != int(reply.Count) || len(items) > int(max(request.Max, 1)) || len(items) == 0 && !probe {
		s.unexpected(describe(request), reply)
	}
	if len(items) == 0 {
		s.counts["nones"]++
		s.bag.nones = append(s.bag.nones, none{pattern, began, s.Now()})
	}
	return items
}

// finishBag feeds the named takes, which no time-out can close.
func (s *simulation) finishBag(t *world.Task, c *client) {
	s.require(t.Await(campaignTime, func() bool {
		s.give(t, c)
		s.bag.cancelSleepers()
		return s.bag.namedTakes == 0
	}), "named takes are stuck", s.openCalls)
}

func (s *simulation) auditBag(t *world.Task, c *client) {
	left := map[int64]int{}
	for _, values := range c.scan(t, tuple.String, tuple.Int, tuple.String) {
		left[values[1].(int64)]++
	}
	for number, it := range s.bag.items {
		copies := left[int64(number)]
		if it.takeBegan != never {
			copies++
		}
		s.require(copies <= 1 && (copies == 1 || it.stored == never) && (copies == 0 || !it.refused), "the books do not balance", func() string {
			return fmt.Sprintf("%.12v exists %d times; stored at %v, refused %v, taken from %v", decodeAll(it.encoded), copies, it.stored, it.refused, it.takeBegan)
		})
	}
	s.auditRankings()
	byArrival := slices.SortedStableFunc(slices.Values(s.bag.items), func(a, b *item) int { return cmp.Compare(a.stored, b.stored) })
	for _, n := range s.bag.nones {
		// "None" is wrong if at every moment of the probe some match was surely there.
		covered := n.began
		for _, it := range byArrival {
			if it.stored < covered && it.takeBegan > covered && n.pattern.Matches(it.encoded) {
				covered = it.takeBegan
			}
		}
		if covered > n.ended {
			s.Failf("a probe from %v to %v found none, and a match was there throughout", n.began, n.ended)
		}
	}
}
