package cluster_test

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
)

func TestALoneNodeWithoutAReceiptDropsItsBadLastWriteOnlyWhenTold(t *testing.T) {
	r := found(t, 1, cluster.Config{Shards: 1, Replicas: 1})
	n := r.nodes[0]
	r.count(0)
	r.propose(0, marker(0))
	n.PowerOff()
	r.flip(n, logDir, marker(0))
	require.NoError(t, n.Disk.FS().Remove(logDir+"/receipt"))
	n.Start()
	r.Run(time.Second)
	require.ErrorContains(t, n.err, "restore a backup")

	n.config.DropLastWrite = regexp.MustCompile(`--drop-last-write (\d+-\d+)`).FindStringSubmatch(n.err.Error())[1]
	n.Start()
	require.EqualValues(t, 2, r.count(0))
}
