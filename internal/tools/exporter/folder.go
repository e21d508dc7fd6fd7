package exporter

// A drain to a folder is a series of drains to Parquet files, the parts. Each is written under a hidden name, and
// gets its own when it is whole. So a reader sees only whole files, each of them once, and may move them away.
// A later run completes the hidden part before it begins another.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/storage"
)

const (
	// partTakes bounds what a part takes from each bag. That is about ten million small results.
	partTakes = 256
	// A follower does not wait for its time once this much is waiting, or if the last part was cut at this size.
	worthwhileTuples, worthwhileBytes = 4_000_000, 16 << 20
	lookEvery                         = time.Second
	// lastPartWait is how long a follower that is told to stop may take to complete its part, unless its values are moving.
	lastPartWait = 10 * time.Second
	// valueTakeTuples bounds the takes of a follower that moves values, since it must move all those of a take before it can stop.
	valueTakeTuples = 256
)

// Folder is where a drain writes its parts.
type Folder struct {
	// Path ends in a slash.
	Path string
	// Follow keeps the drain going until its context ends. It then begins a part after Every at the latest, if there is a match.
	Follow bool
	Every  time.Duration
}

// partFolder is a folder that a drain has opened. It is on this machine (diskfolder.go), or in a bucket (bucketdrain.go).
type partFolder interface {
	// isUnfinished reports whether a part has been begun, and is not visible yet.
	isUnfinished() bool
	// lastPart returns the final state of the last part from a space, or nil, and the file that keeps it.
	lastPart(space uint64) (last *drainState, path string, err error)
	// writePart has complete run the drain of the unfinished part, or else of a new one, and makes the part visible.
	writePart(ctx context.Context, e Export, complete func(*drain) error) (rows uint64, err error)
	// salvagePart ends the unfinished part with no cluster.
	salvagePart(ctx context.Context, e Export) (rows uint64, err error)
	close()
}

// openFolder refuses a folder whose parts have other columns.
func (e Export) openFolder(ctx context.Context, f Folder) (_ partFolder, err error) {
	if storage.InBucket(f.Path) {
		parts := &bucketFolder{Folder: f, run: rand.Text(), note: e.Note}
		return parts, parts.adopt(ctx, e)
	}
	parts := &diskFolder{Folder: f}
	parts.lock, err = e.lockFolder(parts)
	return parts, err
}

// HasUnfinishedDrain reports whether a part is known to have been begun, and not to be visible yet.
func (f Folder) HasUnfinishedDrain(ctx context.Context) bool {
	if storage.InBucket(f.Path) {
		parts := &bucketFolder{Folder: f}
		return parts.read(ctx) == nil && parts.isUnfinished()
	}
	return f.Path != "" && (&diskFolder{Folder: f}).isUnfinished()
}

// newPartName sorts by time, and is also unique among the parts of other folders.
func newPartName() string {
	return fmt.Sprintf("part-%s-%.8s.parquet", time.Now().UTC().Format("20060102T150405.000Z"), rand.Text())
}

func isPart(entry fs.DirEntry) bool { return strings.HasSuffix(entry.Name(), ".parquet") }

func (f Folder) errOtherColumns(found, wanted string) error {
	return fmt.Errorf("the files in %s have the columns %s, and these would have %s; name another folder", f.Path, found, wanted)
}

// DrainToFolder moves the waiting matches to new Parquet files in a folder, and counts them.
func (e Export) DrainToFolder(ctx context.Context, f Folder, cluster string) (total uint64, err error) {
	parts, err := e.openFolder(ctx, f)
	if err != nil {
		return 0, err
	}
	defer parts.close()
	if err := e.checkLastPart(ctx, parts, cluster); err != nil {
		if parts.isUnfinished() {
			err = fmt.Errorf("%w\nthe folder also has an unfinished drain; if its cluster is gone for good, add --salvage", err)
		}
		return 0, err
	}
	total, err = e.drainParts(ctx, f, parts, cluster)
	if _, flawed := errors.AsType[Flawed](err); err != nil && total > 0 && !flawed {
		err = Unfinished{err}
	}
	return total, err
}

func (e Export) drainParts(ctx context.Context, f Folder, parts partFolder, cluster string) (total uint64, err error) {
	draining := ctx
	if f.Follow {
		var cancel context.CancelFunc
		e.headway = &headway{}
		draining, cancel = e.headway.outlive(ctx, lastPartWait)
		defer cancel()
	}
	for due := (time.Time{}); ; {
		if !parts.isUnfinished() {
			if hasMore, err := e.awaitMatches(ctx, f, due); err != nil || !hasMore {
				return total, err
			}
		}
		due = time.Now()
		last, err := e.drainPart(draining, f, parts, cluster, func() bool { return ctx.Err() != nil || time.Since(due) > f.Every })
		if total += last.rows; err != nil || last.foundEnd && !f.Follow {
			return total, err
		}
		if e.hasBegun = true; last.foundEnd || last.bytes < worthwhileBytes && e.Values.Path == "" {
			due = due.Add(f.Every)
		}
	}
}

// awaitMatches reports whether another part should be written. A follower waits for that until ctx ends.
func (e *Export) awaitMatches(ctx context.Context, f Folder, due time.Time) (bool, error) {
	for {
		waiting, err := e.countMatches(ctx)
		switch {
		case f.Follow && ctx.Err() != nil:
			return false, nil
		case err != nil || !f.Follow || waiting >= worthwhileTuples || waiting > 0 && time.Now().After(due):
			return waiting > 0, err
		}
		pace.Sleep(ctx, min(lookEvery, f.Every))
	}
}

// countMatches also finds the bags that have appeared since it last ran. Unlike a named take, it leaves no record.
func (e *Export) countMatches(ctx context.Context) (waiting uint64, err error) {
	if e.widened {
		strays, err := e.FindBags(ctx)
		if err != nil {
			return 0, err
		}
		for _, stray := range strays {
			e.NoteStray(stray)
		}
	}
	for _, bag := range e.bags() {
		reply, err := e.Space.Call(ctx, wire.Request{Op: wire.OpCount, Pattern: bag})
		if err != nil {
			return 0, err
		}
		waiting += reply.Count
	}
	return waiting, nil
}

type part struct {
	rows  uint64
	bytes int64
	// foundEnd is set if the part has left no match.
	foundEnd bool
}

// drainPart completes the hidden part, or else writes a new one. A follower that moves values ends it once it is due.
func (e Export) drainPart(ctx context.Context, f Folder, parts partFolder, cluster string, isDue func() bool) (p part, err error) {
	e.widened = e.widened && !f.Follow // a follower looks for further bags between its parts
	p.rows, err = parts.writePart(ctx, e, func(d *drain) error {
		// A bucket has no lock, so another cluster's drain may have written a part meanwhile.
		if err := e.checkLastPart(ctx, parts, cluster); err != nil {
			return err
		}
		// A part takes no more once it is converted, or if its space has been emptied since.
		d.roundTakes, d.isCut = partTakes, d.state.Converted || d.resumed && d.state.Space != e.Space.ID
		if f.Follow && e.Values.Path != "" {
			if d.isDue = isDue; !d.resumed {
				d.state.TakeTuples = valueTakeTuples
			}
		}
		_, err := d.complete(ctx, cluster)
		p.bytes, p.foundEnd = d.state.Bytes, !d.isCut
		return err
	})
	return p, err
}

// SalvageFolder is Salvage for the hidden part.
func (e Export) SalvageFolder(ctx context.Context, f Folder) (uint64, error) {
	errNone := fmt.Errorf("%s has no unfinished drain", f.Path)
	if !storage.InBucket(f.Path) && !f.HasUnfinishedDrain(ctx) { // Opening it would make it.
		return 0, errNone
	}
	parts, err := e.openFolder(ctx, f)
	if err != nil {
		return 0, err
	}
	defer parts.close()
	if !parts.isUnfinished() {
		return 0, errNone
	}
	return parts.salvagePart(ctx, e)
}
