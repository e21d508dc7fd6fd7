package store

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A compaction needs room before it frees any, and Pebble may pick one that copies deleted data
// without the deletion, fail for lack of room, and pick it again. So while the disk is short of room,
// tables with no live key within their bounds are cut out of the store, which writes nothing.
//
// That rests on no memory of what was deleted. A span is cut only if a read finds it empty, and that
// read takes its turn among the writes, so no key can come between the two.

// purges is where dead tables have yet to be looked for.
type purges struct {
	ranges []pebble.KeyRange
	// elsewhere is set while ranges does not list all such places, as after a restart.
	elsewhere, running bool
}

// allKeys spans every kind.
var allKeys = pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}}

func (e *Engine) purgeLater(deletion edit) {
	if p := &e.purges; e.room.short() && len(p.ranges) < maxSweeps {
		p.ranges = append(p.ranges, pebble.KeyRange{Start: deletion.key, End: deletion.end})
	} else {
		p.elsewhere = true
	}
}

// purge does not wait for sweeps, which may themselves wait for the room that it frees.
func (e *Engine) purge() {
	p := &e.purges
	if p.running || !e.room.short() || !p.elsewhere && len(p.ranges) == 0 {
		return
	}
	ranges := p.ranges
	if p.elsewhere {
		ranges = []pebble.KeyRange{allKeys}
	}
	*p = purges{running: true}
	var dead []pebble.KeyRange
	cut := func() error { return e.disk.cutOut(dead) }
	e.env.Go(func() { dead = e.disk.emptySpans(e.disk.largeTables(ranges, e.tuning.purgedBytes)) }, func() {
		if e.closed {
			return
		}
		e.enqueue(write{start: func() func() error { return cut }, done: func(err error) {
			p.running, p.elsewhere = false, p.elsewhere || err != nil
		}})
	})
}

// largeTables returns the bounds of the tables in these ranges that have at least leastBytes, in order.
func (d *disk) largeTables(ranges []pebble.KeyRange, leastBytes uint64) (bounds []pebble.KeyRange) {
	for _, r := range ranges {
		for _, table := range d.liveTables(pebble.WithKeyRangeFilter(r.Start, r.End)) {
			if table.Size >= leastBytes {
				end := slices.Clone(table.Largest.UserKey)
				if !table.Largest.IsExclusiveSentinel() {
					end = append(end, 0)
				}
				bounds = append(bounds, pebble.KeyRange{Start: slices.Clone(table.Smallest.UserKey), End: end})
			}
		}
	}
	slices.SortFunc(bounds, func(a, b pebble.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	return bounds
}

// emptySpans returns those of the ordered spans that hold no key now, joined where no key lies between them.
func (d *disk) emptySpans(spans []pebble.KeyRange) (empty []pebble.KeyRange) {
	v := d.newView()
	defer v.close()
	var nextKey []byte // the first at or after the start of the span
	joins := false
	for _, span := range spans {
		if bytes.Compare(span.Start, nextKey) > 0 {
			nextKey, joins = allKeys.End, false
			err := v.scanStored(span.Start, allKeys.End, func(key, _ []byte) bool {
				nextKey = slices.Clone(key)
				return false
			})
			if err != nil {
				d.fail(err)
				return nil
			}
		}
		switch last := len(empty) - 1; {
		case bytes.Compare(span.End, nextKey) > 0:
		case !joins:
			empty, joins = append(empty, span), true
		case bytes.Compare(span.End, empty[last].End) > 0:
			empty[last].End = span.End
		}
	}
	return empty
}

// cutOut must run as a write.
func (d *disk) cutOut(spans []pebble.KeyRange) error {
	for _, span := range d.emptySpans(spans) {
		if err := d.db.Excise(context.Background(), span); err != nil {
			return err
		}
	}
	return d.err()
}
