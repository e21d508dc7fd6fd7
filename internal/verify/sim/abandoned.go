package sim

import (
	"fmt"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/undoid"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// abandoned is the ledger of tuples (kind, number, true, true), whose takers often leave before
// or just after their take has won. Each must end up with exactly one taker, or in the space.
type abandoned struct {
	// received counts, by number, how often a taker has kept the tuple.
	received []int
}

func (s *simulation) startAbandoning() {
	for range 1 + s.Rand.IntN(2) {
		s.actor(s.newClient(), s.takeAndLeave)
	}
}

// takeAndLeave needs a client of its own, so that a take's slot stays its own until the undo.
func (s *simulation) takeAndLeave(t *world.Task, c *client) {
	if s.Chance(0.6) {
		s.abandoned.received = append(s.abandoned.received, 0)
		out := wire.Request{Op: wire.OpOut, Space: s.space, Tuples: encode(world.Pick(s.World, "a", "b"), len(s.abandoned.received)-1, true, true)}
		if reply := c.insist(t, out); reply.Code != "" {
			s.unexpected("an out", reply)
		}
	}
	pattern := encode(world.Pick[any](s.World, "a", "b", tuple.String), tuple.Int, true, true)
	take := c.start(wire.Request{Op: world.Pick(s.World, wire.OpIn, wire.OpInp), Space: s.space, Pattern: pattern, Max: 3}, s.someTimeout())
	t.Await(s.someTimeout(), func() bool { return !take.open() })
	if !take.sent {
		take.wait(t)
	}
	kept := 0
	if !take.open() {
		taken := decodeAll(take.reply.Tuples)
		kept = s.Rand.IntN(len(taken) + 1)
		s.abandoned.receive(taken[:kept])
		if kept == len(taken) {
			return
		}
	}
	undo := c.undo(take, kept)
	if s.Chance(0.3) { // as another process does, if this one cannot wait
		name := undoid.Of(c.id, &undo.request)
		reply := s.anyClient().insist(t, wire.Request{Op: wire.OpInp, Space: s.space, Pattern: pattern, Name: name})
		if reply.Code != "" {
			s.unexpected("a take named after an undo", reply)
		}
		s.abandoned.receive(decodeAll(reply.Tuples))
	}
	if undo.wait(t); undo.reply.Code != "" {
		s.unexpected("an undo", undo.reply)
	}
	s.counts["tuples put back by an undo"] += int(undo.reply.Count)
}

func (a *abandoned) receive(tuples [][]any) {
	for _, values := range tuples {
		a.received[values[1].(int64)]++
	}
}

// undo gives a take's slot to its undo, whether or not the take has been answered.
func (c *client) undo(take *call, kept int) *call {
	r := &take.request
	undo := &call{client: c, began: c.s.Now(), sent: true, request: wire.Request{
		Op: wire.OpUndo, Slot: r.Slot, Seq: r.Seq + 1, Stamp: r.Stamp, Space: r.Space, Pattern: r.Pattern, Attempt: r.Attempt, Kept: uint32(kept),
	}}
	if take.open() {
		take.end(&wire.Reply{})
	}
	c.calls[r.Slot] = undo
	c.send(undo)
	return undo
}

func (s *simulation) auditAbandoned(t *world.Task, c *client) {
	s.abandoned.receive(c.scan(t, tuple.String, tuple.Int, true, true))
	for number, copies := range s.abandoned.received {
		s.require(copies == 1, "an abandoned take has lost or doubled a tuple", func() string {
			return fmt.Sprintf("number %d exists %d times", number, copies)
		})
	}
}
