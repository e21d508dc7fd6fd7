package sim

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func TestNoTakeGetsAMember(t *testing.T) {
	t.Parallel()
	playScript(t, 3, func(s *simulation, task *world.Task, c *client) {
		expectRefusal := func(take *call) {
			reply := take.wait(task)
			s.require(reply.Count == 0 && reply.Code == string(errcode.Invalid), "a member was taken", func() string { return describe(&take.request) })
		}
		open := encode(tuple.String, tuple.Int)
		// These wait before the group is written, and none may keep the member from the claim behind them.
		var blocked []*call
		for _, pattern := range [][]byte{anyMember, open} {
			for _, name := range []string{"", s.newName()} {
				blocked = append(blocked, s.newClient().start(wire.Request{Op: wire.OpIn, Space: s.space, Pattern: pattern, Name: name}, forever))
			}
		}
		task.Sleep(time.Second, time.Second)
		worker := s.newClient()
		claim := worker.start(wire.Request{Op: wire.OpClaim, Space: s.space, Pattern: anyMember}, forever)
		task.Sleep(time.Second, time.Second)
		c.must(task, wire.Request{Op: wire.OpOut, Tuples: new(wire.Schedule).AppendGroup(nil, encode("last"), encode("member", 1))})
		s.require(task.Await(progressTime, func() bool { return !claim.open() }), "a member was taken", s.openCalls)
		worker.must(task, wire.Request{Op: wire.OpRelease, Claim: &claim.reply.Claims[0]})
		for _, take := range blocked {
			expectRefusal(take)
		}

		for _, pattern := range [][]byte{anyMember, open} {
			for _, name := range []string{"", s.newName(), wire.DrainName(s.newName(), 0)} {
				expectRefusal(c.start(wire.Request{Op: wire.OpInp, Space: s.space, Pattern: pattern, Name: name, Max: 10}, forever))
			}
		}
		s.require(c.must(task, wire.Request{Op: wire.OpRdp, Pattern: encode("last")}).Count == 0, "a refused take ended a group", s.openCalls)

		canceller := s.newClient()
		s.require(canceller.must(task, wire.Request{Op: wire.OpInp, Pattern: open, Max: 10, Discard: true}).Count == 1, "a cancel left a member", s.openCalls)
		canceller.die()
		last := c.start(wire.Request{Op: wire.OpRd, Space: s.space, Pattern: encode("last")}, time.Second).wait(task)
		s.require(last.Count == 1, "a cancelled member holds its group", s.openCalls)
	})
}
