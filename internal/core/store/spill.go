package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"syscall"
)

// spillTuplesPerPosting makes an index with few postings reach the disk too, so
// that a restart has little to index again.
const spillTuplesPerPosting = 32

// spill moves the oldest segments to disk, once there are enough that are true
// of the disk. A crash can then never leave a stored index that misses a tuple.
func (c *coarseIndex) spill() {
	s := c.index.bag.shard()
	e := s.engine
	ready := c.segments
	if c.building {
		ready = ready[:len(ready)-c.merging]
	}
	n, postings, tuples, enough := 0, 0, uint64(0), false
	for ; n < len(ready) && ready[n].capture <= s.savedCapture && !enough; n++ {
		postings, tuples = postings+len(ready[n].postings), tuples+ready[n].tuples
		enough = postings >= e.tuning.spillPostings || tuples >= spillTuplesPerPosting*uint64(e.tuning.spillPostings) ||
			n+1 < len(ready) && ready[n+1].end-ready[0].base >= 1<<offsetBits
	}
	if !enough {
		return
	}
	taken, prefix := slices.Clone(ready[:n]), c.diskKey(kindPosting)
	end := taken[n-1].end
	record := edit{key: c.diskKey(kindIndex), value: append(appendVarints(nil, c.start, end, c.storedTuples+tuples), c.index.bag.key...)}
	first := c.storedEnd == c.start
	c.spilling, c.written = true, true
	e.enqueue(write{
		start: func() func() error {
			if !c.current() {
				return func() error { return nil }
			}
			return func() error { return e.writePostings(record, prefix, mergeSegments(taken), first) }
		},
		done: func(err error) {
			c.spilling = false
			if err != nil {
				c.retryAfter = e.ticks + 10*upkeepTicks
			} else if c.current() {
				c.segments = slices.Delete(c.segments, 0, n)
				c.storedEnd, c.storedTuples = end, c.storedTuples+tuples
				c.index.account()
			}
		},
	})
}

// writePostings runs off the loop. An index's first write deletes whatever an
// earlier one with its name has left.
func (e *Engine) writePostings(record edit, prefix []byte, s *segment, first bool) error {
	if e.disk.measureRoom().short() { // The indexes of a wide bag's parts may all have been queued while there was room for one.
		return syscall.ENOSPC
	}
	w := e.disk.newTables(&e.tuning)
	w.add(record)
	w.cut(prefix)
	if first {
		w.add(deletePrefix(prefix))
	}
	var value []byte
	for rest := s.postings; len(rest) > 0; {
		partition := rest[0].partition()
		value = binary.AppendUvarint(value[:0], s.end-s.base)
		for ; len(rest) > 0 && rest[0].partition() == partition; rest = rest[1:] {
			value = rest[0].appendTo(value)
		}
		w.add(edit{key: postingKey(prefix, partition, s.end), value: value})
	}
	return w.ingest()
}

func (c *coarseIndex) deleteStored() {
	if c.written {
		c.index.bag.shard().engine.deleteIndex(c.diskKey(kindIndex))
	}
}

// deleteIndex deletes the index whose record has this key. If that fails, the
// index stays true of its bag until a retry.
func (e *Engine) deleteIndex(key []byte) {
	postings := append([]byte{byte(kindPosting)}, key[1:]...)
	e.enqueueEdits([]edit{{key: key}, deletePrefix(postings)}, func(err error) {
		if err != nil {
			e.undeleted = append(e.undeleted, key)
		}
	})
}

// retryDeletions skips an index whose name a new one has since taken on disk.
func (e *Engine) retryDeletions() {
	for _, key := range e.undeleted {
		taken := func(c *coarseIndex) bool { return c.current() && c.written && bytes.Equal(c.diskKey(kindIndex), key) }
		if !slices.ContainsFunc(e.coarseIndexes, taken) {
			e.deleteIndex(key)
		}
	}
	e.undeleted = nil
}

// openIndexes takes up the indexes on disk, and deletes those whose bag is gone.
func (s *Shard) openIndexes() {
	prefix := s.home.key(kindIndex)
	s.engine.scan(prefix, prefixEnd(prefix), func(key, value []byte) bool {
		d := decoder{rest: value}
		start, end, tuples := d.number(), d.number(), d.number()
		if d.bad || len(d.rest) <= signatureStart {
			s.engine.fail(damaged("an index's record"))
			return false
		}
		b := s.liveBag(BagKey(d.rest))
		if b == nil || b.id != lastNumber(key[:len(key)-8]) {
			s.engine.deleteIndex(slices.Clone(key))
			return true
		}
		x := b.addIndex(lastNumber(key))
		x.coarse = newCoarseIndex(x, start, end)
		x.coarse.tuples, x.coarse.storedTuples, x.coarse.written = tuples, tuples, true
		return true
	})
}
