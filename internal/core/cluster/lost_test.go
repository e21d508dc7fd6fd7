package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
)

func TestARecoveryLetsTheLastWholeReplicaServeBesideADamagedLog(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	damaged, gone := r.nodes[0], r.nodes[1]
	require.EqualValues(t, 1, r.propose(0, marker(0)))
	require.EqualValues(t, 2, r.count(0))
	r.Run(time.Second)
	gone.Kill()
	r.restartAfter(func() { r.flip(damaged, logDir, marker(0)) }, damaged)
	r.Run(5 * time.Second)
	require.Error(t, r.admin(damaged, admin.VouchNode, nil, nil))
	r.Run(5 * time.Second)
	require.Nil(t, r.leader(0))

	r.recover(damaged)
	require.EqualValues(t, 3, r.count(0))
	r.restartAfter(func() {}, damaged)
	_, kept := damaged.Replica(0)
	require.True(t, kept, "a restart found it lost again")
}

func TestANearlyFullDiskKeepsWhatItSetAsideWhileNoLeaderHasACopy(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	r.fill(2)
	n, sound := r.nodes[0], r.nodes[2]
	sound.Kill()
	r.restartAfter(func() {
		n.Disk.NearlyFull++
		r.flip(n, storeDir, marker(0))
		r.flip(r.nodes[1], storeDir, marker(0))
	}, r.nodes[:2]...)
	r.readMarkers(2)
	r.Run(20 * time.Second)
	require.True(t, n.Stats().DiskFull)
	require.True(t, n.hasSetAside())

	sound.Start()
	r.within(10*time.Second, "the damaged store is deleted", func() bool { return !n.hasSetAside() })
}
