package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/storage"
)

// failurePause is the longest wait for another try after a failed backup.
const failurePause = 5 * time.Second

// Repeat adds an instant to dir at each interval, and gives it to stored, until ctx ends. It outlasts failures, unless the
// first backup meets one that is not the cluster's. Otherwise the cluster's drains wait for backups from its first try until Stop.
func (t *Taker) Repeat(ctx context.Context, dir string, every time.Duration, stored func(*Manifest)) error {
	if version := t.Cluster.ClusterVersion(); version < wire.Version6 {
		return fmt.Errorf("continuous backups need cluster version 6, and this cluster has %d; upgrade its nodes", version)
	}
	t.every = every
	for hasWorked := false; ; {
		next := time.Now().Add(every)
		m, err := t.Take(ctx, dir)
		switch {
		case err == nil:
			hasWorked = true
			stored(m)
		case ctx.Err() != nil:
		case isFinal(err) && hasWorked:
			return Abandoned{fmt.Errorf("no backup was made: %w", err)}
		case isFinal(err) || !hasWorked && !passing(err):
			return t.withdraw(ctx, fmt.Errorf("no backup was made: %w", err))
		default:
			t.warn(fmt.Errorf("no backup was made, and another will be tried: %w", err))
			next = time.Now().Add(min(every, failurePause))
		}
		if !pace.Sleep(ctx, time.Until(next)) || ctx.Err() != nil {
			return nil
		}
	}
}

// isFinal reports whether only a person can mend err, so that the command must end for them to learn of it.
// A session that has met another cluster at its addresses calls every request invalid.
func isFinal(err error) bool {
	_, isRefusal := errors.AsType[refusal](err)
	return isRefusal || slices.ContainsFunc([]errcode.Code{errcode.Version, errcode.Unauthorized, errcode.Forbidden, errcode.Invalid},
		func(code errcode.Code) bool { return errcode.Is(err, code) })
}

// Abandoned is the error of continuous backups that have ended while the cluster's drains wait for them.
type Abandoned struct{ error }

func (a Abandoned) Unwrap() error { return a.error }

// withdraw takes back the mark of a command that has stored nothing, unless another has gone on from it.
func (t *Taker) withdraw(ctx context.Context, cause error) error {
	if t.ownMark == nil && t.begun > 0 { // It has gone on from an earlier command's mark, which stays.
		return Abandoned{cause}
	}
	if t.ownMark == nil {
		return cause
	}
	err := t.changeMark(ctx, func(mark *admin.BackupMark) error {
		if mark.Begun == t.ownMark.Begun && mark.Stored == t.ownMark.Stored {
			endContinuous(mark)
		}
		return nil
	})
	if err != nil {
		return Abandoned{errors.Join(cause, err)}
	}
	return cause
}

func endContinuous(mark *admin.BackupMark) {
	mark.Folder, mark.Every, mark.Since, mark.Supports = "", 0, time.Time{}, 0
}

// Stop tells the cluster that its backups are no longer continuous.
func (t *Taker) Stop(ctx context.Context) error {
	return t.changeMark(ctx, func(mark *admin.BackupMark) error {
		endContinuous(mark)
		return nil
	})
}

// markBegun returns the number of the next backup, or zero if drains do not wait for those of this history.
func (t *Taker) markBegun(ctx context.Context, h *history) (number uint64, err error) {
	if t.every == 0 {
		return 0, nil
	}
	folder := storage.Join(h.dir)
	if !storage.InBucket(folder) {
		if folder, err = filepath.Abs(folder); err != nil {
			return 0, err
		}
	}
	err = t.changeMark(ctx, func(mark *admin.BackupMark) error {
		isFirst := mark.Folder != folder
		if isFirst {
			if err := t.checkFirst(ctx, h, mark); err != nil {
				return err
			}
			mark.Folder, mark.Since = folder, time.Now().UTC()
		}
		// A recovery may have taken the mark back, and drains wait for a number above the one that they have read.
		mark.Begun = max(mark.Begun, t.begun) + 1
		// An older program holds the version until this one has stored an instant, and so can go on if this one is refused.
		if isFirst || t.Cluster.ClusterVersion() >= wire.LatestVersion {
			mark.Supports = wire.LatestVersion
		}
		if mark.Every, number = t.every, mark.Begun; isFirst || t.ownMark != nil {
			t.ownMark = new(*mark)
		}
		return nil
	})
	t.begun = max(t.begun, number)
	return number, err
}

// checkFirst keeps a command that would be refused from making drains wait.
func (t *Taker) checkFirst(ctx context.Context, h *history, mark *admin.BackupMark) error {
	if mark.IsContinuous() {
		return refusal{fmt.Errorf("the cluster's continuous backups go to %s; to change that, end their command and run `shardline backup --stop`", mark.Folder)}
	}
	var status admin.Status
	reply, err := t.insist(ctx, admin.GetStatus, struct{}{}, t.MaxWait, passing)
	if err == nil {
		err = json.Unmarshal(reply, &status)
	}
	if err != nil {
		return err
	}
	return h.checkCluster(status.Cluster)
}

func (t *Taker) markStored(ctx context.Context, number uint64, m *Manifest) error {
	if m.Catalog.ClusterVersion < wire.Version6 { // Older nodes would put the mark into their backups.
		return nil
	}
	return t.changeMark(ctx, func(mark *admin.BackupMark) error {
		// If a recovery has taken this number back, drains would take the backup for one that began after their takes.
		if number <= mark.Begun && (number > mark.Stored || !mark.IsContinuous()) {
			mark.Taken, mark.Stored = m.Taken, max(mark.Stored, number)
			if mark.IsContinuous() {
				mark.Supports = wire.LatestVersion
			}
		}
		return nil
	})
}

// changeMark calls change again if the mark has changed meanwhile, perhaps by this very call.
func (t *Taker) changeMark(ctx context.Context, change func(*admin.BackupMark) error) error {
	for {
		var settings []admin.Setting
		reply, err := t.insist(ctx, admin.ListSettings, struct{}{}, t.MaxWait, passing)
		if err == nil {
			err = json.Unmarshal(reply, &settings)
		}
		if err != nil {
			return err
		}
		old := admin.Setting{Key: admin.BackupMarkKey}
		if i := slices.IndexFunc(settings, func(s admin.Setting) bool { return s.Key == old.Key }); i >= 0 {
			old = settings[i]
		}
		var mark admin.BackupMark
		_ = json.Unmarshal([]byte(old.Value), &mark) // There may be none yet.
		if err := change(&mark); err != nil {
			return err
		}
		value, _ := json.Marshal(mark) // It is plain data.
		if string(value) == old.Value {
			return nil
		}
		put := admin.SettingChange{Setting: admin.Setting{Key: old.Key, Value: string(value)}, Given: []admin.Setting{old}}
		if _, err = t.insist(ctx, admin.PutSetting, put, t.MaxWait, passing); !errors.Is(err, &errcode.Error{Code: errcode.Exists}) {
			return err
		}
	}
}
