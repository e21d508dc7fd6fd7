package sim

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// tripsForAnAnswer bounds the round trips between two answers to a client, with the client's own.
const tripsForAnAnswer = 12

// overTheBound has the operations that still need more. A cap takes two changes of the catalog with a vote between
// them, and a move without a cursor is a named open take and then a shipment.
var overTheBound = map[string]bool{"cap": true, "named move without a cursor": true}

// spareTrips allows for one more read: a poll that comes just too early, or a wait for a shard's barrier.
const spareTrips = 2

// layout is that of a user's bag of jobs.
type layout string

const orderedBag, keyedBag, wideBag layout = "ordered", "keyed", "wide"

// tripBudget is the most round trips that an operation may take in a calm cluster, whatever the number of shards.
type tripBudget struct {
	name        string
	layout      layout
	jobs, trips int
	// prepare runs while the network is still fast. It returns the operation.
	prepare func(u *timedUser) func()
}

// timedUser has a client and a space of its own.
type timedUser struct {
	*wideScript
	space admin.Space
	jobs  int
	// waits has the start and the end of each wait for an answer.
	waits [][2]time.Duration
}

// longestWait counts only the time from then on.
func (u *timedUser) longestWait(since time.Duration) (longest time.Duration) {
	for _, wait := range u.waits {
		longest = max(longest, wait[1]-max(wait[0], since))
	}
	return longest
}

func TestEveryOperationKeepsToItsBudgetOfRoundTrips(t *testing.T) {
	for _, shards := range []int{64, 256} {
		for _, roundTrip := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond} {
			t.Run(fmt.Sprint(shards, " shards, ", roundTrip), func(t *testing.T) {
				const memoryBytes = 256 << 20 // With the usual amount, calls to so many shards wait for room.
				playAtADistanceWith(t, 1, shards, memoryBytes, func(w *wideScript) { w.checkBudgets(t, tripBudgets(), roundTrip) })
			})
		}
	}
}

func (w *wideScript) checkBudgets(t *testing.T, budgets []tripBudget, roundTrip time.Duration) {
	atOnce := int(roundTrip / (100 * time.Millisecond)) // More would wait for each other at the shards' logs and barriers.
	prepared, ended, isSlow := 0, 0, false
	for i, b := range budgets {
		w.Spawn(func(task *world.Task) {
			u := &timedUser{wideScript: &wideScript{w.simulation, task, w.newClientAt(w.operator.only)}}
			u.store(b.layout, b.jobs)
			operation := b.prepare(u)
			prepared++
			task.Await(forever, func() bool { return isSlow && i < ended+atOnce })
			began := w.Now()
			operation()
			name, trips, forAnAnswer := fmt.Sprintf("%s (%s, %d jobs)", b.name, b.layout, b.jobs), (w.Now()-began)/roundTrip, u.longestWait(began)/roundTrip
			t.Logf("%s: %d trips, and %d for one answer", name, trips, forAnAnswer)
			assert.LessOrEqual(t, int(trips), b.trips+spareTrips, name)
			if !overTheBound[b.name] {
				assert.LessOrEqual(t, int(forAnAnswer), tripsForAnAnswer, name)
			}
			ended++
		})
	}
	w.require(w.task.Await(time.Minute, func() bool { return prepared == len(budgets) }), "a preparation is stuck", w.openCalls)
	w.slowDown(roundTrip)
	isSlow = true
	w.require(w.task.Await(1000*roundTrip, func() bool { return ended == len(budgets) }), "an operation is stuck", w.openCalls)
}

func (u *timedUser) newSpace(layout layout) admin.Space {
	space := admin.Space{Name: u.newName()}
	if layout == keyedBag {
		space.Keys = map[string]int{"job": 1}
	}
	return u.operator.createSpace(u.task, space)
}

// store gives the user a space with so many jobs.
func (u *timedUser) store(layout layout, jobs int) {
	u.space, u.jobs = u.newSpace(layout), jobs
	if layout == wideBag {
		u.do(bagSetting(u.space.ID, keyedJob, admin.BagChoice{Width: admin.Wide})(u.operator.readVersion(u.task)))
		u.task.Sleep(time.Second, time.Second)
		for i := range min(jobs, 64) {
			u.do(wire.Request{Op: wire.OpOut, Tuples: encode("job", i), Attempt: &wire.Attempt{Number: 1, Shard: uint32(i)}})
		}
		u.do(wire.Request{Op: wire.OpOut, Tuples: someJobs(64, jobs)})
		return
	}
	u.do(wire.Request{Op: wire.OpOut, Tuples: someJobs(0, jobs)})
}

func someJobs(from, to int) (tuples []byte) {
	for i := from; i < to; i++ {
		tuples = append(tuples, encode("job", i)...)
	}
	return tuples
}

// do makes a request that must succeed.
func (u *timedUser) do(request wire.Request) *wire.Reply {
	reply := u.try(request)
	if reply.Code != "" {
		u.unexpected(describe(&request), reply)
	}
	return reply
}

func (u *timedUser) try(request wire.Request) *wire.Reply {
	request.Space = u.space.ID
	began := u.Now()
	reply := u.operator.insist(u.task, request)
	u.waits = append(u.waits, [2]time.Duration{began, u.Now()})
	return reply
}

func (u *timedUser) expect(count uint64, want int) {
	u.require(count == uint64(want), fmt.Sprint("an operation has had ", count, " tuples, and not ", want), u.openCalls)
}

// pages follows a request's cursor to its end.
func (u *timedUser) pages(request wire.Request) (count uint64) {
	for {
		reply := u.do(request)
		count, request.Cursor = count+reply.Count, reply.Cursor
		if request.Walk && reply.EndsWalk() || !request.Walk && len(reply.Cursor) == 0 {
			return count
		}
	}
}

func (u *timedUser) claim(job int) *wire.ClaimID {
	return &u.do(wire.Request{Op: wire.OpClaim, Pattern: encode("job", job), Lease: &wire.Lease{Tries: 1}}).Claims[0]
}

// claimAll returns batches of claims, each from one shard.
func (u *timedUser) claimAll(jobs int) (batches [][]wire.ClaimID) {
	for jobs > 0 {
		claims := u.do(wire.Request{Op: wire.OpClaim, Pattern: keyedJob, Max: uint32(jobs), Lease: &wire.Lease{Tries: 1}}).Claims
		batches, jobs = append(batches, claims), jobs-len(claims)
	}
	return batches
}

func (u *timedUser) admin(command string, request any) {
	body, _ := json.Marshal(request) // plain data
	u.do(wire.Request{Op: wire.OpAdmin, Name: command, Body: body})
}

// set reads a version and makes a setting, as the libraries do. A try that the catalog's lost leader has logged conflicts with its repeat.
func (u *timedUser) set(change setting) {
	for {
		request := change(u.operator.readVersion(u.task))
		if reply := u.try(request); reply.Code == "" {
			return
		} else if reply.Code != string(errcode.Conflict) {
			u.unexpected(describe(&request), reply)
		}
	}
}
