package cluster_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/wal"
)

func TestALoneNodeRefusesItsDamagedLastWriteAfterAPowerCut(t *testing.T) {
	r := found(t, 1, cluster.Config{Shards: 1, Replicas: 1})
	n := r.nodes[0]
	r.count(0)
	require.EqualValues(t, 2, r.propose(0, append(bytes.Repeat([]byte{'C'}, 20_000), marker(0)...)))
	n.PowerOff()
	r.flip(n, logDir, marker(0))
	n.Start()
	r.Run(time.Second)
	require.ErrorIs(t, n.err, wal.ErrDamaged)
}
