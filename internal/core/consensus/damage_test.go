package consensus

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/core/env"
)

// repairing sets nodes up as a cluster with several replicas does.
func repairing() func(*Config) {
	headers := map[NodeID][]byte{}
	return func(c *Config) {
		self := c.Self
		c.Repair, c.Headers = true, headers[self]
		c.SaveHeaders = func(saved []byte) error {
			headers[self] = saved
			return nil
		}
	}
}

// writeMark commits an entry that flipInLog can find, and then another, so that the first is not in the last batch.
func (w *world) writeMark(group uint32, mark string) {
	m := w.leader(group).machines[group]
	m.proposed = append(m.proposed, xxhash.Sum64String(mark))
	require.True(w.t, m.group.Propose([]byte(mark)))
	m.node.flush()
	w.run(50 * time.Millisecond)
	w.write(group, 1, 10)
	w.run(50 * time.Millisecond)
}

// flipInLog damages a stopped node's log in the entry that ends with mark, and in the next record too if records is 2.
func (n *node) flipInLog(mark string, records int) {
	t, flipped := n.world.t, false
	names, err := n.disk.List("log")
	require.NoError(t, err)
	for _, name := range names {
		file, err := n.disk.OpenReadWrite("log/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		if at := bytes.Index(data, []byte(mark)); at >= 0 {
			for i := range records {
				last := at + len(mark) - 1
				_, err = file.WriteAt([]byte{data[last+i] ^ 1}, int64(last+i))
				require.NoError(t, err)
			}
			flipped = true
		}
		require.NoError(t, file.Close())
	}
	require.True(t, flipped, "%q is not in the log", mark)
}

func (w *world) makeLeader(group uint32, n *node) {
	w.until("the chosen node to lead", 5*time.Second, func() bool {
		leader := w.leader(group)
		if leader != nil && leader != n {
			_ = leader.host.Transfer(group, n.id)
			leader.flush()
		}
		return leader == n
	})
}

func TestADamagedLogNeverGoesBackToVotersThatItsGroupHasLeft(t *testing.T) {
	w := newWorld(t, 1, 4, 3, 2, repairing())
	damaged, staying, removed, added := w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]
	w.makeLeader(0, staying)
	w.isolate(removed)
	w.until("the move", 10*time.Second, func() bool { return w.replace(0, damaged, staying, added) })
	w.write(0, 3, 10)
	w.run(200 * time.Millisecond)
	w.writeMark(1, "after the move")
	damaged.cutPower()
	damaged.flipInLog("after the move", 2) // Damage of two records may hide entries of any group.

	w.run(time.Second)
	w.drop = func(_, to *node, m *message) bool { return to == damaged && m.kind != msgAnswer && m.kind != msgStarts }
	damaged.start()
	w.until("the vouching", 10*time.Second, func() bool { return damaged.host.replicas[0].raft != nil })

	// From here on it reaches only the removed replica, which would vote for it.
	w.heal()
	w.isolate(staying)
	w.isolate(added)
	w.drop = func(from, _ *node, m *message) bool {
		require.False(t, from == damaged && m.group == 0 && m.kind == pb.MsgVote, "it counts on the removed replica")
		return false
	}
	w.run(5 * time.Second)

	w.heal()
	w.drop = nil
	w.write(0, 1, 10)
	require.Equal(t, 4, w.ledgers[0].commands())
}

func (n *node) restartWithoutStore() {
	n.kill()
	require.NoError(n.world.t, n.disk.RemoveAll("store"))
	n.start()
}

// checkpoint runs until every node has saved what it has applied.
func (w *world) checkpoint() { w.run((checkpointTicks + releaseTicks) * env.TickInterval) }

func TestAStatelessReplicaPassesItsLogOnAfterAChangeOfMembers(t *testing.T) {
	for name, statelessFirst := range map[string]bool{"the store is lost after the change": false, "or before it": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 4, 3, 1, repairing())
			leader, stateless, behind := w.nodes[0], w.nodes[1], w.nodes[2]
			w.write(0, 100, 2000)
			w.checkpoint()
			w.drop = func(_, to *node, m *message) bool { return to == stateless && m.kind == msgOffer }
			if statelessFirst {
				stateless.restartWithoutStore()
			}
			w.nodes[3].kill()
			require.NoError(t, leader.host.AddLearner(0, w.nodes[3].id))
			w.write(0, 1, 10)
			behind.kill()
			w.write(0, 1, 10)
			w.run(200 * time.Millisecond)
			leader.kill()
			if !statelessFirst {
				stateless.restartWithoutStore()
			}
			require.True(t, stateless.host.replicas[0].stateless())
			behind.start()
			w.drop = nil
			w.until("the repair", 10*time.Second, func() bool { return w.settled() && len(stateless.host.Damaged()) == 0 })
			require.Equal(t, 102, stateless.machines[0].count)
		})
	}
}

// The sound store needs the very first entry that the others have kept of its group.
func TestTheLogThatWasKeptForASoundStoreOutlivesRestarts(t *testing.T) {
	t.Run("it led", func(t *testing.T) { repairFromALaggingStore(t, 0) })
	t.Run("it followed", func(t *testing.T) { repairFromALaggingStore(t, 2) })
}

func repairFromALaggingStore(t *testing.T, slot int) {
	w := newWorld(t, 1, 3, 3, 2, repairing())
	sound, others := w.nodes[slot], slices.Delete(slices.Clone(w.nodes), slot, slot+1)
	w.write(0, 1, 10)
	w.checkpoint()
	w.write(1, 50, 2000)
	w.checkpoint()
	sound.kill()
	for range 2 {
		w.write(0, 50, 2000)
		w.checkpoint()
	}
	w.write(1, 50, 2000) // A plain restart now reads no entry of group 0.
	w.checkpoint()
	for _, n := range others {
		n.kill()
		n.start()
	}
	w.run(5 * time.Second)
	for _, n := range others {
		n.restartWithoutStore()
	}
	sound.start()
	w.until("the repair", 10*time.Second, w.settled)
	require.Equal(t, 101, sound.machines[0].count)
}

func TestALogThatWasKeptOverARestartGoesOnceNobodyLags(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1, repairing())
	n, lagging := w.nodes[0], w.nodes[2]
	lagging.kill()
	for range 2 {
		w.write(0, 50, 2000)
		w.checkpoint()
	}
	n.kill()
	n.start()
	w.run(5 * time.Second)
	require.True(t, n.host.log.HasUnread())
	lagging.start()
	w.until("the release", 5*time.Second, func() bool { return !n.host.log.HasUnread() })
}

func TestBadBitsInOtherGroupsEntriesSpareAGroupThatHadAnElection(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3, repairing())
	w.write(2, 1, 10)
	w.writeMark(0, "of group 0")
	w.writeMark(1, "of group 1")
	w.makeLeader(2, w.follower(2))
	w.write(2, 1, 10)
	for group, mark := range []string{"of group 0", "of group 1"} {
		w.nodes[group].kill()
		w.nodes[group].flipInLog(mark, 1)
	}
	for group := range uint32(2) {
		w.nodes[group].start()
		require.Equal(t, []uint32{group}, w.nodes[group].host.Damaged())
	}
	w.until("the repair", 10*time.Second, w.settled)

	w.nodes[0].kill()
	w.nodes[0].start()
	require.Empty(t, w.nodes[0].host.Damaged(), "the old damage struck again")
}

func TestAReplicaThatCannotApplyDoesNotKeepTheLog(t *testing.T) {
	for name, harm := range map[string]func(*node){
		"it awaits vouching": func(n *node) { n.cutPower(); n.start() },
		"it is stateless":    (*node).restartWithoutStore,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 5, 3, 1, repairing())
			n, away := w.nodes[0], w.nodes[1:3]
			w.write(0, 100, 2000)
			w.checkpoint()
			w.write(0, 5, 2000)
			for _, other := range away {
				other.kill()
			}
			harm(n)
			w.addGroup(1, []*node{w.nodes[3], w.nodes[4], n})
			w.write(1, 1000, 8000)
			require.Less(t, n.host.log.Bytes(), int64(2<<20))

			// The entries that were copied forward are all there after a restart.
			n.kill()
			n.start()
			require.Equal(t, 5, int(n.host.replicas[0].log.lastIndex()-n.host.replicas[0].saved.Applied))
			for _, other := range away {
				other.start()
			}
			w.until("all to be well", 10*time.Second, w.settled)
			require.Equal(t, 105, n.machines[0].count)
		})
	}
}

func TestAStatelessLeaderWhoseLogIsTooShortGivesWay(t *testing.T) {
	for short := range 2 {
		tune := repairing()
		w := newWorld(t, 1, 3, 3, 1, func(c *Config) {
			if tune(c); c.Self == NodeID(short+1) {
				c.RetainBytes = 1
			}
		})
		sound := w.nodes[2]
		sound.kill()
		for range 3 {
			w.write(0, 50, 2000)
			w.checkpoint()
		}
		for _, n := range w.nodes[:2] {
			require.NoError(t, n.disk.RemoveAll(keptOfGroup0))
			n.restartWithoutStore()
		}
		w.run(5 * time.Second)
		sound.start()
		w.until("the repair", 20*time.Second, w.settled)
		require.Equal(t, 150, sound.machines[0].count)
	}
}
