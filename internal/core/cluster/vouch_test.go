package cluster_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// loseConfirmedEntry leaves an entry on a stopped node alone. The damaged one had it too, and its mirror shows that.
func loseConfirmedEntry(t *testing.T) (r *rig, damaged, missing *testNode) {
	r = found(t, 3, cluster.Config{Shards: 1})
	damaged, missing, behind := r.nodes[0], r.nodes[1], r.nodes[2]
	behind.Kill()
	r.Run(3 * time.Second)
	require.EqualValues(t, 1, r.propose(0, marker(0)))
	missing.Kill()
	r.restartAfter(func() { r.flip(damaged, logDir, marker(0)) }, damaged)
	behind.Start()
	r.Run(5 * time.Second)
	return r, damaged, missing
}

func TestANodeThatKnowsItsDiskToBeOlderIsNotVouchedFor(t *testing.T) {
	r, damaged, missing := loseConfirmedEntry(t)
	for range 2 { // A reboot takes the mirror away, but not what it showed.
		advice := strings.Join(r.status(damaged).Advice, "\n")
		assert.NotContains(t, advice, "vouch")
		assert.Contains(t, advice, "may lack confirmed writes: "+damaged.config.Addr)
		require.ErrorContains(t, r.admin(damaged, admin.VouchNode, nil, nil), "shardline recover")
		damaged.PowerOff()
		damaged.Start()
		r.Run(5 * time.Second)
	}
	missing.Start()
	assert.EqualValues(t, 2, r.count(0))
}

func TestAnOperatorMayAcceptTheLossOfWhatAnOlderDiskLacks(t *testing.T) {
	r, damaged, _ := loseConfirmedEntry(t)
	r.recover(damaged)
	assert.EqualValues(t, 1, r.count(0))
}

func TestTwoOldDisksFromBeforeWholeRestartsCatchUp(t *testing.T) {
	r, nodes := placed(t, 3)
	first, second := nodes[0].Disk.Backup(), nodes[1].Disk.Backup()
	for range 2 {
		r.kill(nodes...)
		r.start(nodes...)
		r.whole(10 * time.Second)
		r.count(0)
	}
	for _, n := range nodes {
		n.PowerOff()
	}
	nodes[0].Disk.Restore(first)
	nodes[1].Disk.Restore(second)
	r.start(nodes...)
	r.whole(10 * time.Second)
	assert.EqualValues(t, 4, r.count(0))
}
