// Package scanview keeps a shard as a scan of several pages sees it.
//
// A view shows the shard as it was when the view was opened, less what has been taken since. It hides
// later tuples, and keeps each replaced match under its old bag and number. So a tuple that stays has
// just one place in the scan, however its pages are split or repeated.
//
// A view changes no command's outcome. If it was opened through the log, every replica has it and
// checkpoints keep it, so its scan outlives any election or restart.
package scanview

import (
	"math"

	"github.com/google/btree"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// EntryBytes is about what a view, a run, a tail or a cursor takes beyond its own bytes.
const EntryBytes = 256

// runTuples bounds the tuples of a Run.
var runTuples = threshold.Of[uint64](1024, 3)

// View is one scan's view of one shard.
type View struct {
	Name command.ViewName
	// Replacements is the machine's count when the view was opened.
	Replacements uint64
	// IsLogged is false for a view that only its leader has.
	IsLogged bool
	Pattern  *tuple.Pattern
	Tails    Tails

	// set is nil once the view has been dropped.
	set   *Set
	kept  *btree.BTreeG[*Run]
	bytes int
	saved savedParts
}

// Run is replaced tuples that had consecutive numbers in a bag. It never changes once its command has run.
type Run struct {
	Bag   store.BagKey
	First uint64
	command.Outcome
}

// End is the number after the run's last tuple.
func (r *Run) End() uint64 { return r.First + r.Count }

func (r *Run) isBefore(other *Run) bool {
	return r.Bag == other.Bag && r.First < other.First || other.Bag.WalksAfter(r.Bag)
}

// Bytes is about the memory that the view takes.
func (v *View) Bytes() int { return v.bytes }

// HasCopies reports whether any match has been replaced.
func (v *View) HasCopies() bool { return v.kept != nil }

func (v *View) charge(bytes int) {
	v.bytes += bytes
	v.set.account.Add(int64(bytes))
}

func (v *View) admits(bag store.BagKey) bool {
	return bag.Space() == v.Name.Space && bag.Area() == v.Name.Area && v.Pattern.Admits(bag.Signature())
}

// Filing is the plain bag of the view's pattern, or "" if that has several.
func (v *View) Filing() store.BagKey { return store.OnlyBag(v.Name.Space, wire.Waiting, v.Pattern) }

func (v *View) noteTail(bag store.BagKey, first uint64) (isNew bool) {
	if isNew = v.Tails.Note(bag, first); isNew {
		v.charge(EntryBytes + len(bag))
	}
	return isNew
}

// copyMatches returns the matches of a span that the view shows.
func (v *View) copyMatches(bag store.BagKey, span command.Span) (runs []*Run) {
	var run *Run
	isSelective := v.Pattern.Selective()
	v.set.store.Visit(bag, span.First, min(span.End, v.Tails.Of(bag)), func(seq uint64, t []byte) {
		if isSelective && !v.Pattern.Matches(t) {
			return
		}
		if run == nil || run.End() != seq || run.Count == runTuples {
			run = &Run{Bag: bag, First: seq}
			runs = append(runs, run)
		}
		v.set.copyMatch(bag, seq, t, &run.Outcome)
	})
	return runs
}

func (v *View) keep(run *Run) {
	if v.kept == nil {
		v.kept = btree.NewG(16, (*Run).isBefore)
	}
	v.kept.ReplaceOrInsert(run)
	v.charge(EntryBytes + len(run.Bag) + cap(run.Tuples))
}

// KeptFrom returns the first run of a bag that ends after a number, or nil. v may be nil.
func (v *View) KeptFrom(bag store.BagKey, from uint64) (run *Run) {
	if v == nil || v.kept == nil {
		return nil
	}
	accept := func(r *Run) bool {
		if r.Bag == bag && r.End() > from {
			run = r
		}
		return false
	}
	place := &Run{Bag: bag, First: from}
	if v.kept.DescendLessOrEqual(place, accept); run == nil {
		v.kept.AscendGreaterOrEqual(place, accept)
	}
	return run
}

// KeptBagAfter returns the next bag of a walk that has a kept run, or "". v may be nil.
func (v *View) KeptBagAfter(after store.BagKey) (bag store.BagKey) {
	accept := func(r *Run) bool {
		bag = r.Bag
		return false
	}
	switch {
	case v == nil || v.kept == nil:
	case after == "":
		v.kept.Ascend(accept)
	default:
		v.kept.AscendGreaterOrEqual(&Run{Bag: after, First: math.MaxUint64}, accept)
	}
	return bag
}
