package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// When many nodes come or go at once, the last few leaderships may have to pass through a third node.
func TestAChangeOfMembersSeldomHandsAShardOverTwice(t *testing.T) {
	for _, c := range []struct{ nodes, added, twice int }{{5, 1, 0}, {3, 6, 4}} {
		onSeveralSeeds(t, fmt.Sprint(c.nodes, " and ", c.added), func(t *testing.T, seed uint64) {
			t.Parallel()
			_, err := perform(seed, nil, func(s *simulation, task *world.Task) {
				s.shape = shape{nodes: c.nodes, replicas: 3, shards: 64, logBytes: 1 << 20, rebuildAfter: time.Hour}
				s.startServers()
				s.mend(task)
				w := &wideScript{s, task, s.newClientAt(s.servers[0])}
				space := w.keyedSpace(0)
				s.Spawn(func(task *world.Task) { // Shards with a load move a few at a time.
					for {
						w.operator.mustInsist(task, wire.Request{Op: wire.OpOut, Space: space, Tuples: someJobs(0, 200)})
						task.Sleep(400*time.Millisecond, 400*time.Millisecond)
					}
				})
				before := w.statusAtRest()
				for range c.added {
					s.addServer(false).start()
				}
				grown := w.statusAtRest()
				checkHandOvers(t, "join", c.twice, before, grown)
				for _, v := range s.servers[c.nodes:] {
					s.Spawn(func(task *world.Task) {
						operator := s.newOperator(task, forever)
						assert.NoError(t, operator.Drain(v.Addr()))
						assert.NoError(t, operator.Remove(v.Addr()))
						v.PowerOff()
						v.gone = true
					})
				}
				task.Await(forever, func() bool { return len(s.members()) == c.nodes })
				checkHandOvers(t, "removal", c.twice, grown, w.statusAtRest())
			})
			require.NoError(t, err)
		})
	}
}

// statusAtRest waits until no leader has moved for some seconds.
func (w *wideScript) statusAtRest() (status admin.Status) {
	for last, terms := uint64(0), uint64(1); terms != last; {
		w.mend(w.task)
		w.task.Sleep(4*time.Second, 4*time.Second)
		last, terms = terms, 0
		w.whole(w.task, &status)
		for _, shard := range status.Shards {
			terms += shard.Term
		}
	}
	return status
}

func checkHandOvers(t *testing.T, change string, mostAgain int, before, after admin.Status) {
	total, again := 0, 0
	led := map[string]int{}
	for i, shard := range after.Shards {
		moves := int(shard.Term - before.Shards[i].Term)
		total, again = total+moves, again+max(moves-1, 0)
		led[shard.Leader]++
	}
	t.Logf("%s: %d hand-overs, of which %d moved a shard again", change, total, again)
	assert.LessOrEqual(t, again, mostAgain, change)
	for _, node := range after.Nodes {
		assert.InDelta(t, len(after.Shards)/len(after.Nodes), led[node.Addr], 1, "the shards that %s leads after the %s", node.Addr, change)
	}
}
