package consensus

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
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
