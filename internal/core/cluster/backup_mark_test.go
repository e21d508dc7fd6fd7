package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
)

func TestANodeThatHasMissedTheStartOfBackupsDoesNotDenyThem(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 3})
	stale := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(5 * time.Second)
	heal := r.Net.Isolate(stale.Machine)
	mark := admin.Setting{Key: admin.BackupMarkKey, Value: `{"every": 1000000000, "begun": 1}`}
	require.NoError(t, r.admin(r.nodes[0], admin.PutSetting, admin.SettingChange{Setting: mark}, nil))
	var backups admin.Backups
	require.Error(t, r.admin(stale, admin.GetBackups, admin.BackupsQuestion{Fresh: true}, &backups))
	heal()
	require.NoError(t, r.admin(stale, admin.GetBackups, admin.BackupsQuestion{Fresh: true}, &backups))
	require.True(t, backups.IsContinuous())
}
