package backup_test

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/backup"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func readMark(t *testing.T, cluster backup.Caller) (mark admin.BackupMark) {
	reply, err := cluster.Call(bounded(t), &wire.Request{Op: wire.OpAdmin, Name: admin.ListSettings})
	require.NoError(t, err)
	var settings []admin.Setting
	require.NoError(t, json.Unmarshal(reply.Body, &settings))
	for _, setting := range settings {
		if setting.Key == admin.BackupMarkKey {
			require.NoError(t, json.Unmarshal([]byte(setting.Value), &mark))
		}
	}
	return mark
}

func TestContinuousBackupsEndAtARefusalThatWillStay(t *testing.T) {
	t.Parallel()
	cluster, dir := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	for _, code := range []errcode.Code{errcode.Version, errcode.Unauthorized, errcode.Invalid} {
		taker, hasWorked := newTaker(t, cluster.Addrs()...), false
		taker.Warn = func(err error) { t.Fatal(err) }
		taker.Cluster = meddler{taker.Cluster, func(string, *wire.Reply) error {
			if hasWorked {
				return errcode.New(code, "refused")
			}
			return nil
		}}
		require.ErrorAs(t, taker.Repeat(bounded(t), dir, time.Millisecond, func(*backup.Manifest) { hasWorked = true }), &backup.Abandoned{})
	}

	restarted := newTaker(t, cluster.Addrs()...)
	changeBegun(restarted, func(begun *admin.Backup) { begun.Branch = "recovered" })
	require.ErrorAs(t, restarted.Repeat(bounded(t), dir, time.Hour, nil), &backup.Abandoned{}, "the drains still wait")
}

func TestTheNumbersOfBackupsOutlastARecovery(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1})
	taker, other := newTaker(t, cluster.Addrs()...), newTaker(t, cluster.Addrs()...).Cluster
	var marks []admin.BackupMark
	changeBegun(taker, func(*admin.Backup) {
		if len(marks) == 3 { // The catalog goes back while the fourth backup runs.
			value, _ := json.Marshal(marks[0])
			body, _ := json.Marshal(admin.Setting{Key: admin.BackupMarkKey, Value: string(value)})
			_, err := other.Call(bounded(t), &wire.Request{Op: wire.OpAdmin, Name: admin.PutSetting, Body: body})
			require.NoError(t, err)
		}
	})
	ctx, cancel := context.WithCancel(bounded(t))
	defer cancel()
	require.NoError(t, taker.Repeat(ctx, t.TempDir(), time.Millisecond, func(*backup.Manifest) {
		if marks = append(marks, readMark(t, other)); len(marks) == 5 {
			cancel()
		}
	}))
	require.EqualValues(t, 1, marks[3].Stored, "a drain that has since read 1 would count on the fourth")
	require.EqualValues(t, 5, marks[4].Stored, "a drain that had read 4 would still wait")
}
