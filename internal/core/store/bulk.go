package store

import "strings"

// A bulk record is large and never changes. Such records lie behind all other keys, in tables of their own and in the order of
// their numbers, so compactions seldom copy them. Those numbers are shared with tuples, so a Base tells old records from new ones.

const bulkPrefix = "\xfe"

func isBulk(key string) bool { return strings.HasPrefix(key, bulkPrefix) }

// BulkKey is the key under which a bulk record is read and freed.
func BulkKey(number uint64) string { return string(appendNumbers([]byte(bulkPrefix), number)) }

// AppendBulk stores a bulk record, and keeps value.
func (s *Shard) AppendBulk(space uint64, value []byte) (number uint64) {
	s.appended++
	s.Put(space, BulkKey(s.appended), value)
	return s.appended
}

// resolveBulk adds the bulk record that a partial snapshot refers to, from the replica's own checkpoint.
func (im *Importer) resolveBulk(key []byte) error {
	value, found, err := im.own.view.get(append(im.own.home.key(kindBulk), key...))
	if err != nil {
		im.own.view.disk.fail(err)
		return classify(err)
	} else if !found {
		return errLacksTuples
	}
	im.advance(kindBulk)
	im.key, im.unchecked = append(im.key[:homeBytes], key...), im.unchecked+len(value)
	im.tables.add(edit{key: im.key, value: value})
	return nil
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
