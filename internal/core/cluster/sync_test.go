package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
)

func TestAReadOfTheCatalogNeitherWaitsForAnEarlierOneNorEndsWithIt(t *testing.T) {
	const oneWay = 100 * time.Millisecond
	r := found(t, 3, cluster.Config{Shards: 1})
	r.Net.Latency = oneWay
	r.Run(20 * time.Second)
	n := r.nodes[slices.IndexFunc(r.nodes, func(n *testNode) bool {
		catalog, _ := n.Replica(1)
		return !catalog.Leading
	})]
	var took [2]time.Duration
	for i := range took {
		began := r.Now()
		n.Life().Post(func() {
			n.Sync(func(err error) {
				assert.NoError(t, err)
				took[i] = r.Now() - began
			})
		})
		r.Run(oneWay)
	}
	r.Run(2 * time.Second)
	require.GreaterOrEqual(t, took[1], 4*oneWay)
	require.Less(t, took[1], 6*oneWay)
}
