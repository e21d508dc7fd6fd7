package cluster_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

const deepTuples = 400_000

// deepBag puts the same large bag in every replica of shard 0, and has only the leader index it.
type deepBag struct {
	*rig
	key    store.BagKey
	absent *tuple.Pattern
}

func newDeepBag(t *testing.T) deepBag { return newDeepBagOf(t, deepTuples) }

// newDeepBagOf ends each tuple with the padding.
func newDeepBagOf(t *testing.T, tuples int, padding ...any) deepBag {
	r := found(t, 4, cluster.Config{Shards: 1})
	r.count(0)
	var batch []byte
	for id := range tuples {
		batch, _ = tuple.Append(batch, append([]any{"result", id}, padding...)...)
	}
	absent, _ := tuple.Append(nil, append([]any{"result", -1}, padding...)...)
	d := deepBag{r, store.NewBagKey(1, 0, tuple.AppendSignature(nil, tuple.Fields(batch, nil))), tuple.MustParsePattern(absent)}
	for _, n := range r.nodes {
		if replica := n.counters[0]; replica != nil {
			replica.shard.Append(d.key, tuples, batch)
		}
	}
	r.count(0) // The tuples went in past the log, and only an entry calls for the checkpoint that saves them.
	r.within(20*time.Second, "the leader has an index", func() bool { return d.lookupCost(r.leader(0)) < tuples/100 })
	return d
}

func (d deepBag) lookupCost(n *testNode) int {
	budget := math.MaxInt
	n.counters[0].shard.Find(d.key, d.absent, 0, &budget, nil)
	return math.MaxInt - budget
}

// successor waits for another leader than old, and returns what a lookup costs at its first instant.
func (d deepBag) successor(old *testNode, limit time.Duration) (cost int) {
	require.True(d.t, d.RunUntil(limit, func() bool { return d.leader(0) != nil && d.leader(0) != old }), "nobody took over")
	return d.lookupCost(d.leader(0))
}

func TestAPlannedTransferWaitsForTheSuccessorsIndexes(t *testing.T) {
	d := newDeepBag(t)
	old := d.leader(0)
	require.NoError(t, d.admin(old, admin.DrainNode, admin.NodeRef{Addr: old.config.Addr}, nil))
	require.Less(t, d.successor(old, time.Minute), deepTuples/10)
}

func TestAPlannedTransferGivesUpOnIndexesThatNeverGetReady(t *testing.T) {
	const tuples, patience = 50_000, 20 * time.Second
	d := newDeepBagOf(t, tuples, 0, 0, 0)
	old := d.leader(0)
	require.NoError(t, d.admin(old, admin.DrainNode, admin.NodeRef{Addr: old.config.Addr}, nil))
	waited := d.within(patience+2*time.Second, "another leads", func() bool {
		for _, n := range d.nodes {
			if replica := n.counters[0]; replica != nil && n != old {
				// Indexes on other fields push out the one that the leader asks for.
				for fields := range uint64(10) {
					replica.shard.WantIndex(d.key, (fields+1)<<1)
				}
			}
		}
		return d.leader(0) != nil && d.leader(0) != old
	})
	require.Greater(t, waited, patience-time.Second)
}

func TestAnElectionWaitsForNoIndex(t *testing.T) {
	d := newDeepBag(t)
	old := d.leader(0)
	old.Kill()
	require.GreaterOrEqual(t, d.successor(old, time.Second), deepTuples)
}

func TestAStoppingNodeWaitsForNoIndex(t *testing.T) {
	d := newDeepBag(t)
	old := d.leader(0)
	d.within(300*time.Millisecond, "it has resigned", func() bool {
		old.Life().Post(func() { old.Resign() })
		return d.leader(0) != old
	})
}
