package sim

import (
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// fanIn is one group at a time, whose members end in every way that there is.
type fanIn struct {
	*simulation
	c           *client
	round       int
	allowParked bool
	results     uint64
}

var anyMember, anyLastJob = encode("member", tuple.Int), encode("last", tuple.Int)

func (s *simulation) startFanIn() {
	if !s.Chance(0.5) {
		return
	}
	var rounds int
	s.actor(s.newClient(), func(t *world.Task, c *client) {
		rounds++
		f := &fanIn{simulation: s, c: c, round: rounds, allowParked: s.Chance(0.5)}
		if members := s.Rand.IntN(4); f.write(t, members) {
			f.run(t, members)
			s.counts["groups ended"]++
		}
	})
}

// write reports false for a cluster that has not been upgraded yet.
func (f *fanIn) write(t *world.Task, count int) bool {
	var members []byte
	for i := range count {
		members = append(members, encode("member", i)...)
	}
	schedule := f.someSchedule()
	schedule.AllowParked = f.allowParked
	request := wire.Request{Op: wire.OpOut, Space: f.space, Tuples: schedule.AppendGroup(nil, encode("last", f.round), members)}
	if f.Chance(0.5) {
		parent := encode("parent", f.round)
		f.c.insist(t, wire.Request{Op: wire.OpOut, Space: f.space, Tuples: parent})
		request.Op = wire.OpFinish
		request.Claim, _ = f.claim(t, parent)
	}
	if f.Chance(0.3) {
		request.Name = f.newName()
	}
	reply := f.c.insist(t, request)
	if reply.Code != "" && reply.Code != string(errcode.Version) {
		f.unexpected("the write of a group", reply)
	}
	return reply.Code == ""
}

func (f *fanIn) must(t *world.Task, request wire.Request) *wire.Reply {
	request.Space = f.space
	reply := f.c.insist(t, request)
	if reply.Code != "" {
		f.unexpected("a request for a group", reply)
	}
	return reply
}

func (f *fanIn) claim(t *world.Task, pattern []byte) (_ *wire.ClaimID, job []byte) {
	lease := &wire.Lease{Millis: uint64(time.Hour.Milliseconds()), Tries: 1, Detached: true}
	reply := f.must(t, wire.Request{Op: wire.OpClaim, Pattern: pattern, Lease: lease})
	return &reply.Claims[0], reply.Tuples
}

func (f *fanIn) expect(t *world.Task, op wire.Op, pattern []byte, want uint64, problem string) {
	got := f.must(t, wire.Request{Op: op, Pattern: pattern}).Count
	f.require(got == want, problem, func() string { return fmt.Sprintf("%d of %v in round %d", got, decodeAll(pattern), f.round) })
}

func (f *fanIn) run(t *world.Task, members int) {
	endLast := func(*world.Task) {}
	for range members {
		endLast(t)
		endLast = f.beginMember(t)
		f.expect(t, wire.OpRdp, anyLastJob, 0, "a group's last job came early")
	}
	f.atOnce(t, time.Millisecond, endLast, func(t *world.Task) {
		f.must(t, wire.Request{Op: wire.OpRd, Pattern: anyLastJob})
		f.expect(t, wire.OpCount, encode("partial", f.round), f.results, "a group's last job came before its results")
	}, func(t *world.Task) {
		f.must(t, wire.Request{Op: wire.OpWait, Pattern: anyMember})
		f.expect(t, wire.OpRdp, anyLastJob, 1, "a wait saw a gap before a group's last job")
	})
	f.expect(t, wire.OpInp, anyLastJob, 1, "a group's last job was lost")
	f.expect(t, wire.OpInp, anyLastJob, 0, "a group's last job came twice")
}

// beginMember takes one member as far as its last step, and returns that.
func (f *fanIn) beginMember(t *world.Task) (end func(*world.Task)) {
	claim, member := f.claim(t, anyMember)
	park := func(t *world.Task) {
		f.must(t, wire.Request{Op: wire.OpFail, Claim: claim})
		for f.must(t, wire.Request{Op: wire.OpRequeue, Pattern: anyMember}).Count == 0 {
			t.Sleep(0, f.pace)
		}
	}
	cancel := func(t *world.Task) { f.must(t, wire.Request{Op: wire.OpIn, Pattern: member}) }
	switch f.Rand.IntN(4) {
	case 0:
		f.must(t, wire.Request{Op: wire.OpRelease, Claim: claim, DelayMillis: f.someSchedule().DelayMillis})
		return cancel
	case 1:
		if f.allowParked {
			return func(t *world.Task) { park(t); cancel(t) }
		}
		park(t)
		claim, _ = f.claim(t, member)
	}
	f.results++
	return func(t *world.Task) {
		f.must(t, wire.Request{Op: wire.OpFinish, Claim: claim, Tuples: encode("partial", f.round)})
	}
}
