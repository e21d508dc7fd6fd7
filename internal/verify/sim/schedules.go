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

// In half of the runs, the campaign's jobs and results have priorities, its jobs have delays, and a client
// keeps changing their priorities. The campaign's own audit and waits then cover those. Another client plays
// rounds that each have one right result, with tuples ("urgent", number, priority, true).

type schedules struct {
	used bool
	// clockJumped is set once a calendar has been wrong, after which a tuple may fall due early.
	clockJumped bool
	// elsewhere is a keyed space that tuples are moved to.
	elsewhere uint64
}

var anyUrgent = encode("urgent", tuple.Int, tuple.Int, true)

func (s *simulation) startSchedules(t *world.Task, c *client) {
	s.schedules.used = s.Chance(0.5)
	if !s.schedules.used {
		return
	}
	elsewhere := admin.Space{Name: "elsewhere", Keys: map[string]int{"urgent": 1}}
	if s.isWide() && s.Chance(0.7) {
		elsewhere.Keys = nil
	}
	s.schedules.elsewhere = c.createSpace(t, elsewhere).ID
	if example := encode("urgent", 0, 0, true); s.isWide() {
		s.bagOf(s.schedules.elsewhere, example)
		s.pinOrder(t, s.space, example)
	}
	var steering wire.Request
	s.actor(s.newClient(), func(t *world.Task, c *client) {
		if len(steering.Cursor) == 0 {
			steering = wire.Request{Space: s.space, Pattern: encode("job", tuple.Int), ToPriority: new(s.somePriority()), Walk: s.Chance(0.5)}
		}
		steering.Cursor = s.move(t, c, steering).Cursor
		t.Sleep(0, time.Second)
	})
	s.actor(s.newClient(), func(t *world.Task, c *client) {
		world.Pick(s.World, s.serveInOrder, s.awaitDelayed, s.moveAwayAndBack)(t, c)
		t.Sleep(0, 300*time.Millisecond)
	})
	s.startSteady(t, c)
}

func (s *simulation) somePriority() uint8 { return world.Pick[uint8](s.World, 0, 1, 5, 9) }

func (s *simulation) someSchedule() wire.Schedule {
	if !s.schedules.used {
		return wire.Schedule{}
	}
	return wire.Schedule{Priority: s.somePriority(), DelayMillis: world.Pick[uint64](s.World, 0, 0, 1, 400)}
}

func (s *simulation) move(t *world.Task, c *client, request wire.Request) *wire.Reply {
	request.Op, request.Max = wire.OpMove, 3
	reply := c.insist(t, request)
	if reply.Code != "" {
		s.unexpected("a move", reply)
	}
	s.counts["tuples moved"] += int(reply.Count)
	return reply
}

// moveInSteps is for matches that nobody else touches, so its counts must add up.
func (s *simulation) moveInSteps(t *world.Task, c *client, request wire.Request) {
	waiting, moved := c.do(t, wire.Request{Op: wire.OpCount, Space: request.Space, Pattern: request.Pattern}).Count, uint64(0)
	for request.Walk = true; ; t.Sleep(0, s.Net.Latency) {
		reply := s.move(t, c, request)
		if moved, request.Cursor = moved+reply.Count, reply.Cursor; reply.EndsWalk() {
			break
		}
	}
	s.require(moved == waiting, "a move has miscounted", func() string { return fmt.Sprint(moved, " of ", waiting) })
	s.counts["moves in steps"]++
}

// writeUrgent stores tuples at nearly the same time, and returns their priorities, highest first.
func (s *simulation) writeUrgent(t *world.Task, c *client) (priorities []uint8) {
	var outs []wire.Request
	for number := range 5 {
		priority := s.somePriority()
		priorities = append(priorities, priority)
		outs = append(outs, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: wire.Schedule{Priority: priority}.Before(encode("urgent", number, priority, true))})
	}
	s.insistOnAll(t, c, outs)
	return descending(priorities)
}

func descending(priorities []uint8) []uint8 {
	slices.Sort(priorities)
	slices.Reverse(priorities)
	return priorities
}

// expectOrder reads and then takes one tuple after another. Every other take must find the best match by itself.
func (s *simulation) expectOrder(t *world.Task, c *client, want []uint8) {
	var read, taken []uint8
	for {
		first := c.do(t, wire.Request{Op: wire.OpRdp, Space: s.space, Pattern: anyUrgent})
		if first.Count == 0 {
			break
		}
		read = append(read, uint8(decodeAll(first.Tuples)[0][2].(int64)))
		pattern := [][]byte{anyUrgent, first.Tuples}[len(taken)%2]
		taken = append(taken, c.do(t, wire.Request{Op: wire.OpIn, Space: s.space, Pattern: pattern}).Priority)
	}
	if !s.keepsOrder() {
		read, taken = want, descending(taken) // A read and the take after it may look at different shards.
	}
	s.require(slices.Equal(read, want) && slices.Equal(taken, want), "priorities were not kept", func() string {
		return fmt.Sprintf("written as %v, read as %v and taken as %v", want, read, taken)
	})
	s.counts["rounds of priorities"]++
}

func (s *simulation) serveInOrder(t *world.Task, c *client) { s.expectOrder(t, c, s.writeUrgent(t, c)) }

func (s *simulation) moveAwayAndBack(t *world.Task, c *client) {
	priorities := s.writeUrgent(t, c)
	for _, way := range [][2]uint64{{s.space, s.schedules.elsewhere}, {s.schedules.elsewhere, s.space}} {
		s.followMovedTuple(t, c, way[0], way[1])
		request := wire.Request{Space: way[0], ToSpace: way[1], Pattern: anyUrgent}
		if s.Chance(0.5) {
			s.moveInSteps(t, c, request)
			continue
		}
		for s.move(t, c, request).Count > 0 {
			t.Sleep(0, s.Net.Latency)
		}
	}
	s.expectOrder(t, c, priorities)
}

// followMovedTuple looks for a tuple in its old space and then in its new one, while a batch is moved.
func (s *simulation) followMovedTuple(t *world.Task, c *client, from, to uint64) {
	followed := c.do(t, wire.Request{Op: wire.OpRdp, Space: from, Pattern: anyUrgent}).Tuples
	if len(followed) == 0 {
		return
	}
	move := c.start(wire.Request{Op: wire.OpMove, Space: from, ToSpace: to, Pattern: anyUrgent, Max: 3}, s.someTimeout())
	for isFound := true; isFound && move.open(); {
		isFound = c.do(t, wire.Request{Op: wire.OpRdp, Space: from, Pattern: followed}).Count > 0
		s.require(isFound || c.do(t, wire.Request{Op: wire.OpRdp, Space: to, Pattern: followed}).Count > 0,
			"a moved tuple was in neither space", func() string { return fmt.Sprint(decodeAll(followed)) })
		t.Sleep(0, s.Net.Latency)
	}
	move.wait(t)
}

func (s *simulation) awaitDelayed(t *world.Task, c *client) {
	const delay = 500 * time.Millisecond
	schedule, began := wire.Schedule{Priority: s.somePriority(), DelayMillis: uint64(delay.Milliseconds())}, s.Now()
	s.insistOnAll(t, c, []wire.Request{{Op: wire.OpOut, Space: s.space, Tuples: schedule.Before(encode("urgent", 0, schedule.Priority, true))}})
	wait := c.start(wire.Request{Op: wire.OpWait, Space: s.space, Pattern: anyUrgent}, delay/2).wait(t)
	count := c.do(t, wire.Request{Op: wire.OpCount, Space: s.space, Pattern: anyUrgent})
	s.require(wait.Code != "" && count.Count+count.Claimed == 1 && count.Claimed == count.Delayed, "a delayed tuple was overlooked", func() string {
		return fmt.Sprintf("the wait ended with %q, and the count is %d, %d and %d", wait.Code, count.Count, count.Claimed, count.Delayed)
	})
	c.do(t, wire.Request{Op: wire.OpRd, Space: s.space, Pattern: anyUrgent})
	s.require(s.Now()-began >= delay || s.schedules.clockJumped, "a tuple fell due early", func() string { return fmt.Sprint("after ", s.Now()-began) })
	s.expectOrder(t, c, []uint8{schedule.Priority})
	s.counts["delays awaited"]++
}
