package exporter

// A drain to a folder is a series of drains to Parquet files, the parts. Each is written under a hidden name, and
// gets its own when it is whole. So a reader sees only whole files, each of them once, and may move them away.
// A later run completes the hidden parts before it begins another. There are several while they wait for a backup (parts.go).

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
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
	// IsPatient has a follower outlast all the cluster's troubles.
	IsPatient bool
}

// partFolder is a folder that a drain has opened. It is on this machine (diskfolder.go), or in a bucket (bucketdrain.go).
type partFolder interface {
	// hasUnfinished reports whether a part has been begun, and is neither open nor visible.
	hasUnfinished() bool
	// lastParts returns the final state of the last part from a space by the file that keeps it. In a sticky folder each user has one.
	lastParts(space uint64) (map[string]*drainState, error)
	// openPart opens the oldest unfinished part, or else a new one.
	openPart(ctx context.Context, e Export) (openPart, error)
	// salvagePart ends the oldest unfinished part with no cluster.
	salvagePart(ctx context.Context, e Export) (rows uint64, err error)
	close()
}

// openPart has no drain if it only lacks its name.
type openPart struct {
	*drain
	// end is given the error of the drain, and makes the part visible if it is whole.
	end func(error) (rows uint64, err error)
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
		return parts.read(ctx) == nil && parts.hasUnfinished()
	}
	entries, _ := os.ReadDir(f.Path) // There may be no folder.
	return len(hiddenParts(entries)) > 0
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
	for noted := ""; ; {
		rows, err := acrossBranches(func() (uint64, error) { return e.drainToFolder(ctx, f, cluster) })
		total += rows
		// A patient follower's requests have no deadline, so an unknown outcome is that of a take which was acknowledged, and stays so.
		if !f.IsPatient || !errcode.IsTrouble(err) || errcode.Is(err, errcode.OutcomeUnknown) || !pace.Sleep(ctx, lookEvery) || ctx.Err() != nil {
			if _, flawed := errors.AsType[Flawed](err); err != nil && total > 0 && !flawed {
				err = Unfinished{err}
			}
			return total, err
		}
		if err.Error() != noted {
			noted = err.Error()
			e.Note("the drain waits for the cluster: " + noted)
		}
	}
}

func (e Export) drainToFolder(ctx context.Context, f Folder, cluster string) (uint64, error) {
	parts, err := e.openFolder(ctx, f)
	if err != nil {
		return 0, err
	}
	defer parts.close()
	if err := (&drain{Export: e}).checkLastParts(ctx, parts, cluster); err != nil {
		if parts.hasUnfinished() {
			err = fmt.Errorf("%w\nthe folder also has an unfinished drain; if its cluster is gone for good, add --salvage", err)
		}
		return 0, err
	}
	return e.drainParts(ctx, f, parts, cluster)
}

// SalvageFolder is Salvage for the hidden parts.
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
	if !parts.hasUnfinished() {
		return 0, errNone
	}
	var total uint64
	for err == nil && parts.hasUnfinished() {
		var rows uint64
		rows, err = parts.salvagePart(ctx, e)
		total += rows
	}
	return total, err
}
