package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// recoverValues runs a story on a cluster that is large enough for some shards to lose nothing.
func recoverValues(t *testing.T, story func(s *simulation, task *world.Task, c *client)) {
	for seed := range (*recoveries + 2) / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := perform(seed, nil, func(s *simulation, task *world.Task) {
				s.shape = shape{nodes: 7, replicas: 3, shards: 8, logBytes: 4 << 20, rebuildAfter: time.Minute}
				s.startServers()
				s.mend(task)
				s.space, s.values.held = 1, map[uint32]heldValues{}
				story(s, task, s.newClient())
			})
			require.NoError(t, err)
		})
	}
}

// sentValue returns an open put that has a piece on every shard.
func (s *simulation) sentValue(task *world.Task, c *client) *largeValue {
	for {
		v := s.beginValue(task, c, nil)
		if len(v.pieces) > s.shape.shards && s.sendPieces(task, c, v) {
			return v
		}
		c.onValue(task, wire.Request{Op: wire.OpDeleteValue}, v.Value)
	}
}

func (s *simulation) storedValue(task *world.Task, c *client) *largeValue {
	v := s.sentValue(task, c)
	c.onValue(task, wire.Request{Op: wire.OpSealPut}, v.Value)
	return v
}

func TestARecoveryLeavesOnlyWholeValuesAndTheirPieces(t *testing.T) {
	recoverValues(t, func(s *simulation, task *world.Task, c *client) {
		kept, deleted := s.storedValue(task, c), s.storedValue(task, c)
		var open []*largeValue
		absent := s.takeBack(task, deleted.Shard, func() {
			c.onValue(task, wire.Request{Op: wire.OpDeleteValue}, deleted.Value)
			for range 8 {
				s.storedValue(task, c)
				open = append(open, s.sentValue(task, c))
			}
		})
		s.recoverWithout(task, absent)
		s.mend(task)
		task.Sleep(5*time.Second, 5*time.Second)
		for _, v := range open {
			s.require(!s.sendPieces(task, c, v), "a put went on after a recovery", v.String)
			s.require(c.onValue(task, wire.Request{Op: wire.OpSealPut}, v.Value, errcode.NoValue).Code != "", "a put that lost a piece was sealed", v.String)
		}
		s.values.stored = []*largeValue{kept, s.storedValue(task, c)}
		s.auditValues(task, c)
	})
}

func TestARecoveryDropsWhatAShardKeptOfAnEmptiedSpace(t *testing.T) {
	recoverValues(t, func(s *simulation, task *world.Task, c *client) {
		home := s.storedValue(task, c).Shard
		absent := s.takeBack(task, home, func() {
			c.admin(task, admin.EmptySpace, admin.Space{ID: s.space})
			task.Sleep(time.Second, time.Second)
		})
		s.recoverWithout(task, absent)
		s.mend(task)
		s.require(task.Await(time.Minute, func() bool { return s.values.held[home].bytes == 0 }), "an emptied space is back on a shard",
			func() string { return fmt.Sprint(s.values.held) })
	})
}
