package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func TestGroupsEndOnFullDisks(t *testing.T) {
	t.Parallel()
	playScript(t, 3, func(s *simulation, task *world.Task, c *client) {
		const groups = 8
		member := func(group int) []byte { return encode(fmt.Sprint("member", group)) }
		last := func(group int) []byte { return encode(fmt.Sprint("last", group)) }
		other := c.createSpace(task, admin.Space{Name: "other"}).ID
		for group := range groups {
			c.must(task, wire.Request{Op: wire.OpOut, Tuples: wire.Schedule{}.AppendGroup(nil, last(group), slices.Repeat(member(group), 3))})
		}
		for _, v := range s.servers {
			v.Disk.NearlyFull++
		}
		task.Sleep(10*time.Second, 10*time.Second)
		for group := range groups {
			moved := c.do(task, wire.Request{Op: wire.OpMove, Space: s.space, ToSpace: other, Pattern: member(group)})
			s.require(moved.Code == string(errcode.DiskFull), "the disks are not full", s.openCalls)
			for range 3 {
				claim := c.must(task, wire.Request{Op: wire.OpClaim, Pattern: member(group)}).Claims[0]
				c.must(task, wire.Request{Op: wire.OpFinish, Claim: &claim})
			}
			for _, request := range []wire.Request{{Op: wire.OpWait, Pattern: member(group)}, {Op: wire.OpIn, Pattern: last(group)}} {
				request.Space = s.space
				s.require(c.start(request, progressTime).wait(task).Code == "", "a full disk holds back a last job", s.openCalls)
			}
		}
	})
}

func TestAFinishDoesNotWaitForTheLastJobOfAnother(t *testing.T) {
	t.Parallel()
	_, err := perform(0, nil, func(s *simulation, t *world.Task) {
		o, _ := s.newOutage(t)
		o.begin()
		c, plain := s.newClientAt(o.gateway), encode("k", o.up[0], "plain")
		claim := func(pattern []byte) *wire.ClaimID {
			return &o.serve(c, wire.Request{Op: wire.OpClaim, Pattern: pattern}).Claims[0]
		}
		finish := func(claim *wire.ClaimID, effects []byte) *call {
			return c.start(wire.Request{Op: wire.OpFinish, Space: s.space, Claim: claim, Tuples: effects}, forever)
		}
		o.serve(c, wire.Request{Op: wire.OpOut, Tuples: slices.Repeat(plain, 3)})
		for range 2 {
			finish(claim(plain), wire.Schedule{}.AppendGroup(nil, encode("k", o.down[0], "last"), slices.Repeat(encode("k", o.up[0], o.heavy()), 25)))
		}
		ends := func(call *call) bool { return t.Await(progressTime, func() bool { return !call.open() }) }
		members := encode("k", o.up[0], tuple.Bytes)
		for ends(finish(claim(members), nil)) {
			t.Sleep(50*time.Millisecond, 50*time.Millisecond)
		}
		member, other := claim(members), claim(plain)
		c.conn.holdBack(100 * time.Millisecond) // Both finishes then come in one turn.
		ofMember := finish(member, nil)
		s.require(ends(finish(other, nil)), "a finish waits for another's last job", s.openCalls)
		s.require(!ends(ofMember), "nothing bounds the reports", s.openCalls)
	})
	require.NoError(t, err)
}
