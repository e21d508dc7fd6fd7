package store

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A reclaim is the write that deletes the records on freed lists. A batch ends, and its freed records go, when
//
//   - it has no others;
//   - half of it has been freed for onceIdle, so its survivors are in no hurry to follow;
//   - its space has stopped replacing records, or the disk is short of room;
//   - or it is older than longestBatch.

// These are in ticks. Neighbours that die within reclaimEvery share one cut.
const reclaimEvery, longestBatch, never = 10 * upkeepTicks, 3600 * upkeepTicks, math.MaxInt

type reclaims struct {
	// dueAt is a tick.
	dueAt   int
	running bool
}

// reclaim is one such write.
type reclaim struct {
	tick    int
	isShort bool
	// dead are the ranges of the batches that have no record left, and edits are all other changes.
	dead, edits []edit
	// gone and thinned are to be swept, like those of a capture.
	gone, thinned []edit
	commits       []func()
	dueAt         int
}

func (e *Engine) reclaimIfDue() {
	rs := &e.reclaims
	if rs.running || rs.dueAt == never || e.ticks < rs.dueAt && !e.room.short() {
		return
	}
	rs.running = true
	r := &reclaim{dueAt: never}
	e.enqueue(write{
		start: func() func() error {
			r.tick, r.isShort, rs.dueAt = e.ticks, e.room.short(), never
			shards := slices.SortedFunc(maps.Values(e.shards), func(a, b *Shard) int { return cmp.Compare(a.home.group, b.home.group) })
			return func() error { return r.run(e.disk, shards, &e.tuning) }
		},
		done: func(err error) {
			if rs.running = false; err != nil {
				rs.dueAt = min(rs.dueAt, e.ticks+afterFailure)
				return
			}
			for _, commit := range r.commits {
				commit()
			}
			rs.dueAt = min(rs.dueAt, r.dueAt)
			e.sweepLater(r.gone, soon)
			e.sweepLater(r.thinned, onceIdle)
		},
	})
}

// run may fail half-way. The lists then name records that are gone, which does no harm.
func (r *reclaim) run(d *disk, shards []*Shard, t *tuning) error {
	for _, s := range shards {
		for _, space := range slices.Sorted(maps.Keys(s.batches)) {
			r.plan(s, space)
		}
	}
	if err := r.cutOutDead(d); err != nil {
		return err
	}
	if len(r.edits) > 0 {
		w := d.newTables(t)
		w.isNarrow = true
		if err := w.apply(r.edits, t); err != nil {
			return err
		}
	}
	return nil
}

func (r *reclaim) plan(s *Shard, space uint64) {
	old := s.batches[space]
	next := &batches{idleAt: old.idleAt}
	isIdle, rest := r.isShort || r.tick >= old.idleAt, old.freed
	var deleted []uint64
	for _, b := range old.all {
		var strays, freed []uint64
		strays, rest = cutBelow(rest, b.first)
		freed, rest = cutBelow(rest, b.end())
		if deleted = append(deleted, strays...); b.halvedAt == never && 2*len(freed) >= len(b.offsets) {
			b.halvedAt = r.tick
		}
		endAt := min(b.madeAt+longestBatch, min(b.halvedAt, never-onceIdle)+onceIdle)
		if len(freed) > 0 {
			endAt = min(endAt, old.idleAt)
		}
		switch {
		case len(freed) == len(b.offsets):
			r.dead = append(r.dead, s.home.bulkRange(space, b.first, b.end()))
		case r.isShort || r.tick >= endAt:
			deleted = append(deleted, freed...)
		default:
			next.all, next.freed, r.dueAt = append(next.all, b), append(next.freed, freed...), min(r.dueAt, endAt)
		}
	}
	if deleted = append(deleted, rest...); len(deleted) > 0 {
		r.edits = appendBulkDeletions(r.edits, s.home, space, deleted)
		if swept := s.home.bulkRange(space, deleted[0], deleted[len(deleted)-1]+1); isIdle {
			r.gone = append(r.gone, swept)
		} else {
			r.thinned = append(r.thinned, swept)
		}
	}
	// A list that has only lost whole batches can wait for the checkpoint that a busy space will have.
	if next.isListStale = old.isListStale || len(next.freed) < len(old.freed); len(deleted) > 0 || isIdle {
		r.edits = next.appendList(r.edits, s.home, space)
	} else if next.isListStale {
		r.dueAt = min(r.dueAt, old.idleAt)
	}
	r.commits = append(r.commits, func() { s.setBatches(space, next) })
}

// cutOutDead writes nothing but Pebble's manifest. A range that shares a table with other keys gets a deletion instead,
// since a table that has been cut keeps all of its file.
func (r *reclaim) cutOutDead(d *disk) error {
	if len(r.dead) == 0 {
		return nil
	}
	dead, err := d.joinNeighbours(r.dead)
	if err != nil {
		return err
	}
	tables := d.liveTables(pebble.WithKeyRangeFilter(dead[0].key, dead[len(dead)-1].end))
	for _, span := range dead {
		straddles := func(t pebble.SSTableInfo) bool {
			low, high := t.Smallest.UserKey, t.Largest.UserKey
			return bytes.Compare(low, span.end) < 0 && bytes.Compare(high, span.key) >= 0 && (bytes.Compare(low, span.key) < 0 || bytes.Compare(high, span.end) >= 0)
		}
		if slices.ContainsFunc(tables, straddles) {
			r.edits = append(r.edits, span)
		} else if err := d.db.Excise(context.Background(), pebble.KeyRange{Start: span.key, End: span.end}); err != nil {
			return err
		}
	}
	return d.err()
}

// joinNeighbours joins the ordered ranges of one space that have no key between them.
func (d *disk) joinNeighbours(ranges []edit) (joined []edit, err error) {
	v := d.newView()
	defer v.close()
	for _, next := range ranges {
		last := len(joined) - 1
		joins := last >= 0 && bytes.HasPrefix(joined[last].key, next.key[:homeBytes+spaceBytes])
		if joins {
			if err := v.scan(joined[last].end, next.key, func(_, _ []byte) bool { joins = false; return false }); err != nil {
				d.fail(err)
				return nil, err
			}
		}
		if joins {
			joined[last].end = next.end
		} else {
			joined = append(joined, next)
		}
	}
	return joined, nil
}
