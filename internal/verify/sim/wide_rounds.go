package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// These rounds change a bag's width at the very moment that matters, which the owner in widths.go seldom hits.

// mostFreshBags stays under limits.SpaceBags.
const mostFreshBags = 200

// meetWidening has outs and as many takes meet a new bag as it becomes wide. Some are sent twice under one name, and some
// clients move to another node meanwhile. Each tuple must reach one taker.
func (s *simulation) meetWidening(t *world.Task, _ *client) {
	w := &s.wideWork
	name := fmt.Sprint("fresh ", min(w.freshBags, mostFreshBags))
	w.freshBags++
	bag := s.bagOf(s.space, apart(name, 0, "x"))
	bag.isPinned = true
	var clients []*client
	var steps []func(*world.Task)
	var want, taken []int64
	send := func(t *world.Task, request wire.Request) *wire.Reply {
		c := s.newClient()
		clients = append(clients, c)
		t.Await(time.Second, func() bool { return c.conn != nil && c.conn.welcomed })
		if s.Chance(0.4) {
			s.After(s.Between(0, 2*time.Millisecond), world.Pick(s.World, c.loseReplies, func() { c.trouble(s.Between(0, 100*time.Millisecond)) }))
		}
		return c.mustInsist(t, request)
	}
	sendOnceOrTwice := func(t *world.Task, request wire.Request) [][]any {
		t.Sleep(0, world.Pick(s.World, 0, 100*time.Millisecond))
		var replies [][][]any
		senders := []func(*world.Task){func(t *world.Task) { reply := send(t, request); replies = append(replies, decodeAll(reply.Tuples)) }}
		if s.Chance(0.6) {
			request.Name, senders = s.newName(), append(senders, senders[0])
		}
		s.atOnce(t, 60*time.Millisecond, senders...)
		s.require(fmt.Sprint(replies[0]) == fmt.Sprint(replies[len(replies)-1]), "a name has two answers", func() string { return fmt.Sprint(replies) })
		return replies[0]
	}
	for number := range int64(1 + s.Rand.IntN(3)) {
		// The gateway spreads only a large named out.
		out := wire.Request{Op: wire.OpOut, Space: s.space, Tuples: apart(name, number, string(make([]byte, world.Pick(s.World, 1, 5000))))}
		take := wire.Request{Op: wire.OpIn, Space: s.space, Pattern: bag.signature.Pattern()}
		want = append(want, number)
		steps = append(steps, func(t *world.Task) { sendOnceOrTwice(t, out) }, func(t *world.Task) {
			for _, values := range sendOnceOrTwice(t, take) {
				taken = append(taken, values[1].(int64))
			}
		})
	}
	s.atOnce(t, 150*time.Millisecond, append(steps, func(t *world.Task) { s.setWidth(t, bag, admin.Wide) })...)
	for _, values := range clients[0].scan(t, apartFields(name, tuple.Int, tuple.String)...) {
		taken = append(taken, values[1].(int64))
	}
	slices.Sort(taken)
	s.require(slices.Equal(taken, want), "a widening has lost or doubled a tuple", func() string { return fmt.Sprint(name, " gave ", taken) })
	s.dismiss(clients)
	s.setWidth(t, bag, admin.Ordered)
	s.counts["widenings met"]++
}

// loseReplies lets the client's requests run, and has it repeat them elsewhere a little later.
func (c *client) loseReplies() {
	if c.conn != nil {
		c.conn.down += forever
		c.s.After(c.s.Between(0, 150*time.Millisecond), c.reconnect)
	}
}

// atOnce starts each step within some time, and returns when all have ended.
func (s *simulation) atOnce(t *world.Task, within time.Duration, steps ...func(*world.Task)) {
	pending := len(steps)
	for _, step := range steps {
		s.Spawn(func(t *world.Task) {
			t.Sleep(0, within)
			step(t)
			pending--
		})
	}
	t.Await(forever, func() bool { return pending == 0 })
}

func (s *simulation) dismiss(clients []*client) {
	for _, c := range clients {
		c.die()
	}
	s.clients = slices.DeleteFunc(s.clients, func(c *client) bool { return slices.Contains(clients, c) })
}

// outlastDraining orders a bag to drain while its only tuple is out of sight, and then requires that tuple.
func (s *simulation) outlastDraining(t *world.Task, c *client) {
	w := &s.wideWork
	w.loners++
	loner, pattern := apart("loner", w.loners, false), apart("loner", tuple.Int, false)
	bag := s.bagOf(s.space, loner)
	bag.isPinned = true
	must := func(request wire.Request) *wire.Reply {
		request.Space = s.space
		return c.mustInsist(t, request)
	}
	drain := func(bag *knownBag) {
		s.setWidth(t, bag, admin.Ordered)
		t.Sleep(0, 500*time.Millisecond)
	}
	claim := func() *wire.ClaimID {
		lease := &wire.Lease{Millis: uint64(forever.Milliseconds()), Detached: true, Tries: 1}
		id := must(wire.Request{Op: wire.OpClaim, Pattern: pattern, Lease: lease}).Claims[0]
		c.forget(heldJob{claim: id})
		return &id
	}
	s.setWidth(t, bag, admin.Wide)
	t.Sleep(0, 60*time.Millisecond)
	story := world.Pick(s.World, "claimed", "delayed", "parked", "undone", "moved")
	var schedule wire.Schedule
	if story == "delayed" {
		schedule.DelayMillis = 500
	}
	must(wire.Request{Op: wire.OpOut, Tuples: schedule.Before(loner)})
	switch story {
	case "claimed":
		held := claim()
		drain(bag)
		must(wire.Request{Op: wire.OpRelease, Claim: held})
	case "delayed":
		drain(bag)
		must(wire.Request{Op: wire.OpRd, Pattern: pattern})
	case "parked":
		must(wire.Request{Op: wire.OpFail, Claim: claim()})
		drain(bag)
		for request := (wire.Request{Op: wire.OpRequeue, Pattern: pattern, Max: 10, Walk: true}); ; {
			if request.Cursor = must(request).Cursor; len(request.Cursor) == 0 {
				break
			}
		}
	case "undone":
		take := c.start(wire.Request{Op: wire.OpIn, Space: s.space, Pattern: pattern}, forever)
		take.wait(t)
		drain(bag)
		if reply := c.undo(take, 0).wait(t); reply.Code != "" {
			s.unexpected("an undo beside a drain", reply)
		}
	case "moved":
		there := s.bagOf(w.elsewhere, loner)
		there.isPinned = true
		s.setWidth(t, there, world.Pick(s.World, admin.Wide, admin.Ordered))
		s.moveAll(t, c, s.space, w.elsewhere, pattern)
		drain(bag)
		s.atOnce(t, 0, func(t *world.Task) { s.setWidth(t, there, admin.Ordered) }, func(t *world.Task) { s.moveAll(t, c, w.elsewhere, s.space, pattern) })
	}
	if reply := must(wire.Request{Op: wire.OpInp, Pattern: pattern, Max: 2}); string(reply.Tuples) != string(loner) {
		s.unexpected(fmt.Sprint("the take of a tuple that was ", story, " beside a drain"), reply)
	}
	s.counts["tuples "+story+" beside a drain"]++
}

func (s *simulation) moveAll(t *world.Task, c *client, from, to uint64, pattern []byte) {
	for s.move(t, c, wire.Request{Space: from, ToSpace: to, Pattern: pattern}).Count > 0 {
		t.Sleep(0, s.Net.Latency)
	}
}
