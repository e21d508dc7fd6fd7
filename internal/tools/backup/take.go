package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/storage"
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
	// removeTimeout bounds the removal of a failed backup's files, since their bucket may be what has failed.
	removeTimeout = 10 * time.Second
)

// Caller is a connection to a cluster. *session.Session is one.
type Caller interface {
	Call(context.Context, *wire.Request) (wire.Reply, error)
	// Leave makes later calls go to another node, if there is one.
	Leave()
	ClusterVersion() uint32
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
	// Warn, unless it is nil, is told of failures that do not end the command.
	Warn func(error)
	// Keep is how far back the history must reach. Zero keeps all of it.
	Keep time.Duration
	// every is set by Repeat.
	every  time.Duration
	checks checks
	// lineage is that of the last instant that it has stored.
	lineage admin.Lineage
	// begun is the highest number that it has given a continuous backup.
	begun uint64
	// ownMark is the cluster's mark as it was last written, if this Taker has made the backups continuous.
	ownMark *admin.BackupMark
}

// Take adds an instant to the history in dir, which may also be empty or absent. After an error, the instants that Keep needs are as they were.
func (t *Taker) Take(ctx context.Context, dir string) (*Manifest, error) {
	h, err := openHistory(ctx, dir)
	if err != nil {
		return nil, err
	}
	defer h.release()
	if h.isRebuilt && len(h.Instants) > 0 {
		t.warn(fmt.Errorf("%s was missing or damaged, and is made again from the instants' manifests", storage.Join(dir, indexName)))
	}
	if err := t.avoidDamage(ctx, h); err != nil {
		return nil, err
	}
	for try := 1; ; try++ {
		m, err := t.try(ctx, h)
		if err == nil || try == copyTries || ctx.Err() != nil || !passing(err) {
			return m, err
		}
		t.StartingOver(err)
	}
}

func (t *Taker) try(ctx context.Context, h *history) (*Manifest, error) {
	number, err := t.markBegun(ctx, h)
	if err != nil {
		return nil, err
	}
	var begun admin.Backup
	if err := t.begin(ctx, h.last, &begun); err != nil {
		return nil, err
	}
	pinned, unpin := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	keeping.Go(func() { t.keep(pinned, begun.Pin) })
	defer keeping.Wait()
	defer unpin()
	instant, err := t.admit(ctx, h, begun)
	if err != nil {
		return nil, err
	}
	m := &Manifest{Taken: instant.Taken, Catalog: begun.Catalog, Cut: begun.Cut, Branch: cmp.Or(begun.Branch, h.Branch), HasEarlier: len(h.Instants) > 0}
	m.Shards, err = t.copyShards(ctx, h, instant.Name, begun.Pin)
	unpin()
	if keeping.Wait(); err == nil {
		err = writeManifest(ctx, h.dir, instant.Name, m)
	}
	if err != nil {
		// Even if ctx has ended. What stays is removed by the next backup.
		last, cancel := context.WithTimeout(context.WithoutCancel(ctx), removeTimeout)
		defer cancel()
		_ = h.clear(last, instant.Name, nil)
		return nil, err
	}
	if err := h.commit(ctx, instant, m, t.Keep); err != nil {
		return nil, err
	}
	t.checks.noteStored(h.dir, m)
	t.lineage = begun.Lineage
	if err := t.markStored(ctx, number, m); err != nil {
		t.warn(fmt.Errorf("the backup is stored, but the cluster was not told so: %w", err))
	}
	if err := h.prune(ctx, h.folders); err != nil {
		t.warn(fmt.Errorf("the backup is stored, but some old files are left for the next to remove: %w", err))
	}
	return m, nil
}

// admit names the instant, and makes its folder. A cluster or a clock that is refused has changed nothing.
func (t *Taker) admit(ctx context.Context, h *history, begun admin.Backup) (Instant, error) {
	now, err := agreedTime(time.Now(), begun.Clocks)
	if err = cmp.Or(h.checkCluster(begun.Catalog.Cluster), h.checkBranch(begun.Lineage, t.lineage), err); err != nil {
		return Instant{}, err
	}
	instant := h.newInstant(now)
	if err := t.makeRoom(ctx, h, instant.Taken); err != nil {
		return Instant{}, err
	}
	return instant, storage.For(h.dir).MakeDir(storage.Join(h.dir, instant.Name))
}

func (t *Taker) warn(err error) {
	if t.Warn != nil {
		t.Warn(err)
	}
}

// passing reports whether err is the cluster's, and may be gone at another try.
func passing(err error) bool {
	known, ok := errors.AsType[*errcode.Error](err)
	return ok && (!known.Code.Refusal() || known.Code == errcode.Overloaded)
}

func (t *Taker) begin(ctx context.Context, last *Manifest, begun *admin.Backup) error {
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // It never fails.
	reader := admin.BackupReader{Supports: wire.LatestVersion, Salt: binary.BigEndian.Uint64(salt[:])}
	if last != nil {
		reader.Follows = last.Cut
	}
	reply, err := t.insist(ctx, admin.BeginBackup, reader, t.MaxWait, passing)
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
	body, _ := json.Marshal(request) // It is plain data.
	reply, err := t.Cluster.Call(ctx, &wire.Request{Op: wire.OpAdmin, Name: command, Body: body})
	if errors.Is(err, &errcode.Error{Code: errcode.OutcomeUnknown}) { // a backup changes nothing
		err = errcode.New(errcode.Unavailable, "no answer came from the cluster")
	}
	return reply.Body, err
}

func (t *Taker) copyShards(ctx context.Context, h *history, instant string, pin admin.BackupPin) ([]Shard, error) {
	// One shard's failure does not cut off the writes of others, which could then reach a bucket after those of the next try.
	writing := ctx
	copying, ctx := errgroup.WithContext(ctx)
	// The next shards are read while the last ones become durable.
	copying.SetLimit(2 * parallelShards)
	reading := make(chan struct{}, parallelShards)
	shards := make([]Shard, len(pin.Holders))
	for shard, holder := range pin.Holders {
		copying.Go(func() error {
			w, err := createLayer(writing, h.dir, instant, shard)
			if err != nil {
				return err
			}
			defer w.file.Discard()
			reading <- struct{}{}
			earlier, level := h.layersBelow(shard)
			packer := &store.Packer{Parent: h.readParent(ctx, shard, earlier)}
			err = t.copyShard(ctx, w, packer, admin.BackupChunk{ID: pin.ID, Holder: holder, Shard: uint32(shard)})
			if <-reading; err != nil {
				return err
			}
			if packer.Parent != nil {
				shards[shard].Earlier, w.Level = earlier, level
			}
			shards[shard].Layer, err = w.finish()
			shards[shard].Whole = w.Bytes + packer.LeftOut
			return err
		})
	}
	return shards, copying.Wait()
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

func (t *Taker) copyShard(ctx context.Context, w *layerWriter, packer *store.Packer, next admin.BackupChunk) error {
	unreachable := func(err error) bool { return errors.Is(err, &errcode.Error{Code: errcode.Unavailable}) }
	if packer.Parent != nil {
		next.Parent = packer.Parent.Encode()
	}
	for last := false; !last; next.Number, next.Parent = next.Number+1, nil {
		chunk, err := t.insist(ctx, admin.ReadBackup, next, holderTimeout, unreachable)
		if err != nil {
			return fmt.Errorf("reading shard %d: %w", next.Shard, err)
		}
		if chunk, last, err = packer.Pack(chunk, next.Number); err != nil {
			return errcode.New(errcode.Unavailable, "chunk %d of shard %d arrived damaged", next.Number, next.Shard)
		}
		if err := w.write(chunk); err != nil {
			return err
		}
		t.Progress(len(chunk))
	}
	_, _ = t.call(ctx, admin.ReadBackup, next, endTimeout) // this frees the shard sooner than the end would
	return nil
}
