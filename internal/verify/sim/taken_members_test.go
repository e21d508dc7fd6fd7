package sim

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func TestHowLongATakenMemberHoldsItsGroup(t *testing.T) {
	t.Parallel()
	playScript(t, 3, func(s *simulation, task *world.Task, c *client) {
		takeMember := func(taker *client) *call {
			c.must(task, wire.Request{Op: wire.OpOut, Tuples: new(wire.Schedule).AppendGroup(nil, encode("last", 1), encode("member", 1))})
			take := taker.start(wire.Request{Op: wire.OpIn, Space: s.space, Pattern: anyMember}, forever)
			take.wait(task)
			return take
		}
		expectAfter := func(wait time.Duration, lastJobs uint64, problem string) {
			task.Sleep(wait, wait)
			s.require(c.must(task, wire.Request{Op: wire.OpInp, Pattern: anyLastJob}).Count == lastJobs, problem, s.openCalls)
		}
		taker := s.startClient(&client{confirms: true})
		take := takeMember(taker)
		expectAfter(90*time.Second, 0, "a group went on without a slow taker")
		taker.undo(take, 1).wait(task)
		expectAfter(time.Second, 1, "a confirmed take holds its group")

		takeMember(c)
		expectAfter(5*time.Second, 1, "a client that never confirms holds its group")

		take = takeMember(taker)
		expectAfter(2*time.Second, 0, "a group went on without its taker")
		taker.conn.write(&wire.Request{Op: wire.OpPing, Slot: take.request.Slot, Seq: take.request.Seq})
		expectAfter(2*time.Second, 0, "a notice of delivery left no time for an undo")
		expectAfter(3*time.Second, 1, "a member that was delivered holds its group")

		takeMember(taker)
		taker.cutLink(time.Hour)
		expectAfter(55*time.Second, 0, "a group went on during a brief outage")
		expectAfter(30*time.Second, 1, "a taker that has vanished holds its group")

		takeMember(c)
		for _, v := range s.servers {
			v.Kill()
		}
		for _, v := range s.servers {
			v.start()
		}
		expectAfter(15*time.Second, 1, "a client that never confirms holds its group after its node has died")
	})
}

func TestADrainHoldsItsMembersGroupsWhileItIsConnected(t *testing.T) {
	t.Parallel()
	playScript(t, 3, func(s *simulation, task *world.Task, c *client) {
		drain := s.startClient(&client{confirms: true})
		expectAfter := func(wait time.Duration, lastJobs uint64, problem string) {
			task.Sleep(wait, wait)
			s.require(c.must(task, wire.Request{Op: wire.OpInp, Pattern: anyLastJob}).Count == lastJobs, problem, s.openCalls)
		}
		stall := func(number uint64) wire.Request {
			c.must(task, wire.Request{Op: wire.OpOut, Tuples: new(wire.Schedule).AppendGroup(nil, encode("last", 1), encode("member", 1))})
			take := wire.Request{Op: wire.OpInp, Pattern: anyMember, Name: wire.DrainName("slow", number)}
			drain.must(task, take)
			expectAfter(90*time.Second, 0, "a group went on without a slow drain")
			return take
		}
		take := stall(0)
		take.Op = wire.OpAcknowledge
		drain.must(task, take)
		expectAfter(time.Second, 1, "an acknowledged take holds its group")

		stall(1)
		drain.cutLink(time.Hour)
		expectAfter(85*time.Second, 1, "a drain that has vanished holds its group")
	})
}
