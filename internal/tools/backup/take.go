package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/durable"
	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// parallelShards are read at once, a chunk at a time.
	parallelShards = 4
	// copyTries is how often a backup starts over after it has lost a node.
	copyTries = 3
	// retryPause is long beside the pause that a failed start may cost clients.
	retryPause = 500 * time.Millisecond
	// holderTimeout is how long a node that holds shards may stay out of reach.
	holderTimeout = 5 * time.Second
	endTimeout    = time.Second
)

// Caller is a connection to a cluster. *session.Session is one.
type Caller interface {
	Call(context.Context, *wire.Request) (wire.Reply, error)
	// Leave makes later calls go to another node, if there is one.
	Leave()
}

// Taker takes backups of one cluster.
type Taker struct {
	Cluster Caller
	// MaxWait bounds the wait for each answer, and for an instant at which all shards have a leader.
	MaxWait time.Duration
	// Progress is told of each piece's size, from several goroutines.
	Progress func(bytes int)
	// StartingOver is told why what was copied so far is of no use.
	StartingOver func(cause error)
}

// Take writes a backup into dir, which must be empty or absent. After an error it is empty.
func (t *Taker) Take(ctx context.Context, dir string) (*Manifest, error) {
	lock, err := claimFolder(dir)
	if err != nil {
		return nil, err
	}
	defer func() { _ = lock.Close() }()
	for try := 1; ; try++ {
		var begun admin.Backup
		if err := t.begin(ctx, &begun); err != nil {
			return nil, err
		}
		manifest := &Manifest{Taken: time.Now().UTC().Truncate(time.Second), Catalog: begun.Catalog}
		if manifest.Shards, err = t.copyShards(ctx, dir, begun.Pin); err == nil {
			err = writeManifest(dir, manifest)
		}
		if err == nil {
			return manifest, nil
		}
		_ = os.Remove(filepath.Join(dir, manifestName)) // these may not exist
		for shard := range begun.Pin.Holders {
			_ = os.Remove(shardPath(dir, shard))
		}
		if try == copyTries || ctx.Err() != nil || !passing(err) {
			return nil, err
		}
		t.StartingOver(err)
	}
}

// claimFolder returns dir, locked against another backup.
func claimFolder(dir string) (*os.File, error) {
	if err := durable.MakeDir(vfs.Default, dir); err != nil {
		return nil, err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	// Some network file systems lock no folders, so only a lock that is taken counts.
	busy := errors.Is(syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
	if names, _ := folder.Readdirnames(1); busy || len(names) > 0 {
		_ = folder.Close()
		return nil, fmt.Errorf("%s is in use or not empty; a backup needs a folder of its own", dir)
	}
	return folder, nil
}

// passing reports whether err is the cluster's, and may be gone at another try.
func passing(err error) bool {
	known, ok := errors.AsType[*errcode.Error](err)
	return ok && (!known.Code.Refusal() || known.Code == errcode.Overloaded)
}

func (t *Taker) begin(ctx context.Context, begun *admin.Backup) error {
	reply, err := t.insist(ctx, admin.BeginBackup, admin.BackupReader{Supports: wire.LatestVersion}, t.MaxWait, passing)
	if passing(err) {
		return errcode.New(errcode.Unavailable, "could not catch all shards at one instant: %v", err)
	} else if err != nil {
		return err
	}
	return json.Unmarshal(reply, begun)
}

// insist repeats a command while it fails in a way that retry accepts, for about maxWait.
func (t *Taker) insist(ctx context.Context, command string, request any, maxWait time.Duration, retry func(error) bool) ([]byte, error) {
	for giveUp := time.Now().Add(maxWait); ; {
		reply, err := t.call(ctx, command, request, t.MaxWait)
		if err == nil || !retry(err) || time.Now().After(giveUp) {
			return reply, err
		}
		if errcode.From(err).Code != errcode.Overloaded { // It may be only this node that is cut off.
			t.Cluster.Leave()
		}
		if !pace.Sleep(ctx, retryPause) {
			return nil, ctx.Err()
		}
	}
}

func (t *Taker) call(ctx context.Context, command string, request any, maxWait time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	body, _ := json.Marshal(request) // numbers
	reply, err := t.Cluster.Call(ctx, &wire.Request{Op: wire.OpAdmin, Name: command, Body: body})
	if errors.Is(err, &errcode.Error{Code: errcode.OutcomeUnknown}) { // a backup changes nothing
		err = errcode.New(errcode.Unavailable, "no answer came from the cluster")
	}
	return reply.Body, err
}

func (t *Taker) copyShards(ctx context.Context, dir string, pin admin.BackupPin) ([]ShardFile, error) {
	copying, ctx := errgroup.WithContext(ctx)
	var keeping sync.WaitGroup
	keeping.Go(func() { t.keep(ctx, pin) })
	defer keeping.Wait()
	copying.SetLimit(parallelShards)
	files := make([]ShardFile, len(pin.Holders))
	for shard, holder := range pin.Holders {
		copying.Go(func() (err error) {
			files[shard], err = t.copyShard(ctx, dir, admin.BackupChunk{ID: pin.ID, Holder: holder, Shard: uint32(shard)})
			return err
		})
	}
	return files, copying.Wait()
}

// keep has the holders keep their shards until ctx ends. If a message is lost, a read
// fails, or they let go by themselves.
func (t *Taker) keep(ctx context.Context, pin admin.BackupPin) {
	for {
		select {
		case <-time.After(limits.BackupIdle / 6):
			_, _ = t.call(ctx, admin.KeepBackup, pin, t.MaxWait)
		case <-ctx.Done():
			_, _ = t.call(context.WithoutCancel(ctx), admin.EndBackup, pin, endTimeout)
			return
		}
	}
}

func (t *Taker) copyShard(ctx context.Context, dir string, next admin.BackupChunk) (ShardFile, error) {
	w, err := createShard(dir, int(next.Shard))
	if err != nil {
		return ShardFile{}, err
	}
	defer func() { _ = w.file.Close() }() // finish reports it
	unreachable := func(err error) bool { return errors.Is(err, &errcode.Error{Code: errcode.Unavailable}) }
	for last := false; !last; next.Number++ {
		chunk, err := t.insist(ctx, admin.ReadBackup, next, holderTimeout, unreachable)
		if err != nil {
			return ShardFile{}, fmt.Errorf("reading shard %d: %w", next.Shard, err)
		}
		if last, err = store.CheckChunk(chunk, next.Number); err != nil {
			return ShardFile{}, errcode.New(errcode.Unavailable, "chunk %d of shard %d arrived damaged", next.Number, next.Shard)
		}
		if err := w.write(chunk); err != nil {
			return ShardFile{}, err
		}
		t.Progress(len(chunk))
	}
	_, _ = t.call(ctx, admin.ReadBackup, next, endTimeout) // this frees the shard sooner than the end would
	return w.finish()
}
