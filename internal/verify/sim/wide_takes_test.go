package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// wideScript is a calm cluster in which bags of a name and an int are wide.
type wideScript struct {
	*simulation
	task     *world.Task
	operator *client
}

func playWideScript(t *testing.T, nodes int, names []string, script func(*wideScript)) {
	t.Parallel()
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: nodes, replicas: 3, shards: 12, logBytes: 1 << 20, rebuildAfter: time.Hour}
		s.startServers()
		s.mend(task)
		task.Sleep(5*time.Second, 5*time.Second)
		s.space = 1
		w := &wideScript{s, task, s.newClientAt(s.servers[0])}
		for _, name := range names {
			w.operator.must(task, wire.Request{Op: wire.OpSetBag, Pattern: encode(name, tuple.Int), Body: []byte(`{"width":"wide"}`)})
		}
		task.Sleep(time.Second, time.Second)
		script(w)
	})
	require.NoError(t, err)
}

func (w *wideScript) within(limit time.Duration, c *client, request wire.Request) {
	request.Space = w.space
	call := c.start(request, forever)
	w.require(w.task.Await(limit, func() bool { return !call.open() }), "a request is stuck", w.openCalls)
	if call.reply.Code != "" || len(call.reply.Tuples) == 0 {
		w.unexpected("a request on a wide bag", call.reply)
	}
}

func (w *wideScript) spread(name string, count int) {
	for number := range count {
		w.operator.must(w.task, wire.Request{Op: wire.OpOut, Tuples: encode(name, number), Attempt: &wire.Attempt{Number: 1, Shard: uint32(number % 12)}})
	}
}

func (w *wideScript) homeOf(name string) uint32 {
	homes, _ := (&tuple.Placement{Space: w.space, Shards: 12}).Candidates(tuple.MustParsePattern(encode(name, tuple.Int)))
	return homes[0]
}

// stopHomeOf kills two of its nodes, and returns a client of another.
func (w *wideScript) stopHomeOf(name string) *client {
	view := w.servers[0].node.Cluster().View()
	var survivor *client
	for _, v := range w.servers {
		if slices.Contains(view.Replicas(w.homeOf(name))[:2], v.id) {
			v.outages++
			v.Kill()
		} else {
			survivor = w.newClientAt(v)
		}
	}
	return survivor
}

func someNames(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint("bag", i))
	}
	return names
}

func TestPlainTakesAndNamedClaimsGetUrgentJobsFirst(t *testing.T) {
	playWideScript(t, 3, []string{"job"}, func(w *wideScript) {
		w.spread("job", 600)
		for _, op := range []wire.Op{wire.OpIn, wire.OpClaim} {
			take := func() *wire.Reply {
				request := wire.Request{Op: op, Pattern: encode("job", tuple.Int)}
				if op == wire.OpClaim {
					request.Name = w.newName()
				}
				return w.operator.must(w.task, request)
			}
			take()
			take()
			for range 5 {
				w.operator.must(w.task, wire.Request{Op: wire.OpOut, Tuples: wire.Schedule{Priority: 9}.Before(encode("job", -1))})
			}
			w.task.Sleep(20*time.Second, 20*time.Second)
			for range 5 {
				if reply := take(); reply.Priority != 9 {
					w.unexpected("a take beside urgent jobs", reply)
				}
			}
		}
	})
}

func TestABlockedUpdateOfAWideBagGetsItsTurnAmongTakers(t *testing.T) {
	playWideScript(t, 3, []string{"hot"}, func(w *wideScript) {
		w.spread("hot", 1)
		part := (w.homeOf("hot") + 1) % 12
		for range 4 {
			c := w.newClientAt(w.servers[0])
			w.Spawn(func(t *world.Task) {
				for {
					taken := c.must(t, wire.Request{Op: wire.OpIn, Pattern: encode("hot", tuple.Int)})
					t.Sleep(20*time.Millisecond, 20*time.Millisecond)
					c.must(t, wire.Request{Op: wire.OpOut, Tuples: taken.Tuples, Attempt: &wire.Attempt{Number: 1, Shard: part}})
				}
			})
		}
		add := wire.Update{Kind: wire.Add, Pattern: encode("hot", tuple.Int), Field: 1, Operand: encode(1)}
		for range 5 {
			w.task.Sleep(time.Second, time.Second)
			w.within(5*time.Second, w.operator, wire.Request{Op: wire.OpUpdate, Updates: []wire.Update{add}})
		}
	})
}

func TestUpdatesOfWideBagsGetThroughAChainOfNodes(t *testing.T) {
	playWideScript(t, 4, someNames(20), func(w *wideScript) {
		// A chain matters only if both its ends lead a shard.
		for _, chain := range [][4]int{{0, 1, 2, 3}, {1, 3, 0, 2}, {2, 3, 1, 0}, {1, 0, 3, 2}, {0, 2, 3, 1}, {2, 0, 1, 3}} {
			w.task.Sleep(20*time.Second, 20*time.Second)
			var heals []func()
			for _, cut := range [][2]int{{0, 2}, {0, 3}, {1, 3}} {
				heals = append(heals, w.Net.Split([]*world.Machine{w.servers[chain[cut[0]]].Machine}, []*world.Machine{w.servers[chain[cut[1]]].Machine}))
			}
			w.task.Sleep(4*time.Second, 4*time.Second)
			c := w.newClientAt(w.servers[chain[1]])
			for _, name := range someNames(20) {
				create := rule.Update(wire.Add, 1, tuple.Fields(encode(name, 1), nil))
				w.within(5*time.Second, c, wire.Request{Op: wire.OpUpdate, Updates: []wire.Update{create}})
				w.within(5*time.Second, c, wire.Request{Op: wire.OpIn, Pattern: create.Pattern})
			}
			for _, heal := range heals {
				heal()
			}
		}
	})
}

func TestAProbeOfAWideBagFindsAMatchWhileItsHomeIsDown(t *testing.T) {
	playWideScript(t, 5, someNames(1), func(w *wideScript) {
		w.spread("bag0", 24)
		reader := w.stopHomeOf("bag0")
		w.within(10*time.Second, reader, wire.Request{Op: wire.OpRdp, Pattern: encode("bag0", tuple.Int)})
	})
}

func TestACancelRemovesTheJobsOfLiveShardsWhileOthersAreDown(t *testing.T) {
	playWideScript(t, 5, someNames(1), func(w *wideScript) {
		w.spread("bag0", 24)
		cancel := wire.Request{Op: wire.OpInp, Area: wire.Delayed, OrWaiting: true, Pattern: encode("bag0", tuple.Int)}
		require.Zero(t, w.operator.must(w.task, cancel).Count)
		cancel.Token = w.operator.must(w.task, wire.Request{Op: wire.OpSpace, Name: "default"}).Token
		survivor := w.stopHomeOf("bag0")
		for range 2 {
			w.within(10*time.Second, survivor, cancel)
		}
	})
}

func TestANamedOutPassesOverAFullHomeAndIsStoredOnce(t *testing.T) {
	playWideScript(t, 5, []string{"member"}, func(w *wideScript) {
		const outs, size = 12, 9000
		w.leaveNoRoomForMoves()
		full := w.servers[0].node.Cluster().View().Replicas(w.homeOf("member"))[0]
		for _, v := range w.servers {
			if v.id == full {
				v.Disk.NearlyFull++
			}
		}
		w.operator.must(w.task, wire.Request{Op: wire.OpCount, Pattern: anyMember}) // The gateway learns the span.
		w.task.Sleep(5*time.Second, 5*time.Second)
		for range outs {
			out := wire.Request{Op: wire.OpOut, Space: w.space, Name: w.newName(), Tuples: bytes.Repeat(encode("member", 1), size)}
			reply := w.operator.do(w.task, out)
			for tries := 0; reply.Elsewhere && tries < 8; tries++ {
				reply = w.operator.do(w.task, out)
			}
			if reply.Code != "" {
				w.unexpected("a named out beside a full disk", reply)
			}
			w.newClientAt(w.servers[1]).must(w.task, out)
		}
		require.Contains(t, w.servers[0].node.Cluster().View().Replicas(w.homeOf("member")), full, "the home has left the full disk")
		require.EqualValues(t, outs*size, w.operator.must(w.task, wire.Request{Op: wire.OpCount, Pattern: anyMember}).Count)
	})
}

func TestACancelLeavesMembersWhileItCannotRemoveTheirLastJob(t *testing.T) {
	playWideScript(t, 5, someNames(1), func(w *wideScript) {
		for shard := range uint32(12) {
			group := wire.Schedule{}.AppendGroup(nil, encode("bag0", -1), encode("bag0", 1))
			w.operator.must(w.task, wire.Request{Op: wire.OpOut, Tuples: group, Attempt: &wire.Attempt{Number: 2, Shard: shard}})
		}
		for _, name := range someNames(12) { // These members have their homes on many shards, of which some stay up.
			w.operator.must(w.task, wire.Request{Op: wire.OpOut, Tuples: wire.Schedule{}.AppendGroup(nil, encode("bag0", -1), encode(name, 1))})
		}
		cancel := wire.Request{Op: wire.OpInp, Space: w.space, Area: wire.Delayed, OrWaiting: true, Pattern: encode(tuple.String, tuple.Int)}
		call := w.stopHomeOf("bag0").start(cancel, forever)
		require.False(t, w.task.Await(10*time.Second, func() bool { return !call.open() }))
	})
}

func TestGroupsSpreadOverAWideBag(t *testing.T) {
	var hint *wire.Attempt
	expectGroupsToSpread(t, func(w *wideScript, out wire.Request) {
		out.Attempt = hint
		hint = w.operator.must(w.task, out).Hint
	})
}

func TestNamedGroupsSpreadOverAWideBagAndAreStoredOnce(t *testing.T) {
	expectGroupsToSpread(t, func(w *wideScript, out wire.Request) {
		out.Name = w.newName()
		w.operator.must(w.task, out)
		w.operator.must(w.task, out)
	})
}

func expectGroupsToSpread(t *testing.T, write func(w *wideScript, out wire.Request)) {
	playWideScript(t, 3, []string{"member"}, func(w *wideScript) {
		const groups, size = 13, 9000
		members := bytes.Repeat(encode("member", 1), size)
		for i := range groups {
			write(w, wire.Request{Op: wire.OpOut, Tuples: wire.Schedule{}.AppendGroup(nil, encode("last", i), members)})
		}
		require.EqualValues(t, groups*size, w.operator.must(w.task, wire.Request{Op: wire.OpCount, Pattern: anyMember}).Count)
		shards := map[uint32]bool{}
		for left := uint64(groups * size); left > 0; {
			take := w.operator.start(wire.Request{Op: wire.OpInp, Space: w.space, Pattern: anyMember, Max: size, Discard: true}, forever)
			require.NotZero(t, take.wait(w.task).Count)
			left -= take.reply.Count
			shards[take.request.Attempt.Shard] = true
		}
		require.Greater(t, len(shards), groups/2)
		for i := range groups {
			w.within(10*time.Second, w.operator, wire.Request{Op: wire.OpIn, Pattern: encode("last", i)})
		}
	})
}
