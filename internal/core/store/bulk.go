package store

import "strings"

// BulkPrefix starts the key of a record that is large and written once. Such records lie behind all other
// keys, in tables of their own, so that the compactions which small changes cause do not copy them.
const BulkPrefix = "\xfe"

func isBulk(key string) bool { return strings.HasPrefix(key, BulkPrefix) }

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
