package exporter

// A drain to a folder is a series of drains to Parquet files, the parts. Each runs under a hidden name, and its
// last step is a rename that makes the part visible. So a reader sees only whole files, each of them once,
// and may move them away. A later run completes the hidden part before it begins another.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/tabular"
)

const (
	// hiddenPart does not end as a Parquet file does, since some readers' *.parquet matches hidden files.
	hiddenPart = ".next"
	// columnsFile is locked by the folder's drain, and has the names and types of its parts' columns.
	columnsFile = ".columns"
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

// HasUnfinishedDrain reports whether a part has been begun, and is not visible yet.
func (f Folder) HasUnfinishedDrain() bool {
	return f.Path != "" && (exists(f.Path+hiddenPart) || exists(f.Path+hiddenPart+stateSuffix) || exists(f.Path+hiddenPart+spoolSuffix))
}

// hasWholePart reports whether only the last step is left of the hidden part.
func (f Folder) hasWholePart() bool {
	return exists(f.Path+hiddenPart) && !exists(f.Path+hiddenPart+stateSuffix)
}

// DrainToFolder moves the waiting matches to new Parquet files in a folder, and counts them.
func (e Export) DrainToFolder(ctx context.Context, f Folder, cluster string) (total uint64, err error) {
	lock, err := e.lockFolder(f)
	if err != nil {
		return 0, err
	}
	defer func() { _ = lock.file.Close() }() // lockFolder has synced it
	if err := e.checkLastPart(ctx, f, cluster); err != nil {
		if f.HasUnfinishedDrain() {
			err = fmt.Errorf("%w\nthe folder also has an unfinished drain; if its cluster is gone for good, add --salvage", err)
		}
		return 0, err
	}
	total, err = e.drainParts(ctx, f, lock, cluster)
	if _, flawed := errors.AsType[Flawed](err); err != nil && total > 0 && !flawed {
		err = Unfinished{err}
	}
	return total, err
}

func (e Export) drainParts(ctx context.Context, f Folder, lock *drainFile, cluster string) (total uint64, err error) {
	draining := ctx
	if f.Follow {
		var cancel context.CancelFunc
		e.headway = &headway{}
		draining, cancel = e.headway.outlive(ctx, lastPartWait)
		defer cancel()
	}
	for due := (time.Time{}); ; {
		if !f.HasUnfinishedDrain() {
			if hasMore, err := e.awaitMatches(ctx, f, due); err != nil || !hasMore {
				return total, err
			}
		}
		if lock.isReplaced() || !exists(lock.file.Name()) {
			return total, fmt.Errorf("%s was moved or deleted during the drain", lock.file.Name())
		}
		due = time.Now()
		last, err := e.drainPart(draining, f, cluster, func() bool { return ctx.Err() != nil || time.Since(due) > f.Every })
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
func (e Export) drainPart(ctx context.Context, f Folder, cluster string, isDue func() bool) (p part, err error) {
	if !f.hasWholePart() {
		e.widened = e.widened && !f.Follow // a follower looks for further bags between its parts
		d, openErr := e.openDrain(f.Path + hiddenPart)
		if openErr != nil {
			return p, openErr
		}
		d.roundTakes, d.isCut = partTakes, d.state.Converted // which takes no more
		if f.Follow && e.Values.Path != "" {
			if d.isDue = isDue; !d.resumed {
				d.state.TakeTuples = valueTakeTuples
			}
		}
		_, err = d.complete(ctx, cluster)
		d.close()
		p.bytes, p.foundEnd = d.state.Bytes, !d.isCut
	}
	p.rows, err = f.publish(err)
	return p, err
}

// SalvageFolder is Salvage for the hidden part.
func (e Export) SalvageFolder(f Folder) (uint64, error) {
	if !f.HasUnfinishedDrain() {
		return 0, fmt.Errorf("%s has no unfinished drain", f.Path)
	}
	lock, err := e.lockFolder(f)
	if err != nil {
		return 0, err
	}
	defer func() { _ = lock.file.Close() }() // lockFolder has synced it
	if !f.hasWholePart() {
		_, err = e.Salvage(f.Path + hiddenPart)
	}
	return f.publish(err)
}

// publish makes the hidden part visible if it is whole, or deletes it if it is empty. ending is the error of its drain.
func (f Folder) publish(ending error) (uint64, error) {
	if !f.hasWholePart() {
		return 0, ending
	}
	hidden := f.Path + hiddenPart
	part, err := tabular.SummarizeParquet(hidden)
	if err == nil && part.Rows == 0 {
		err = os.Remove(hidden)
	} else if err == nil { // The name sorts by time, and is also unique among the parts of other folders.
		err = os.Rename(hidden, fmt.Sprintf("%spart-%s-%.8s.parquet", f.Path, time.Now().UTC().Format("20060102T150405.000Z"), rand.Text()))
	}
	if err = errors.Join(err, syncFolder(hidden)); err != nil {
		return 0, errors.Join(ending, Unfinished{err})
	}
	return part.Rows, ending
}

// lockFolder makes the folder, and keeps other drains out of it. It refuses one whose parts have other columns,
// since a reader would take the types of the first for all.
func (e Export) lockFolder(f Folder) (lock *drainFile, err error) {
	if err := errors.Join(os.MkdirAll(f.Path, 0o777), syncFolder(filepath.Clean(f.Path))); err != nil {
		return nil, err
	}
	if lock, err = openDrainFile(f.Path + columnsFile); err != nil {
		return nil, err
	}
	if err := e.adoptFolder(f, lock); err != nil {
		return nil, errors.Join(err, lock.file.Close())
	}
	return lock, nil
}

func (e Export) adoptFolder(f Folder, lock *drainFile) error {
	entries, err := os.ReadDir(f.Path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), "."+hiddenPart) || strings.HasPrefix(entry.Name(), "."+lastPartPrefix) { // what replaceFile leaves when it is killed
			err = errors.Join(err, os.Remove(f.Path+entry.Name()))
		}
	}
	wanted := e.Layout.Columns(e.Pattern)
	found, readErr := io.ReadAll(lock.confirmed())
	if err = errors.Join(err, readErr); err != nil || string(found) == wanted {
		return err
	}
	isPart := func(entry fs.DirEntry) bool { return strings.HasSuffix(entry.Name(), ".parquet") }
	if len(found) > 0 && (f.HasUnfinishedDrain() || slices.ContainsFunc(entries, isPart)) {
		return fmt.Errorf("the files in %s have the columns %s, and these would have %s; name another folder", f.Path, found, wanted)
	}
	if err := lock.file.Truncate(0); err != nil {
		return err
	}
	_, err = lock.file.WriteString(wanted)
	return errors.Join(err, lock.file.Sync())
}
