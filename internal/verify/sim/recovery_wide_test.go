package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

var widePattern = []any{"spread", tuple.Bool, tuple.Int}

func TestARecoveredHomeFindsThePartsThatItForgot(t *testing.T) {
	recoverWideBag(t, func(s *simulation, task *world.Task, c *client, home uint32) {
		absent := s.takeBack(task, home, func() {
			s.spreadBag(task, c)
			// Otherwise the home would open every part again for its owner's sake.
			c.admin(task, admin.SetBag, admin.BagChoice{Space: s.space, Pattern: encode(widePattern...), Width: admin.Auto})
		})
		var probes []*call
		for shard := range int64(s.shape.shards) {
			probes = append(probes, c.start(wire.Request{Op: wire.OpRdp, Space: s.space, Pattern: encode("spread", true, shard)}, forever))
		}
		listed := s.recoverWithout(task, absent)
		s.mend(task)
		for shard, probe := range probes {
			s.require(task.Await(time.Minute, func() bool { return !probe.open() }), "a probe was not answered", c.where)
			if !listed[uint32(shard)] && len(probe.reply.Tuples) == 0 {
				s.Failf("a probe that waited for the recovery missed the tuple on shard %d: %+v", shard, probe.reply)
			}
		}
	})
}

func TestAHomeFindsARecoveredPartThatHadClosed(t *testing.T) {
	recoverWideBag(t, func(s *simulation, task *world.Task, c *client, home uint32) {
		s.spreadBag(task, c)
		absent := s.takeBack(task, (home+1)%uint32(s.shape.shards), func() {
			c.admin(task, admin.SetBag, admin.BagChoice{Space: s.space, Pattern: encode(widePattern...), Width: admin.Ordered})
			for range s.shape.shards {
				c.must(task, wire.Request{Op: wire.OpIn, Pattern: encode(widePattern...)})
			}
			task.Sleep(2*time.Second, 2*time.Second)
		})
		s.recoverWithout(task, absent)
	})
}

func TestARecoveryEndsAWatchThatHasSeenLostWrites(t *testing.T) {
	recoverWideBag(t, func(s *simulation, task *world.Task, c *client, home uint32) {
		out := wire.Request{Op: wire.OpOut, Tuples: encode("spread", true, 1)}
		watch := wire.Request{Op: wire.OpWatch, Space: s.space, Pattern: encode(widePattern...)}
		absent := s.takeBack(task, home, func() {
			c.must(task, out)
			watch.Cursor = c.do(task, watch).Cursor
		})
		waiting := c.start(watch, 5*time.Minute)
		s.recoverWithout(task, absent)
		s.mend(task)
		c.must(task, out)
		for _, asked := range []*call{waiting, c.start(watch, time.Minute)} {
			reply := asked.wait(task)
			for reply.Code == "" && reply.Count == 0 {
				watch.Cursor = reply.Cursor
				reply = c.start(watch, time.Minute).wait(task)
			}
			if reply.Code != "scan_lost" {
				s.unexpected("a watch from before a recovery", reply)
			}
		}
	})
}

// recoverWideBag requires that afterwards the bag's own pattern finds all that a search of every shard does.
func recoverWideBag(t *testing.T, story func(s *simulation, task *world.Task, c *client, home uint32)) {
	for seed := range *recoveries {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := perform(seed, nil, func(s *simulation, task *world.Task) {
				s.shape = shape{nodes: 7, replicas: 3, shards: 8, logBytes: 64 << 10, rebuildAfter: time.Minute}
				s.startServers()
				s.mend(task)
				s.space = 1
				c := s.newClient()
				story(s, task, c, s.shardOf(encode(widePattern...)))
				s.mend(task)
				anywhere := c.scan(task, tuple.String, true, tuple.Int)
				require.NotEmpty(t, anywhere)
				require.ElementsMatch(t, anywhere, c.scan(task, widePattern...))
			})
			require.NoError(t, err)
		})
	}
}

// spreadBag stores one tuple on each shard.
func (s *simulation) spreadBag(task *world.Task, c *client) {
	c.admin(task, admin.SetBag, admin.BagChoice{Space: s.space, Pattern: encode(widePattern...), Width: admin.Wide})
	task.Sleep(2*time.Second, 2*time.Second)
	for shard := range uint32(s.shape.shards) {
		c.must(task, wire.Request{Op: wire.OpOut, Tuples: encode("spread", true, int64(shard)), Attempt: &wire.Attempt{Number: 1, Shard: shard}})
	}
}

// takeBack leaves a shard one disk, as it was before forgotten ran.
func (s *simulation) takeBack(task *world.Task, shard uint32, forgotten func()) (absent []*server) {
	task.Sleep(time.Second, time.Second)
	holders := s.holders(shard)
	absent, older := holders[:2], holders[2]
	backup := older.Disk.Backup()
	forgotten()
	for _, v := range absent {
		v.outages++
		v.Kill()
	}
	older.PowerOff()
	older.Disk.Restore(backup)
	older.start()
	return absent
}

// A shard goes back in time while jobs, updates, moves and changes of width are under way. What is lost cannot be
// accounted for, but every request must end, and each bag's own pattern must find all that is left of it.
func TestWideBagsWorkAfterARecoveryInTheMidstOfEverything(t *testing.T) {
	for seed := range *recoveries {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := perform(seed, nil, func(s *simulation, task *world.Task) {
				s.startWidths()
				s.shape = shape{nodes: 5 + int(seed%3), replicas: 3, shards: 6, logBytes: 64 << 10, rebuildAfter: time.Minute}
				s.startServers()
				s.mend(task)
				s.space, s.pace = 1, 20*time.Millisecond
				c := s.newClient()
				elsewhere := c.createSpace(task, admin.Space{Name: "beside"}).ID
				for range 6 {
					s.actor(s.newClient(), func(task *world.Task, c *client) { s.useAnyhow(task, c, elsewhere) })
				}
				absent := s.takeBack(task, s.Rand.Uint32N(uint32(s.shape.shards)), func() { task.Sleep(0, 2*time.Second) })
				s.recoverWithout(task, absent)
				s.mend(task)
				task.Sleep(time.Second, time.Second)
				s.stopped = true
				s.require(task.Await(progressTime, func() bool { return s.busy == 0 }), "requests are stuck after a recovery", s.openCalls)
				for _, space := range []uint64{s.space, elsewhere} {
					s.space = space
					s.requireEachBagFindsItsTuples(task, c)
				}
				s.auditLeftovers(task, c)
			})
			require.NoError(t, err)
		})
	}
}

var anyhowBags = []string{"job", "result", "sum"}

// useAnyhow checks no answer.
func (s *simulation) useAnyhow(task *world.Task, c *client, elsewhere uint64) {
	name := world.Pick(s.World, anyhowBags...)
	pattern := encode(name, true, tuple.Int)
	s.bagOf(elsewhere, encode(name, true, 0))
	add := wire.Update{Kind: wire.Add, Pattern: encode("sum", true, tuple.Int), Field: 2, Operand: encode(1), Initial: encode("sum", true, 0)}
	out := wire.Request{Op: wire.OpOut, Tuples: encode(name, true, s.Rand.IntN(1000))}
	request := world.Pick(s.World, out, out,
		wire.Request{Op: wire.OpInp, Pattern: pattern, Max: 3},
		wire.Request{Op: wire.OpUpdate, Updates: []wire.Update{add}},
		wire.Request{Op: wire.OpClaim, Pattern: pattern, Lease: &wire.Lease{Millis: 1000, Tries: 1000}},
		wire.Request{Op: wire.OpMove, Pattern: pattern, ToSpace: elsewhere, Max: 3})
	if request.Space = s.space; request.Op != wire.OpClaim && s.Chance(0.3) {
		request.Name = s.newName()
	}
	for _, claim := range c.start(request, time.Second).wait(task).Claims {
		c.do(task, wire.Request{Op: wire.OpFinish, Space: s.space, Claim: &claim, Tuples: encode("result", true, 0), Updates: []wire.Update{add}})
		c.forget(heldJob{claim: claim})
	}
}

// requireEachBagFindsItsTuples also waits for claims that a recovery has brought back.
func (s *simulation) requireEachBagFindsItsTuples(task *world.Task, c *client) {
	task.Sleep(4*time.Second, 4*time.Second)
	var own [][]any
	for _, name := range anyhowBags {
		own = append(own, c.scan(task, name, true, tuple.Int)...)
	}
	if anywhere := c.scan(task, tuple.String, true, tuple.Int); len(anywhere) != len(own) {
		s.Failf("a search of every shard finds %d tuples, and the bags' own patterns %d", len(anywhere), len(own))
	}
}
