package exporter

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAHeldDrainWaitsForOneBackupAfterARecoveryHasTakenTheirNumbersBack(t *testing.T) {
	b := newBench(t)
	d := &drain{Export: b.export("r", tuple.Int)}
	mark := func(begun, stored uint64) {
		value, _ := json.Marshal(admin.BackupMark{Every: time.Hour, Begun: begun, Stored: stored, Supports: wire.LatestVersion})
		require.NoError(t, d.ask(t.Context(), admin.PutSetting, admin.Setting{Key: admin.BackupMarkKey, Value: string(value)}, &struct{}{}))
	}
	isCoveredAt := func(begun, stored uint64) bool {
		mark(begun, stored)
		isCovered, err := d.isCovered(t.Context())
		require.NoError(t, err)
		return isCovered
	}
	mark(60, 60)
	require.NoError(t, d.holdIfContinuous(t.Context()))
	require.False(t, isCoveredAt(5, 4))
	require.False(t, isCoveredAt(6, 5), "the fifth began before the takes")
	require.True(t, isCoveredAt(6, 6))
}
