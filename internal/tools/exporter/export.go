// Package exporter writes the matches of a pattern to a file: all of them, the best
// of them, or all of them while removing them.
package exporter

import (
	"context"
	"errors"
	"io"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/storage"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// Export is one pattern on its way to one file.
type Export struct {
	Space   bulk.Space
	Pattern *tuple.Pattern
	// Bags are the encoded patterns that FindBags found, to be exported with Pattern.
	Bags [][]byte
	// KeepsInts leaves out the tuples that have a float for an ?int, or an int for a ?float that a float would round,
	// so that all files of a pattern have the same columns.
	KeepsInts bool
	// widened is set once FindBags has run, and lacksShards if one did not answer it in time.
	widened, lacksShards bool
	// hasBegun is set once a drain to a folder has written a part, and so can no longer be refused.
	hasBegun bool
	// notedStrays are the types of the bags that the user knows to be left out.
	notedStrays []string
	// Layout has been checked against Pattern.
	Layout tabular.Layout
	// Ranking, if set, keeps only the best tuples.
	Ranking *Ranking
	// HasDiscards says that a cap may have discarded some matches.
	HasDiscards bool
	// Priority, if set, leaves out the tuples of all other priorities. A drain cannot have one.
	Priority *uint8
	// ForgetPriorities lets a drain take tuples that have a priority.
	ForgetPriorities bool
	// Values are those that a drain takes along.
	Values ValueFolder
	// headway is set for a follower.
	headway *headway
	// Note is told what the user of a drain should know.
	Note func(message string)
	// Progress is told of each number of tuples received, and of their priority.
	Progress func(tuples uint64, priority uint8)
}

// Write writes the waiting matches to w, removes none, and counts those written.
func (e Export) Write(ctx context.Context, w io.Writer) (count uint64, err error) {
	var writer tabular.Writer
	if e.Layout.Format == tabular.SD {
		writer = e.newMoleculeWriter(ctx, w)
	} else if writer, err = e.Layout.NewWriter(w, columns(e.bags()), false); err != nil {
		return 0, err
	}
	consume := writer.WriteBatch
	if e.Ranking != nil {
		e.Ranking.best, e.Ranking.cutoff = nil, nil
		consume = e.Ranking.offer
	}
	scans, err := e.planScans(ctx)
	if err != nil {
		return 0, err
	}
	for _, pattern := range scans.patterns {
		for page, err := range scans.pages(ctx, pattern) {
			if err != nil {
				return count, err
			}
			if e.Priority != nil && page.Priority != *e.Priority {
				continue
			}
			if page.Tuples, page.Count = scans.sift(page.Tuples, page.Count); page.Count == 0 {
				continue
			}
			if err := consume(page.Tuples); err != nil {
				return count, err
			}
			count += page.Count
			e.Progress(page.Count, page.Priority)
		}
	}
	if err := scans.checkWhole(ctx); err != nil {
		return count, err
	}
	if e.Ranking != nil {
		if count, err = e.Ranking.writeTo(writer); err != nil {
			return count, err
		}
		if err := e.noteDiscards(ctx); err != nil {
			return count, err
		}
	}
	return count, writer.Close()
}

// scanTries is how often a scan that can start again may lose its place before it fails.
const scanTries = 5

func mayScanAgain(err error, tries int) bool {
	return tries < scanTries && errors.Is(err, &errcode.Error{Code: errcode.ScanLost})
}

// WriteFile is Write to a file that appears only once it is whole. If its scan is lost, it starts again.
func (e Export) WriteFile(ctx context.Context, path string) (count uint64, err error) {
	if err := checkReplaceable(ctx, path); err != nil {
		return 0, err
	}
	for tries := 1; ; tries++ {
		var canRepeat bool
		err = replaceFile(ctx, path, func(w io.Writer) error {
			_, canRepeat = w.(storage.Draft)
			count, err = e.Write(ctx, w)
			return err
		})
		if !canRepeat || !mayScanAgain(err, tries) {
			return count, err
		}
		if e.widened {
			if _, err := e.FindBags(ctx); err != nil {
				return 0, err
			}
		}
	}
}
