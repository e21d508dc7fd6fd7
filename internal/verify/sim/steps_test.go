package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

var (
	keyedJob  = encode("job", tuple.Int)
	cancelAll = wire.Request{Op: wire.OpInp, Area: wire.Delayed, OrWaiting: true}
)

// playAtADistance runs a script whose client has a gateway of its own, which holds no replica.
func playAtADistance(t *testing.T, seed uint64, shards int, script func(*wideScript)) {
	playAtADistanceWith(t, seed, shards, 0, script)
}

func playAtADistanceWith(t *testing.T, seed uint64, shards int, memoryBytes int64, script func(*wideScript)) {
	t.Parallel()
	_, err := perform(seed, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 5, gateways: 1, replicas: 3, shards: shards, memoryBytes: memoryBytes, logBytes: 1 << 20, rebuildAfter: time.Hour}
		s.startServers()
		s.mend(task)
		task.Sleep(6*time.Second, 6*time.Second)
		s.space = 1
		script(&wideScript{s, task, s.newClientAt(s.servers[5])})
	})
	require.NoError(t, err)
}

// keyedSpace makes a space that spreads its jobs over all shards, and stores so many.
func (w *wideScript) keyedSpace(jobs int) uint64 {
	space := w.operator.createSpace(w.task, admin.Space{Name: fmt.Sprint("space", w.Now().Nanoseconds()), Keys: map[string]int{"job": 1}}).ID
	var tuples []byte
	for i := range jobs {
		tuples = append(tuples, encode("job", i)...)
	}
	w.operator.mustInsist(w.task, wire.Request{Op: wire.OpOut, Space: space, Tuples: tuples})
	return space
}

// slowDown makes every round trip take this long, and waits until the nodes are used to that.
func (w *wideScript) slowDown(roundTrip time.Duration) {
	w.Net.Latency, w.Net.Jitter = roundTrip/2, time.Millisecond
	w.task.Sleep(20*time.Second, 20*time.Second)
	w.countJobs(w.keyedSpace(0)) // This opens a stream to every shard.
}

func (w *wideScript) countJobs(space uint64) uint64 {
	return w.operator.mustInsist(w.task, wire.Request{Op: wire.OpCount, Space: space, Pattern: keyedJob}).Count
}

// walk makes all the steps of a request. longest is the longest wait for one answer.
func (w *wideScript) walk(request wire.Request) (count uint64, longest time.Duration) {
	request.Pattern, request.Max, request.Walk = keyedJob, limits.BatchTuples, true
	for {
		began := w.Now()
		reply := w.operator.mustInsist(w.task, request)
		count, longest, request.Cursor = count+reply.Count, max(longest, w.Now()-began), reply.Cursor
		if reply.EndsWalk() {
			return count, longest
		}
	}
}

// This is stricter than the table of budgets, which rounds down and gives the nodes more memory.
func TestMovesCancelsAndRequeuesKeepToTheirBudgetsOfRoundTrips(t *testing.T) {
	for _, shards := range []int{64, 256} {
		for _, roundTrip := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond} {
			t.Run(fmt.Sprint(shards, " shards, ", roundTrip), func(t *testing.T) {
				playAtADistance(t, 1, shards, func(w *wideScript) {
					type budget struct {
						name        string
						request     wire.Request
						jobs, trips int
					}
					var budgets []budget
					for _, jobs := range []int{0, 5, 600} {
						cancel, parked := cancelAll, w.keyedSpace(jobs)
						cancel.Space = w.keyedSpace(jobs)
						w.parkAll(parked, jobs)
						budgets = append(budgets,
							budget{"move to a space", wire.Request{Op: wire.OpMove, Space: w.keyedSpace(jobs), ToSpace: w.keyedSpace(0)}, jobs, 13},
							budget{"move to a priority", wire.Request{Op: wire.OpMove, Space: w.keyedSpace(jobs), ToPriority: new(uint8(1))}, jobs, 10},
							budget{"cancel", cancel, jobs, 7},
							budget{"requeue", wire.Request{Op: wire.OpRequeue, Space: parked}, jobs, 7})
					}
					w.slowDown(roundTrip)
					for _, b := range budgets {
						began := w.Now()
						count, longest := w.walk(b.request)
						trips, forAnAnswer := float64(w.Now()-began)/float64(roundTrip), float64(longest)/float64(roundTrip)
						t.Logf("%s of %d: %.1f trips, and %.1f for one answer", b.name, b.jobs, trips, forAnAnswer)
						require.EqualValues(t, b.jobs, count, b.name)
						require.LessOrEqual(t, trips, float64(b.trips), b.name)
						require.LessOrEqual(t, forAnAnswer, float64(tripsForAnAnswer), b.name)
						if b.request.ToSpace != 0 {
							require.EqualValues(t, b.jobs, w.countJobs(b.request.ToSpace))
						}
					}
				})
			})
		}
	}
}

func (w *wideScript) parkAll(space uint64, jobs int) {
	for i := range jobs {
		claim := w.operator.mustInsist(w.task, wire.Request{Op: wire.OpClaim, Space: space, Pattern: encode("job", i), Lease: &wire.Lease{Tries: 1}})
		w.operator.mustInsist(w.task, wire.Request{Op: wire.OpFail, Space: space, Claim: &claim.Claims[0]})
	}
}

func TestEqualMovesOnSlowLinksAllEnd(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			playAtADistance(t, seed+1, 64, func(w *wideScript) {
				move := wire.Request{Op: wire.OpMove, Space: w.keyedSpace(5), ToSpace: w.keyedSpace(0), Pattern: keyedJob, Max: 100}
				w.slowDown(400 * time.Millisecond)
				var calls []*call
				for range 8 {
					calls = append(calls, w.operator.start(move, 30*400*time.Millisecond))
				}
				for _, call := range calls {
					require.Empty(t, call.wait(w.task).Code)
				}
				require.EqualValues(t, 5, w.countJobs(move.ToSpace))
			})
		})
	}
}

func TestMovesThatUndoEachOtherEnd(t *testing.T) {
	playAtADistance(t, 1, 8, func(w *wideScript) {
		const jobs = 300
		a, b := w.keyedSpace(jobs), w.keyedSpace(jobs)
		for _, rivals := range [][]wire.Request{
			{{Space: a, ToPriority: new(uint8(1))}, {Space: a, ToPriority: new(uint8(2))}},
			{{Space: a, ToSpace: b}, {Space: b, ToSpace: a}},
		} {
			for i := range rivals {
				move := &rivals[i]
				move.Op, move.Pattern, move.Max, move.Walk = wire.OpMove, keyedJob, 40, true
			}
			w.alternate(rivals, jobs)
			require.EqualValues(t, 2*jobs, w.countJobs(a)+w.countJobs(b))
		}
	})
}

func TestNoMatchEscapesTheStepsByAnUpdateOrANewPriority(t *testing.T) {
	raise := wire.Request{Op: wire.OpMove, Pattern: encode("job", 9), ToPriority: new(uint8(5))}
	update := wire.Request{Op: wire.OpUpdate, Updates: []wire.Update{{Kind: wire.Add, Pattern: encode("job", 9), Field: 1, Operand: encode(1)}}}
	for name, c := range map[string]struct{ request, meanwhile wire.Request }{
		"cancel, priority":   {cancelAll, raise},
		"cancel, update":     {cancelAll, update},
		"space, priority":    {wire.Request{Op: wire.OpMove}, raise},
		"priority, update":   {wire.Request{Op: wire.OpMove, ToPriority: new(uint8(1))}, update},
		"priority, priority": {wire.Request{Op: wire.OpMove, ToPriority: new(uint8(1))}, raise},
	} {
		t.Run(name, func(t *testing.T) {
			playWideScript(t, 3, nil, func(w *wideScript) {
				for i := range 10 {
					w.operator.must(w.task, wire.Request{Op: wire.OpOut, Tuples: encode("job", i)})
				}
				request := c.request
				request.Space, request.Pattern, request.Walk = w.space, keyedJob, true
				if request.Op == wire.OpMove && request.ToPriority == nil {
					request.ToSpace = w.keyedSpace(0)
				}
				request.Cursor = w.operator.must(w.task, request).Cursor
				w.operator.must(w.task, c.meanwhile)
				count, _ := w.walk(request)
				require.EqualValues(t, 10, count)
			})
		})
	}
}

func TestARepeatOfANamedStepGetsTheSameCountAtAnyNode(t *testing.T) {
	playWideScript(t, 5, someNames(1), func(w *wideScript) {
		w.spread("bag0", 24)
		step := wire.Request{Op: wire.OpMove, Space: w.space, Pattern: encode("bag0", tuple.Int), ToPriority: new(uint8(1)), Max: 100, Walk: true}
		step.Cursor, step.Name = w.operator.must(w.task, step).Cursor, w.newName()
		w.leaveNoRoomForMoves()
		full := w.servers[4]
		full.Disk.NearlyFull++
		w.task.Sleep(5*time.Second, 5*time.Second)
		first := w.operator.must(w.task, step)
		require.True(t, first.Count > 0 && first.Count < 24, "only the shards with room have moved theirs: %d", first.Count)
		full.Disk.NearlyFull--
		w.task.Sleep(5*time.Second, 5*time.Second)
		again := w.newClientAt(w.servers[1]).must(w.task, step)
		require.Equal(t, first.Count, again.Count)
		step.Cursor, step.Name = again.Cursor, w.newName()
		require.EqualValues(t, 24, first.Count+w.operator.must(w.task, step).Count)
	})
}

// cancelBesideADeadHome returns how many matches the steps remove before one has to wait.
func (w *wideScript) cancelBesideADeadHome(name string, pattern []byte) (removed uint64) {
	cancel, survivor := cancelAll, w.stopHomeOf(name)
	cancel.Space, cancel.Pattern, cancel.Max, cancel.Walk = w.space, pattern, 3, true
	for {
		call := survivor.start(cancel, forever)
		if !w.task.Await(10*time.Second, func() bool { return !call.open() }) {
			return removed
		}
		w.require(call.reply.Code == "" && !call.reply.Walked, "a cancel has ended without a shard", w.openCalls)
		removed, cancel.Cursor = removed+call.reply.Count, call.reply.Cursor
	}
}

func TestTheStepsOfACancelEmptyTheLiveShardsWhileOthersAreDown(t *testing.T) {
	playWideScript(t, 5, someNames(1), func(w *wideScript) {
		const each = 4
		w.spread("bag0", 12*each)
		removed, live := w.cancelBesideADeadHome("bag0", encode("bag0", tuple.Int)), 0
		for shard := range uint32(12) {
			if w.hasMajority(shard) {
				live++
			}
		}
		require.Positive(t, live)
		require.EqualValues(t, live*each, removed)
	})
}

func (w *wideScript) hasMajority(shard uint32) bool {
	var replicas []topology.NodeID
	up := 0
	for _, v := range w.servers {
		if v.outages == 0 {
			if replicas = v.node.Cluster().View().Replicas(shard); slices.Contains(replicas, v.id) {
				up++
			}
		}
	}
	return 2*up > len(replicas)
}

func TestACancelStartsNoLastJobThatItMatchesWhileThatShardIsDown(t *testing.T) {
	for name, schedule := range map[string]wire.Schedule{"waiting members": {}, "delayed members": {DelayMillis: 3600_000}} {
		t.Run(name, func(t *testing.T) {
			playWideScript(t, 5, nil, func(w *wideScript) {
				for _, name := range someNames(12) { // These have their homes on many shards.
					w.operator.must(w.task, wire.Request{Op: wire.OpOut, Tuples: schedule.AppendGroup(nil, encode("last", 1), encode(name, 1))})
				}
				require.Positive(t, w.cancelBesideADeadHome("last", encode(tuple.String, tuple.Int)), "the live shards' members are left")
				w.restartAll()
				w.task.Sleep(10*time.Second, 10*time.Second)
				require.Zero(t, w.operator.mustInsist(w.task, wire.Request{Op: wire.OpCount, Space: w.space, Pattern: encode("last", 1)}).Count, "last jobs have started")
			})
		})
	}
}

func TestAMoveLeavesWhatAnotherHasMovedOnBeforeItsLastStep(t *testing.T) {
	playWideScript(t, 3, nil, func(w *wideScript) {
		w.operator.must(w.task, wire.Request{Op: wire.OpOut, Tuples: encode("job", 1)})
		move := wire.Request{Op: wire.OpMove, Space: w.space, Pattern: keyedJob, ToPriority: new(uint8(3)), Walk: true}
		for moved := uint64(0); moved == 0; {
			reply := w.operator.must(w.task, move)
			moved, move.Cursor = reply.Count, reply.Cursor
		}
		require.EqualValues(t, 1, w.operator.must(w.task, wire.Request{Op: wire.OpMove, Pattern: keyedJob, ToPriority: new(uint8(5))}).Count)
		again, _ := w.walk(move)
		require.Zero(t, again)
	})
}

func TestMovesBetweenTwoSpacesEndAlthoughTheirMatchesWereUpdated(t *testing.T) {
	playWideScript(t, 3, nil, func(w *wideScript) {
		spaces := [2]uint64{w.space, w.operator.createSpace(w.task, admin.Space{Name: "other"}).ID}
		var rivals []wire.Request
		for i, space := range spaces {
			for range 3 {
				w.operator.mustInsist(w.task, wire.Request{Op: wire.OpOut, Space: space, Tuples: encode("job", 1)})
			}
			move := wire.Request{Op: wire.OpMove, Space: space, ToSpace: spaces[1-i], Pattern: keyedJob, Max: 1, Walk: true}
			move.Cursor = w.operator.mustInsist(w.task, move).Cursor
			rivals = append(rivals, move)
			add := wire.Update{Kind: wire.Add, Pattern: keyedJob, Field: 1, Operand: encode(1)}
			w.operator.mustInsist(w.task, wire.Request{Op: wire.OpUpdate, Space: space, Updates: []wire.Update{add}})
		}
		w.alternate(rivals, 100)
	})
}

// alternate makes one step of each move in turn, which brings the others new matches, until all have ended.
func (w *wideScript) alternate(moves []wire.Request, mostSteps int) {
	for steps := 0; len(moves) > 0; steps++ {
		w.require(steps < mostSteps, "the moves do not end", w.openCalls)
		move := moves[0]
		reply := w.operator.mustInsist(w.task, move)
		w.require(reply.Count <= uint64(move.Max), "a step has moved more than it may", w.openCalls)
		if moves, move.Cursor = moves[1:], reply.Cursor; !reply.Walked {
			moves = append(moves, move)
		}
	}
}
