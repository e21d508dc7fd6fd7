package cluster_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func TestStatusNamesALostNodeByTheAddressThatRemovesIt(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	stopped, mover, witness := r.nodes[0], r.nodes[1], r.nodes[2]
	listed := mover.Addr()

	// One node hears of the move while the catalog has no majority. Then an empty folder joins at the new address.
	stopped.Kill()
	mover.Kill()
	mover.Move(addr(10))
	mover.config.Addr = addr(10)
	heal := r.Net.Cut([]*world.Machine{witness.Machine}, []*world.Machine{mover.Machine})
	mover.Start()
	r.Run(2 * time.Second)
	mover.Kill()
	mover.Disk.Wipe()
	heal()
	stopped.Start()
	mover.Start()
	r.within(5*time.Second, "the empty folder has joined", func() bool { return mover.View() != nil })

	for _, n := range r.nodes {
		require.Contains(t, strings.Join(r.status(n).Advice, "\n"), "Not answering: "+listed+".", "through %s", n.Addr())
	}
}

func TestStatusTellsALostNodeFromTheOneThatHasItsAddress(t *testing.T) {
	for lost := range 2 { // Either may have the lower ID.
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 4})
			dead, mover := r.nodes[lost], r.nodes[1-lost]
			shared := dead.Addr()
			dead.Kill()
			dead.Move(addr(10))
			mover.Kill()
			mover.Move(shared)
			mover.config.Addr = shared
			mover.Start()
			r.Run(6 * time.Second)

			status := r.status(r.nodes[2])
			advice := strings.Join(status.Advice, "\n")
			require.Contains(t, advice, "4 of 4 shards have fewer than their 3 replicas")
			require.Contains(t, advice, "Do not reboot "+shared+", "+r.nodes[2].Addr())
			var names []string
			for _, node := range status.Nodes {
				require.Equal(t, node.Up, node.Name() == node.Addr)
				names = append(names, node.Name())
			}
			require.ElementsMatch(t, names, status.Shards[0].Replicas)
		})
	}
}

func TestStatusAndRecoverFindFoldersThatWaitAtNewAddresses(t *testing.T) {
	r, originals := placed(t, 3)
	r.kill(originals[1:]...)
	moved := r.copies(false, originals[1:]...)
	r.start(moved...)
	r.Run(10 * time.Second)

	advice := strings.Join(r.status(originals[0]).Advice, "\n")
	for _, n := range moved {
		require.Contains(t, advice, "`shardline node vouch "+n.Addr()+"`")
	}
	require.NotContains(t, advice, "Not answering")
	require.NotContains(t, advice, "shardline recover")
	command := r.recovery(originals[0])
	command.AcceptLoss = false
	listed, _ := command.Run()
	require.Len(t, listed.Nodes, 3)
	require.Empty(t, listed.Absent)

	for _, n := range moved {
		require.NoError(t, r.admin(n, admin.VouchNode, nil, nil))
	}
	r.Run(3 * time.Second)
	require.EqualValues(t, 2, r.count(0))
	require.Empty(t, r.status(originals[0]).Advice)
}
