package sim

import (
	"crypto/sha256"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// manyJobs gives every shard a few.
const manyJobs = 600

// tripBudgets has a row for each operation, and for each layout and size of bag that takes it down another path.
func tripBudgets() []tripBudget {
	take := func(op wire.Op, name string) wire.Request { return wire.Request{Op: op, Name: name, Pattern: keyedJob} }
	read := func(op wire.Op) wire.Request { return wire.Request{Op: op, Pattern: keyedJob} }
	top := wire.Request{Op: wire.OpTop, Pattern: keyedJob, Field: 1, Max: 200}
	add := wire.Request{Op: wire.OpUpdate, Updates: []wire.Update{{Kind: wire.Add, Pattern: keyedJob, Field: 1, Operand: encode(1), Initial: encode("job", 0)}}}
	group := wire.Request{Op: wire.OpOut, Tuples: wire.Schedule{}.AppendGroup(nil, encode("last", 1), someJobs(0, manyJobs))}
	cancel := wire.Request{Op: wire.OpInp, Area: wire.Delayed, OrWaiting: true, Walk: true}
	reprioritise := wire.Request{Op: wire.OpMove, ToPriority: new(uint8(1)), Walk: true}
	return []tripBudget{
		{"out", keyedBag, 0, 3, asking(wire.Request{Op: wire.OpOut, Tuples: someJobs(0, manyJobs)}, 0)},
		{"named out", wideBag, 0, 3, asking(wire.Request{Op: wire.OpOut, Name: "n", Tuples: someJobs(0, manyJobs)}, 0)},
		{"out within a quota", keyedBag, 0, 6, outWithinAQuota},
		{"group", keyedBag, 0, 6, asking(group, 0)},
		{"end of a group", keyedBag, 0, 6, endingAGroup},

		{"inp", orderedBag, 0, 3, asking(take(wire.OpInp, ""), 0)},
		{"named claim", orderedBag, manyJobs, 3, asking(take(wire.OpClaim, "n"), 1)},
		{"inp", keyedBag, 0, 7, asking(take(wire.OpInp, ""), 0)},
		{"inp", keyedBag, 1, 8, asking(take(wire.OpInp, ""), 1)},
		{"inp", wideBag, 0, 9, asking(take(wire.OpInp, ""), 0)},
		{"in", wideBag, manyJobs, 8, asking(take(wire.OpIn, ""), 1)},
		{"claim", keyedBag, manyJobs, 6, asking(take(wire.OpClaim, ""), 1)},
		{"named inp", keyedBag, 0, 9, asking(take(wire.OpInp, "n"), 0)},
		{"named inp", wideBag, 0, 11, asking(take(wire.OpInp, "n"), 0)},
		{"named inp", wideBag, 1, 10, asking(take(wire.OpInp, "n"), 1)},
		{"named claim", keyedBag, manyJobs, 9, asking(take(wire.OpClaim, "n"), 1)},

		{"rdp", keyedBag, 0, 7, asking(read(wire.OpRdp), 0)},
		{"rd", keyedBag, 1, 5, asking(read(wire.OpRd), 1)},
		{"rdp", wideBag, 0, 11, asking(read(wire.OpRdp), 0)},
		{"count", keyedBag, manyJobs, 3, asking(read(wire.OpCount), manyJobs)},
		{"count", wideBag, 0, 7, asking(read(wire.OpCount), 0)},
		{"top", keyedBag, manyJobs, 5, asking(top, 200)},
		{"top", wideBag, manyJobs, 5, asking(top, 200)},
		{"watch", keyedBag, manyJobs, 7, watchingAll},

		{"update", orderedBag, 1, 3, asking(add, 1)},
		{"update", wideBag, 0, 9, asking(add, 1)},
		{"update", wideBag, 1, 9, asking(add, 1)},

		{"finish", keyedBag, 1, 6, finishingWithEffects},
		{"release", keyedBag, 1, 3, ending(wire.OpRelease)},
		{"fail", keyedBag, 1, 3, ending(wire.OpFail)},
		{"renew", keyedBag, 1, 3, ending(wire.OpRenew)},
		{"save", keyedBag, 1, 3, savingAState},
		{"put and get of a value", keyedBag, 0, 9, puttingAndGetting},
		{"list of values", keyedBag, 0, 5, listingValues},

		{"wait", orderedBag, 1, 7, waiting(wire.OpFinish, wire.CampaignDone)},
		{"wait", keyedBag, 1, 8, waiting(wire.OpFinish, wire.CampaignDone)},
		{"wait with a parked job", wideBag, 1, 7, waiting(wire.OpFail, wire.CampaignParked)},

		{"scan", keyedBag, 5, 6, paging(read(wire.OpScan), nil)},
		{"scan", keyedBag, manyJobs, 5, paging(read(wire.OpScan), nil)},
		{"scan", wideBag, manyJobs, 12, paging(read(wire.OpScan), nil)},
		{"held", keyedBag, 5, 10, paging(read(wire.OpHeld), claimFirst)},
		{"held", keyedBag, manyJobs, 5, paging(read(wire.OpHeld), claimFirst)},
		{"cancel", keyedBag, 0, 3, paging(cancel, nil)},
		{"cancel", keyedBag, manyJobs, 6, paging(cancel, nil)},
		{"requeue", keyedBag, manyJobs, 6, paging(wire.Request{Op: wire.OpRequeue, Walk: true}, parkFirst)},
		{"move to a priority", keyedBag, manyJobs, 9, paging(reprioritise, nil)},
		{"move to a space", keyedBag, 5, 12, paging(wire.Request{Op: wire.OpMove, Walk: true}, aimAtNewSpace)},
		{"move to a space", keyedBag, manyJobs, 12, paging(wire.Request{Op: wire.OpMove, Walk: true}, aimAtNewSpace)},
		{"named move without a cursor", keyedBag, 1, 14, movingOneBatch},
		{"named move without a cursor", keyedBag, 0, 9, movingOneBatch},

		{"pause", keyedBag, 5, 8, changing(func(u *timedUser) setting { return pauseSetting(admin.Pause, u.space.Name, keyedJob) })},
		{"quota", keyedBag, manyJobs, 12, changing(func(u *timedUser) setting { return quotaSetting(u.space.Name, 1<<30) })},
		{"width", orderedBag, manyJobs, 14, choosing(admin.BagChoice{Width: admin.Wide})},
		{"cap", orderedBag, manyJobs, 18, choosing(admin.BagChoice{Keep: 10, Confirm: true})},
		{"cap", wideBag, manyJobs, 19, choosing(admin.BagChoice{Keep: 10, Confirm: true})},
		{"new space", orderedBag, 0, 3, commanding(admin.CreateSpace, func(u *timedUser) any { return admin.Space{Name: u.newName()} })},
		{"drop", keyedBag, manyJobs, 10, commanding(admin.DropSpace, func(u *timedUser) any { return u.space })},
		{"empty", keyedBag, manyJobs, 11, commanding(admin.EmptySpace, func(u *timedUser) any { return u.space })},
		{"list of bags", keyedBag, manyJobs, 4, commanding(admin.ListBags, func(*timedUser) any { return nil })},
	}
}

// asking is a single request, whose reply must have this count.
func asking(request wire.Request, count int) func(*timedUser) func() {
	return func(u *timedUser) func() {
		return func() { u.expect(u.do(request).Count, count) }
	}
}

// paging follows a request's cursor through all the user's jobs. prepare may be nil.
func paging(request wire.Request, prepare func(*timedUser, *wire.Request)) func(*timedUser) func() {
	return func(u *timedUser) func() {
		if request.Pattern, request.Max = keyedJob, limits.BatchTuples; prepare != nil {
			prepare(u, &request)
		}
		return func() { u.expect(u.pages(request), u.jobs) }
	}
}

func claimFirst(u *timedUser, _ *wire.Request) { u.claimAll(u.jobs) }

func aimAtNewSpace(u *timedUser, move *wire.Request) { move.ToSpace = u.newSpace(keyedBag).ID }

func parkFirst(u *timedUser, _ *wire.Request) {
	for _, claims := range u.claimAll(u.jobs) {
		group := wire.Group{Ending: wire.EndFail}
		for _, claim := range claims {
			group.Claims = append(group.Claims, claim.Secret)
		}
		u.do(wire.Request{Op: wire.OpSettle, Shard: claims[0].Shard, Groups: []wire.Group{group}})
	}
}

// movingOneBatch is what HTTP does without a cursor.
func movingOneBatch(u *timedUser) func() {
	return asking(wire.Request{Op: wire.OpMove, Name: "n", Pattern: keyedJob, Max: limits.BatchTuples, ToSpace: u.newSpace(keyedBag).ID}, u.jobs)(u)
}

func watchingAll(u *timedUser) func() {
	return func() {
		request := wire.Request{Op: wire.OpWatch, Pattern: keyedJob}
		for seen := 0; seen < u.jobs; {
			reply := u.do(request)
			seen, request.Cursor = seen+int(reply.Count), reply.Cursor
		}
	}
}

func outWithinAQuota(u *timedUser) func() {
	u.set(quotaSetting(u.space.Name, 1<<30))
	return func() { u.do(wire.Request{Op: wire.OpOut, Tuples: someJobs(0, manyJobs)}) }
}

func endingAGroup(u *timedUser) func() {
	u.do(wire.Request{Op: wire.OpOut, Tuples: wire.Schedule{}.AppendGroup(nil, encode("last", 1), someJobs(0, 1))})
	claim := u.claim(0)
	return func() {
		u.do(wire.Request{Op: wire.OpFinish, Claim: claim})
		u.expect(u.do(wire.Request{Op: wire.OpIn, Pattern: encode("last", 1)}).Count, 1)
	}
}

func ending(op wire.Op) func(*timedUser) func() {
	return func(u *timedUser) func() {
		claim := u.claim(0)
		return func() { u.do(wire.Request{Op: op, Claim: claim}) }
	}
}

func finishingWithEffects(u *timedUser) func() {
	best := wire.Update{Kind: wire.KeepMax, Pattern: encode("best", tuple.Int), Field: 1, Operand: encode("best", 2), Initial: encode("best", 1)}
	finish := wire.Request{Op: wire.OpFinish, Claim: u.claim(0), Tuples: someJobs(1, manyJobs), Updates: []wire.Update{best}}
	return func() { u.do(finish) }
}

func savingAState(u *timedUser) func() {
	claim := u.claim(0)
	save := wire.Request{Op: wire.OpSettle, Shard: claim.Shard, Saves: []wire.Save{{Claim: claim.Secret, Serial: 1, State: []byte("state")}}}
	return func() { u.expect(uint64(len(u.do(save).Unsaved)), 0) }
}

func (u *timedUser) putValue() *wire.Value {
	value, hash := u.do(wire.Request{Op: wire.OpBeginPut, Body: keptBytes}).Values[0], sha256.Sum256(keptBytes)
	value.Size, value.Hash = uint64(len(keptBytes)), hash[:]
	u.do(wire.Request{Op: wire.OpSealPut, Value: &value})
	return &value
}

func puttingAndGetting(u *timedUser) func() {
	return func() {
		u.expect(uint64(len(u.do(wire.Request{Op: wire.OpGetPiece, Value: u.putValue()}).Piece())), len(keptBytes))
	}
}

func listingValues(u *timedUser) func() {
	const values = 20
	for range values {
		u.putValue()
	}
	return func() {
		listed := u.do(wire.Request{Op: wire.OpValues}).Values
		for more := listed; len(listed) < values && len(more) > 0; listed = append(listed, more...) { // A page ends before a silent shard.
			more = u.do(wire.Request{Op: wire.OpValues, Value: &listed[len(listed)-1]}).Values
		}
		u.expect(uint64(len(listed)), values)
	}
}

// waiting asks for the verdict on a campaign whose one job has ended in this way.
func waiting(op wire.Op, want string) func(*timedUser) func() {
	return func(u *timedUser) func() {
		u.do(wire.Request{Op: op, Claim: u.claim(0)})
		return func() {
			verdict := u.do(wire.Request{Op: wire.OpWait, Pattern: keyedJob, Judging: &wire.Judging{}}).Verdict
			u.require(verdict.Ending == want, "a campaign has ended as "+verdict.Ending, u.openCalls)
		}
	}
}

func changing(change func(*timedUser) setting) func(*timedUser) func() {
	return func(u *timedUser) func() {
		return func() { u.set(change(u)) }
	}
}

func choosing(choice admin.BagChoice) func(*timedUser) func() {
	return changing(func(u *timedUser) setting { return bagSetting(u.space.ID, keyedJob, choice) })
}

func commanding(command string, body func(*timedUser) any) func(*timedUser) func() {
	return func(u *timedUser) func() {
		return func() { u.admin(command, body(u)) }
	}
}
