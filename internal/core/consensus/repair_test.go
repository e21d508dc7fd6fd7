package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestAStatelessReplicaGetsASnapshotFromALeaderOfVersion1(t *testing.T) {
	headers := map[NodeID][]byte{}
	w := newWorld(t, 1, 3, 3, 1, func(c *Config) {
		self := c.Self
		c.Repair, c.Headers = true, headers[self]
		c.SaveHeaders = func(saved []byte) error {
			headers[self] = saved
			return nil
		}
	})
	w.write(0, 100, 2000)
	damaged := w.follower(0)
	// Such a leader's heartbeats have no flag, and it would not understand lacksState.
	w.drop = func(from, to *node, m *message) bool {
		require.False(t, m.kind == pb.MsgHeartbeatResp && m.token == lacksState)
		if to != damaged || m.kind != pb.MsgHeartbeat {
			return false
		}
		m.flag = false
		to.schedule(0, func() { to.host.receive(from.id, m) })
		return true
	}
	damaged.kill()
	require.NoError(t, damaged.disk.RemoveAll("store"))
	damaged.start()
	require.Equal(t, []uint32{0}, damaged.host.Damaged())
	require.True(t, damaged.host.replicas[0].stateless())

	load := w.startLoad(0, 5*time.Millisecond, 500)
	w.until("the repair", 5*time.Second, func() bool { return len(damaged.host.Damaged()) == 0 })
	load.stopped, w.drop = true, nil
	w.until("the group to settle", 5*time.Second, w.settled)
	require.EqualValues(t, 1, w.snapshots())
}
