package cluster

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Drains wait for continuous backups, and a program cannot back up a later cluster version than it supports. So the
// version does not rise above that program's, and a program that is too old already cannot make the backups continuous.

// versionLimit is the highest cluster version at which the backups of a mark go on.
func versionLimit(mark admin.BackupMark) uint32 {
	if !mark.IsContinuous() {
		return math.MaxUint32
	}
	return max(mark.Supports, wire.Version6)
}

func (c *Cluster) backupsSupport() uint32 { return versionLimit(c.View().Backups().BackupMark) }

func (c *Cluster) checkBackupMark(setting admin.Setting) *errcode.Error {
	var mark admin.BackupMark
	if setting.Key == admin.BackupMarkKey && json.Unmarshal([]byte(setting.Value), &mark) == nil && versionLimit(mark) < c.version() {
		return errcode.New(errcode.Version, "the cluster has version %d; take the backup with a newer program", c.version())
	}
	return nil
}

// lateBackupAdvice speaks once continuous backups have missed a few of their turns.
func (c *Cluster) lateBackupAdvice() []string {
	const turns, leastAge = 3, 15 * time.Second
	mark := c.View().Backups().BackupMark
	age := min(c.env.Wall().Sub(mark.Taken), c.env.Wall().Sub(mark.Since))
	if isDated := !mark.Taken.IsZero() || !mark.Since.IsZero(); !mark.IsContinuous() || !isDated || age <= max(turns*mark.Every, leastAge) {
		return nil
	}
	return []string{fmt.Sprintf("Continuous backups are due every %v, but none has been stored for %v, and drains wait for the next. "+
		"Check that `shardline backup --every` is running, or end them with `shardline backup --stop`.", mark.Every, age.Round(time.Second))}
}

// backupAdvice speaks once no node that answers holds the version back.
func (c *Cluster) backupAdvice(members []surveyed) []string {
	limit := c.backupsSupport()
	if slices.ContainsFunc(members, func(m surveyed) bool { return m.condition != nil && m.Supports <= limit }) || limit >= c.supports() {
		return nil
	}
	return []string{fmt.Sprintf("The cluster version stays at %d, since continuous backups are taken by an older program. "+
		"Restart `shardline backup --every` with the new one, or run `shardline backup --stop` if they have ended.", limit)}
}
