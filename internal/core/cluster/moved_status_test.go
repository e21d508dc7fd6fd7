package cluster_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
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
