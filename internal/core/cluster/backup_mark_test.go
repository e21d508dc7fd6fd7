package cluster_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestANodeThatHasMissedTheStartOfBackupsDoesNotDenyThem(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 3})
	stale := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(5 * time.Second)
	heal := r.Net.Isolate(stale.Machine)
	mark := admin.Setting{Key: admin.BackupMarkKey, Value: `{"every": 1000000000, "begun": 1, "supports": 7}`}
	require.NoError(t, r.admin(r.nodes[0], admin.PutSetting, admin.SettingChange{Setting: mark}, nil))
	var backups admin.Backups
	require.Error(t, r.admin(stale, admin.GetBackups, admin.BackupsQuestion{Fresh: true}, &backups))
	heal()
	require.NoError(t, r.admin(stale, admin.GetBackups, admin.BackupsQuestion{Fresh: true}, &backups))
	require.True(t, backups.IsContinuous())
}

func TestTheVersionWaitsForTheProgramOfContinuousBackups(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1, Supports: wire.Version6})
	mark := func(supports uint32) error {
		value, _ := json.Marshal(admin.BackupMark{Every: time.Second, Supports: supports})
		return r.admin(r.nodes[0], admin.PutSetting, admin.SettingChange{Setting: admin.Setting{Key: admin.BackupMarkKey, Value: string(value)}}, nil)
	}
	require.NoError(t, mark(0))
	for _, n := range r.nodes {
		n.runProgram(wire.LatestVersion)
	}
	r.Run(raiseTime)
	require.True(t, r.allHaveVersion(wire.Version6))
	require.Contains(t, strings.Join(r.status(r.nodes[0]).Advice, "\n"), "The cluster version stays at 6")
	r.nodes[1].runProgram(wire.Version6)
	require.NoError(t, r.nodes[1].err, "a node can still go back")
	r.nodes[1].runProgram(wire.LatestVersion)
	r.whole(raiseTime)

	require.NoError(t, mark(wire.LatestVersion))
	r.awaitRaise()
	require.Empty(t, r.status(r.nodes[0]).Advice)
	require.ErrorContains(t, mark(0), "take the backup with a newer program")
}

func TestNodesThatJoinAfterARecoveryKnowItsLineage(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	lineage := func(n *testNode) admin.Lineage {
		var b admin.Backup
		require.NoError(t, r.admin(n, admin.BeginBackup, latestReader, &b))
		require.NoError(t, r.admin(n, admin.EndBackup, b.Pin, nil))
		return b.Lineage
	}
	before := lineage(r.nodes[0])
	r.kill(r.nodes[1:]...)
	r.recover(r.nodes[0])
	for _, n := range r.nodes[1:] {
		n.PowerOff()
		n.Disk.Wipe()
		n.Start()
	}
	r.Run(10 * time.Second)
	r.whole(time.Minute)
	for _, n := range r.nodes {
		require.Equal(t, []string{before.Branch}, lineage(n).Ancestors, "through %s", n.Addr())
	}
}
