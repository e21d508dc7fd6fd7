package cluster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/cluster/recovery"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/tools/operator"
)

func TestARecoveryGivesUpNoMoreThanWasListed(t *testing.T) {
	for _, returns := range []bool{true, false} {
		t.Run(fmt.Sprint("the node returns: ", returns), func(t *testing.T) {
			r := found(t, 5, cluster.Config{Shards: 16})
			r.Run(10 * time.Second)
			r.requireCounts(1)
			r.Run(time.Second)
			r.kill(r.nodes[:2]...)
			away, left := r.nodes[2], r.nodes[3:]
			r.listLosses(left[0])

			r.kill(r.nodes[2:]...)
			r.start(left...)
			_, err := r.recovery(left[0]).Run()
			require.ErrorContains(t, err, away.Addr()+" no longer takes part")
			require.NotErrorAs(t, err, &operator.UnfinishedError{})
			if returns {
				away.Start()
			} else {
				r.listLosses(left[0])
			}
			losses := r.recover(left[0]).Losses
			require.Equal(t, !returns, slices.ContainsFunc(losses, func(l recovery.Loss) bool { return l.Empty }))
		})
	}
}

// loseCappedCatalog leaves one of three nodes, whose catalog has a cap of 10, or only the intent to set it.
func loseCappedCatalog(t *testing.T, isDecided bool) (r *rig, n *testNode) {
	r = found(t, 3, cluster.Config{Shards: 1})
	n = r.nodes[0]
	pattern, err := notation.ParsePattern(nil, []byte(`("result", ?int)`))
	require.NoError(t, err)
	require.NoError(t, r.admin(n, admin.SetBag, admin.BagChoice{Space: 1, Pattern: pattern, Keep: 10}, nil))
	if isDecided {
		n.Life().Post(func() { n.DecideCap(n.View().Bags()[0], func(error) {}) })
		r.within(time.Second, "the cap is set", func() bool { return n.View().Bags()[0].Cap.Keep == 10 })
	}
	r.kill(r.nodes[1:]...)
	return r, n
}

func TestARecoveryKeepsALiftThatOnlyAReplicaRemembers(t *testing.T) {
	for _, isDecided := range []bool{true, false} {
		t.Run(fmt.Sprint("decided: ", isDecided), func(t *testing.T) {
			r, n := loseCappedCatalog(t, isDecided)
			record := n.View().Bags()[0]
			lifted := catalog.Bag{Space: record.Space, Signature: record.Signature}
			lifted.Cap.Serial = max(record.Cap.Serial, record.Intent.Cap.Serial) + 1
			n.contents.CappedBags = []catalog.Bag{lifted}
			require.Empty(t, r.recover(n).Caps)
			require.Equal(t, admin.Cap(lifted.Cap), n.View().Bags()[0].Cap)
		})
	}
}

func TestARecoveryListsTheCapsThatItMayRevive(t *testing.T) {
	for _, isDecided := range []bool{true, false} {
		t.Run(fmt.Sprint("decided: ", isDecided), func(t *testing.T) {
			r, n := loseCappedCatalog(t, isDecided)
			require.Equal(t, []recovery.Cap{{Space: admin.DefaultSpace, Pattern: `("result", ?int)`, Keep: 10}}, r.listLosses(n).Caps)
		})
	}
}

func TestAFullCatalogIsRecovered(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	n, keys := r.nodes[0], map[string]int{}
	for i := range limits.SpaceKeys {
		keys[fmt.Sprint(i, strings.Repeat("-", limits.KeyNameBytes-2))] = 1
	}
	var full error
	for i := 0; full == nil; i++ {
		full = r.admin(n, admin.CreateSpace, admin.Space{Name: fmt.Sprint("team", i), Keys: keys}, nil)
	}
	require.ErrorContains(t, full, "reached their limit")
	spaces := len(n.View().Spaces())
	r.kill(r.nodes[1:]...)
	r.recover(n)
	added := r.add(nil)
	r.within(10*time.Second, "the new node is ready", func() bool { return added.Unready() == nil })
	require.Len(t, added.View().Spaces(), spaces)
	r.requireCounts(1)
}
