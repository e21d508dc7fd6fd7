package store

import (
	"bytes"
	"strings"
)

// A bulk record never changes. Such records lie behind all other keys, in the order of their numbers. So a space's new ones
// overlap nothing, and a table that has only those goes straight to Pebble's last level. It is copied again only if some of
// it outlives the rest. The numbers are shared with tuples, so a Base tells old records from new ones.

const bulkPrefix = "\xfe"

// A checkpoint's bulk records are spread over all shards, so they get a table of their own from this share of the size at which blocks do.
const bulkTableShare = 8

// bulkBlockBytes is what one checksum covers in such a table.
const bulkBlockBytes = 16 << 10

func isBulk(key string) bool { return strings.HasPrefix(key, bulkPrefix) }

// BulkKey is the key under which a bulk record is read.
func BulkKey(number uint64) string { return string(appendNumbers([]byte(bulkPrefix), number)) }

// AppendBulk stores a bulk record, and keeps value, which is not nil. Get and GetLater find it, but no listing of records does.
func (s *Shard) AppendBulk(space uint64, value []byte) (number uint64) {
	if s.appended++; !s.dead {
		s.space(space).addBulk(bulkRecord{s.appended, value})
	}
	return s.appended
}

// FreeBulk deletes a bulk record. One that no checkpoint has captured never reaches the disk.
func (s *Shard) FreeBulk(space, number uint64) {
	if sp := s.spaces[space]; sp != nil && !s.dead {
		sp.freeBulk(number)
	}
}

// bulkRun measures the edits at the front that add bulk records to one space. Its deletions come before those, and stay out of their table.
func bulkRun(edits []edit) (n, size int) {
	space := edits[0].key[:homeBytes+spaceBytes]
	for ; n < len(edits) && edits[n].value != nil && bytes.HasPrefix(edits[n].key, space); n++ {
		size += len(edits[n].value)
	}
	return n, size
}

// resolveBulk adds the bulk record that a partial snapshot refers to.
func (im *Importer) resolveBulk(key []byte) error {
	value, found, err := im.own.bulkRecord(key)
	if err != nil {
		return im.own.fail(err)
	} else if !found {
		return errLacksTuples
	}
	im.advance(kindBulk)
	im.key, im.unchecked = append(im.key[:homeBytes], key...), im.unchecked+len(value)
	im.tables.add(edit{key: im.key, value: value})
	return nil
}

func (x *Exporter) bulkRecord(key []byte) (value []byte, found bool, err error) {
	return x.view.get(append(x.home.key(kindBulk), key...))
}

// GetLater is Get without holding the loop for the disk. It gives done the record as it is now, or nil, and may call it at once.
func (s *Shard) GetLater(space uint64, key string, done func(value []byte)) {
	sp := s.spaces[space]
	if sp == nil {
		done(nil)
		return
	}
	value, changed := sp.changedRecord(key)
	if changed || !sp.recordsStored {
		done(value)
		return
	}
	diskKey := s.home.recordKey(space, key)
	s.engine.readOffLoop(func(v *view) error {
		stored, found, err := v.get(diskKey)
		if found {
			value = append([]byte{}, stored...)
		}
		return err
	}, func() { done(value) })
}
