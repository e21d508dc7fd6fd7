package rig

import (
	"context"
	"errors"
	"os"
	"path/filepath"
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
	during, stop := context.WithCancel(r.ctx)
	var taking sync.WaitGroup
	taking.Go(func() {
		for during.Err() == nil {
			_ = r.backUp(during)
		}
	})
	failovers(r, nodes)
	r.Mend()
	stop()
	taking.Wait()
	r.await("a backup", func() error { return r.backUp(r.ctx) })
}

// backUp takes a backup, and checks that it is whole or, after an error, that it left nothing.
func (r *Rig) backUp(ctx context.Context) error {
	dir := filepath.Join(r.Dir, "backup")
	r.check(os.RemoveAll(dir))
	connection, err := session.Dial(ctx, session.Config{Addrs: r.Addrs()})
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close() }()
	ignore := func(int) {}
	taker := backup.Taker{Cluster: connection, MaxWait: backupTimeout, Progress: ignore, StartingOver: func(error) { r.Add("backups that started over", 1) }}
	if _, err := taker.Take(ctx, dir); err != nil {
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			r.Violate(verdict.WholeBackup, "a backup failed (%v) and left %d files", err, len(left))
		}
		return err
	}
	taken, err := backup.Open(context.Background(), dir)
	if err == nil {
		err = taken.Verify(r.ctx, ignore)
	}
	if err != nil && !errors.Is(err, context.Canceled) {
		r.Violate(verdict.WholeBackup, "a finished backup is refused: %v", err)
	}
	r.Add("backups", 1)
	return nil
}
