package rig

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/tools/backup"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// backupTimeout is the default of `shardline backup --timeout`.
const backupTimeout = 30 * time.Second

// backups stop and start every shard, again and again, while leaders fail over. They may
// fail then, but must cost clients nothing. Once the cluster is whole, one must succeed.
func backups(r *Rig, nodes []*Node) {
	dir := filepath.Join(r.Dir, "backup")
	r.check(os.RemoveAll(dir))
	during, stop := context.WithCancel(r.ctx)
	var taking sync.WaitGroup
	taking.Go(func() {
		for during.Err() == nil {
			_ = r.backUp(during, dir)
		}
	})
	failovers(r, nodes)
	r.Mend()
	stop()
	taking.Wait()
	r.await("a backup", func() error { return r.backUp(r.ctx, dir) })
}

// backUp adds an instant to a short history. It checks that the history stays whole, and that a failure has left nothing.
func (r *Rig) backUp(ctx context.Context, dir string) error {
	before, _ := os.ReadDir(dir) // It may not exist yet.
	connection, err := session.Dial(ctx, session.Config{Addrs: r.Addrs()})
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close() }()
	ignore := func(int) {}
	taker := backup.Taker{Cluster: connection, MaxWait: backupTimeout, Progress: ignore, Keep: time.Second}
	taker.StartingOver = func(error) { r.Add("backups that started over", 1) }
	// A backup prunes before it writes, so even one that fails may leave fewer files.
	isNew := func(entry os.DirEntry) bool {
		return !slices.ContainsFunc(before, func(old os.DirEntry) bool { return old.Name() == entry.Name() })
	}
	_, failure := taker.Take(ctx, dir)
	if failure == nil {
		r.Add("backups", 1)
	} else if left, _ := os.ReadDir(dir); slices.ContainsFunc(left, isNew) {
		r.Violate(verdict.WholeBackup, "a backup failed (%v) and left %v for %v", failure, left, before)
	} else if len(left) == 0 && len(before) == 0 {
		return failure
	}
	if err := verifyHistory(r.ctx, dir); err != nil && !errors.Is(err, context.Canceled) {
		r.Violate(verdict.WholeBackup, "a finished backup is refused: %v", err)
	}
	return failure
}

// verifyHistory reads the first and the last instant.
func verifyHistory(ctx context.Context, dir string) error {
	instants, err := backup.List(ctx, dir)
	if err != nil {
		return err
	}
	for _, instant := range []backup.Instant{instants[0], instants[len(instants)-1]} {
		taken, err := backup.OpenAt(ctx, dir, instant.Taken)
		if err == nil {
			err = taken.Verify(ctx, func(int) {})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
