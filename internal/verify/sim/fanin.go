package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/put"
	"github.com/shardline/shardline/internal/protocol/admin"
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
	// formerMembers is 1 if the last member leaves its group by being parked. It is then requeued as an ordinary job.
	formerMembers uint64
	// endsElsewhere is set if a member ends in another space, where a wait in this one does not see it.
	endsElsewhere bool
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
	} else if request.Op == wire.OpOut && f.isWide() && f.keepsMembers() {
		var signature tuple.Signature
		if len(members) > 0 {
			signature = tuple.AppendSignature(nil, tuple.Fields(members, nil))
		}
		request.Attempt = put.GroupHint(uint32(f.Rand.IntN(f.shape.shards)), signature) // A hint may be of any age.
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
		f.expectNoLastJob(t)
	}
	f.atOnce(t, time.Millisecond, endLast, func(t *world.Task) {
		f.must(t, wire.Request{Op: wire.OpRd, Pattern: anyLastJob})
		f.expectNoMember(t)
		f.expect(t, wire.OpCount, encode("partial", f.round), f.results, "a group's last job came before its results")
	}, func(t *world.Task) {
		f.must(t, wire.Request{Op: wire.OpWait, Pattern: anyMember})
		if !f.endsElsewhere {
			f.expect(t, wire.OpRdp, anyLastJob, 1, "a wait saw a gap before a group's last job")
		}
	})
	f.expect(t, wire.OpInp, anyLastJob, 1, "a group's last job was lost")
	f.expect(t, wire.OpInp, anyLastJob, 0, "a group's last job came twice")
}

// beginMember takes one member as far as its last step, and returns that.
func (f *fanIn) beginMember(t *world.Task) (end func(*world.Task)) {
	f.formerMembers = 0
	f.sendOnDetour(t)
	claim, member := f.claim(t, anyMember)
	park := func(t *world.Task) {
		f.must(t, wire.Request{Op: wire.OpFail, Claim: claim})
		for f.must(t, wire.Request{Op: wire.OpRequeue, Pattern: anyMember}).Count == 0 {
			t.Sleep(0, f.pace)
		}
	}
	cancel := func(t *world.Task) { f.cancel(t, member) }
	switch f.Rand.IntN(4) {
	case 0:
		f.must(t, wire.Request{Op: wire.OpRelease, Claim: claim, DelayMillis: f.someSchedule().DelayMillis})
		return cancel
	case 1:
		if f.allowParked {
			f.formerMembers = 1
			return func(t *world.Task) { park(t); cancel(t) }
		}
		park(t)
		claim, _ = f.claim(t, member)
	case 2:
		if f.keepsMembers() && f.Chance(0.3) {
			f.must(t, wire.Request{Op: wire.OpRelease, Claim: claim})
			other := f.moveAway(t, member)
			f.endsElsewhere = true
			return func(t *world.Task) { f.c.admin(t, admin.DropSpace, other) }
		}
	}
	f.results++
	return func(t *world.Task) {
		f.must(t, wire.Request{Op: wire.OpFinish, Claim: claim, Tuples: encode("partial", f.round)})
	}
}

// cancel waits for a member that is delayed. Version 5 holds its group until the slot's next request, and so gets an undo that keeps it.
func (f *fanIn) cancel(t *world.Task, member []byte) {
	mayHold := !f.refusesTakes()
	var reply *wire.Reply
	for reply == nil || reply.Count == 0 {
		f.must(t, wire.Request{Op: wire.OpRd, Pattern: member})
		reply = f.must(t, wire.Request{Op: wire.OpInp, Pattern: member, Discard: true})
	}
	if take := f.c.calls[reply.Slot]; mayHold && take.reply == reply {
		f.c.undo(take, 1).wait(t)
	}
}

func (f *fanIn) expectNoLastJob(t *world.Task) {
	f.expect(t, wire.OpRdp, anyLastJob, 0, "a group's last job came early")
}

func (f *fanIn) expectNoMember(t *world.Task) {
	found := f.must(t, wire.Request{Op: wire.OpCount, Pattern: anyMember})
	f.require(found.Claimed == 0 && max(found.Count, found.Parked) <= f.formerMembers, "a member exists beside its last job", func() string {
		return fmt.Sprintf("%d waiting, %d claimed and %d parked in round %d", found.Count, found.Claimed, found.Parked, f.round)
	})
}

// refusesTakes reports whether all nodes are at a version in which no member can be taken.
func (f *fanIn) refusesTakes() bool {
	return !slices.ContainsFunc(f.servers, func(v *server) bool { return versionAt(v) < wire.Version6 })
}

// keepsMembers reports whether all nodes are at a version in which members stay in their groups through moves.
func (f *fanIn) keepsMembers() bool {
	return !slices.ContainsFunc(f.servers, func(v *server) bool { return versionAt(v) < wire.Version5 })
}

// sendOnDetour may move the waiting members out of their bag and bring them back, or try to take them.
func (f *fanIn) sendOnDetour(t *world.Task) {
	switch choice := f.Rand.IntN(6); {
	case !f.keepsMembers():
	case choice == 0:
		other := f.moveAway(t, anyMember)
		t.Sleep(0, f.pace)
		f.expectNoLastJob(t)
		f.moveAll(t, other.ID, f.space, anyMember)
		f.c.admin(t, admin.DropSpace, other)
	case choice == 1 && f.refusesTakes():
		take := wire.Request{Op: wire.OpInp, Space: f.space, Pattern: anyMember, Max: world.Pick[uint32](f.World, 1, 3)}
		if f.Chance(0.3) {
			take.Name = f.newName()
		}
		reply := f.c.insist(t, take)
		f.require(reply.Count == 0, "a member was taken", f.openCalls)
		if reply.Code == string(errcode.Invalid) {
			f.counts["takes of members refused"]++
		}
	}
}

func (f *fanIn) moveAway(t *world.Task, pattern []byte) admin.Space {
	other := f.c.createSpace(t, admin.Space{Name: f.newName()})
	f.moveAll(t, f.space, other.ID, pattern)
	return admin.Space{ID: other.ID}
}

func (f *fanIn) moveAll(t *world.Task, from, to uint64, pattern []byte) {
	for f.c.mustInsist(t, wire.Request{Op: wire.OpMove, Space: from, ToSpace: to, Pattern: pattern, Max: 3}).Count > 0 {
		f.counts["members moved"]++
	}
}
