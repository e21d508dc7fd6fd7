package cluster_test

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func TestADiskFromAnAbortedFoundingRejoinsTheRealCluster(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	n := r.nodes[2]
	n.Kill()
	f := &folder.Folder{FS: n.Disk.FS(), Dir: r.base.Dir}
	state, err := f.ReadCatalog()
	require.NoError(t, err)
	state.Cluster++
	require.NoError(t, errors.Join(f.WriteCatalog(wire.Append(nil, state)), f.WriteIdentity(folder.Identity{ID: n.Self(), Addr: n.Addr()})))
	n.Disk.Delete(f.Path(folder.DataName, folder.LogName))
	n.Disk.Delete(f.Path(folder.DataName, folder.StoreName))
	aborted := n.Disk.Backup()
	n.startEmpty(r.nodes[0])
	r.whole(10 * time.Second)
	r.Run(2 * time.Second)

	n.PowerOff()
	n.Disk.Restore(aborted)
	n.Start()
	r.whole(10 * time.Second)
}

// intercepted is a node whose messages pass through a test.
type intercepted struct {
	*cluster.Cluster
	receive func(c *cluster.Cluster, from string, msg []byte)
}

func (p intercepted) Receive(from string, msg []byte) { p.receive(p.Cluster, from, msg) }

func TestALateHelloDoesNotReplaceANodeThatIsJustJoining(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	var held []func()
	holding, bytesWithoutTicket := true, 0
	receive := func(c *cluster.Cluster, from string, msg []byte) {
		if holding && from == addr(3) {
			if bytesWithoutTicket = cmp.Or(bytesWithoutTicket, len(msg)); len(msg) > bytesWithoutTicket {
				held = append(held, func() { c.Receive(from, msg) })
				return
			}
		}
		c.Receive(from, msg)
	}
	for _, n := range r.nodes {
		open := n.Open
		n.Open = func(e env.Env) (world.Process, error) {
			_, err := open(e)
			return intercepted{n.Cluster, receive}, err
		}
		n.Kill()
		n.Start()
	}
	r.whole(5 * time.Second)

	n := r.add(nil)
	r.Run(50 * time.Millisecond)
	n.Kill()
	n.Disk.Wipe()
	n.Start()
	r.Run(50 * time.Millisecond)
	id := n.Self()
	require.NotEmpty(t, held)
	holding = false
	for _, deliver := range slices.Backward(held) {
		deliver()
	}
	r.Run(3 * time.Second)
	r.whole(5 * time.Second)
	require.Equal(t, id, n.Self())
}
