package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// wideFleet is machines that work on a wide bag. A machine runs a batch at a time, and a job is the time at which it was written.
type wideFleet struct {
	*simulation
	operator *client
	machines []*client
	starts   []jobStart
}

type jobStart struct {
	wait time.Duration
	// batch is how many jobs came with it.
	batch    int
	priority uint8
	leader   *server
	isNear   bool
}

const fleetShards, fleetSlots = 24, 16

func runWideFleet(t *testing.T, script func(f *wideFleet, task *world.Task)) {
	t.Parallel()
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape, s.space = shape{nodes: 3, replicas: 3, shards: fleetShards, logBytes: 1 << 20, rebuildAfter: time.Minute}, 1
		s.startServers()
		s.mend(task)
		f := &wideFleet{simulation: s, operator: s.newClient()}
		f.operator.admin(task, admin.SetBag, admin.BagChoice{Space: 1, Pattern: encode("job", tuple.Int), Width: admin.Wide})
		task.Sleep(5*time.Second, 5*time.Second) // The leaders spread.
		script(f, task)
	})
	require.NoError(t, err)
}

func (f *wideFleet) load(task *world.Task, shard uint32, jobs int, priority uint8) {
	batch := wire.Schedule{Priority: priority}.Before(slices.Repeat(encode("job", int64(f.Now())), jobs))
	f.operator.must(task, wire.Request{Op: wire.OpOut, Tuples: batch, Attempt: &wire.Attempt{Number: 1, Shard: shard % fleetShards}})
}

func (f *wideFleet) loadAll(task *world.Task, jobsEach int) {
	for shard := range uint32(fleetShards) {
		f.load(task, shard, jobsEach, 0)
	}
}

func (f *wideFleet) boot(machines int, jobLength time.Duration) {
	for i := range machines {
		c := f.newClientAt(f.servers[i%len(f.servers)])
		f.machines = append(f.machines, c)
		f.Spawn(func(task *world.Task) { f.work(task, c, jobLength) })
	}
}

// work asks for jobs as a loop does: with its finishes, then where it is hinted, and only then with a claim that blocks.
func (f *wideFleet) work(task *world.Task, c *client, jobLength time.Duration) {
	ask := wire.Request{Op: wire.OpSettle, Pattern: encode("job", tuple.Int), Max: fleetSlots}
	for reply := new(wire.Reply); ; {
		if reply.Count == 0 && reply.Hint != nil {
			ask.Shard = reply.Hint.Shard
			reply = c.must(task, ask)
		}
		if reply.Count == 0 {
			c.hint = nil
			reply = c.must(task, wire.Request{Op: wire.OpClaim, Pattern: ask.Pattern, Max: fleetSlots})
		}
		f.noteStarts(c, reply)
		task.Sleep(jobLength/2, jobLength*3/2)
		finish := ask
		finish.Shard, finish.Groups = reply.Claims[0].Shard, []wire.Group{{Ending: wire.EndFinish}}
		for _, claim := range reply.Claims {
			finish.Groups[0].Claims = append(finish.Groups[0].Claims, claim.Secret)
		}
		hint := reply.Hint
		if c.claims = nil; hint != nil && hint.Shard != finish.Shard {
			finish.Pattern = nil
		}
		if reply = c.must(task, finish); finish.Pattern == nil {
			reply.Hint = hint
		}
	}
}

func (f *wideFleet) noteStarts(c *client, reply *wire.Reply) {
	leader, _ := c.only.node.Cluster().Leader(reply.Claims[0].Shard)
	start := jobStart{batch: int(reply.Count), priority: reply.Priority, isNear: leader == c.only.node.Cluster().Self()}
	if at := slices.IndexFunc(f.servers, func(v *server) bool { return v.node.Cluster().Self() == leader }); at >= 0 {
		start.leader = f.servers[at]
	}
	for _, job := range decodeAll(reply.Tuples) {
		start.wait = f.Now() - time.Duration(job[1].(int64))
		f.starts = append(f.starts, start)
	}
}

// share is that of the starts which pass a test.
func (f *wideFleet) share(test func(jobStart) bool) float64 {
	return float64(len(slices.DeleteFunc(slices.Clone(f.starts), func(start jobStart) bool { return !test(start) }))) / float64(len(f.starts))
}

func (f *wideFleet) longestWait() (longest time.Duration) {
	for _, start := range f.starts {
		longest = max(longest, start.wait)
	}
	return longest
}

// Each batch lands on one shard. In one queue, a job would wait for at most three batches.
func TestNoJobOfAWideBagIsLeftBehindLaterBatches(t *testing.T) {
	runWideFleet(t, func(f *wideFleet, task *world.Task) {
		const machines, jobLength, batchTime, batches = 30, 50 * time.Millisecond, 400 * time.Millisecond, 25
		const batch = int(machines * fleetSlots * batchTime / jobLength)
		f.boot(machines, jobLength)
		for n := range batches {
			task.Await(time.Minute, func() bool { return n*batch-len(f.starts) <= 2*batch })
			f.load(task, uint32(n), batch, 0)
		}
		f.require(task.Await(time.Minute, func() bool { return len(f.starts) == batches*batch }), "jobs are left", f.openCalls)
		require.Less(t, f.longestWait(), 2*3*batchTime+time.Second)
	})
}

func TestMachinesGetFullBatchesFromNearShardsAndUrgentJobsFromAny(t *testing.T) {
	runWideFleet(t, func(f *wideFleet, task *world.Task) {
		f.loadAll(task, 4000)
		f.boot(60, 300*time.Millisecond)
		task.Sleep(2*time.Second, 2*time.Second)
		f.starts = nil
		task.Sleep(5*time.Second, 5*time.Second)
		require.Greater(t, f.share(func(start jobStart) bool { return start.isNear && start.batch == fleetSlots }), 0.97)

		f.starts = nil
		for shard := range uint32(fleetShards) {
			f.load(task, shard, 1, 3)
			task.Sleep(200*time.Millisecond, 200*time.Millisecond)
		}
		task.Sleep(time.Second, time.Second)
		f.starts = slices.DeleteFunc(f.starts, func(start jobStart) bool { return start.priority == 0 })
		require.Equal(t, fleetShards, len(f.starts))
		require.Less(t, f.longestWait(), time.Second)
	})
}

func TestTheLastJobsOfAWideBagReachIdleMachinesAtEveryGateway(t *testing.T) {
	runWideFleet(t, func(f *wideFleet, task *world.Task) {
		const machines = 30
		for i := range machines {
			c := f.newClientAt(f.servers[i%len(f.servers)])
			f.Spawn(func(task *world.Task) {
				for idle := uint32(fleetSlots); idle > 0; {
					reply := c.must(task, wire.Request{Op: wire.OpClaim, Pattern: encode("job", tuple.Int), Max: idle})
					f.noteStarts(c, reply)
					idle -= uint32(reply.Count)
				}
			})
		}
		task.Sleep(time.Second, time.Second)
		f.load(task, 5, machines*fleetSlots-2, 0)
		f.load(task, 6, 1, 0)
		f.load(task, 7, 1, 0)
		task.Sleep(200*time.Millisecond, 200*time.Millisecond)
		require.Zero(t, machines*fleetSlots-len(f.starts), "slots are idle beside jobs")
	})
}

func TestServersThatJoinGetTheirShareOfAWideBagsJobs(t *testing.T) {
	runWideFleet(t, func(f *wideFleet, task *world.Task) {
		f.loadAll(task, 6000)
		f.boot(60, time.Second)
		for range 3 {
			f.addServer(false).start()
		}
		f.mend(task)
		task.Sleep(20*time.Second, 20*time.Second)
		for i, c := range f.machines { // The libraries follow such advice.
			c.only = f.servers[i%len(f.servers)]
			c.reconnect()
		}
		task.Sleep(3*time.Second, 3*time.Second)
		f.starts = nil
		task.Sleep(10*time.Second, 10*time.Second)
		for _, v := range f.servers {
			require.InEpsilon(t, 1.0/6, f.share(func(start jobStart) bool { return start.leader == v }), 0.2)
		}
	})
}
