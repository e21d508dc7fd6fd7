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
