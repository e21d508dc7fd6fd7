package store

import (
	"math"
	"slices"
)

const recordOverhead = 128

// Get returns a record. The caller must not change the value.
func (s *Shard) Get(space uint64, key string) ([]byte, bool) {
	sp := s.spaces[space]
	if sp == nil {
		return nil, false
	}
	if value, changed := sp.changedRecord(key); changed || !sp.recordsStored {
		return value, value != nil
	}
	value, found := s.engine.get(s.home.recordKey(space, key))
	return slices.Clone(value), found
}

// changedRecord returns a record that is newer in memory than on disk.
func (sp *space) changedRecord(key string) (value []byte, changed bool) {
	if isBulk(key) {
		return sp.changedBulk(lastNumber([]byte(key)))
	}
	value, changed = sp.records[key]
	if !changed {
		value, changed = sp.savingRecords[key]
	}
	return value, changed
}

// Put sets a record, and keeps value. Space 0 is for records of no space.
func (s *Shard) Put(space uint64, key string, value []byte) {
	if value == nil {
		value = []byte{}
	}
	if !s.dead {
		s.space(space).setRecord(key, value)
	}
}

// PutLater has the next checkpoint run write off the loop, and save the records that it puts. A nil
// value deletes one. They take the place of this checkpoint's other changes to their keys, and Get
// and Records see them only once it has ended. Writes run one at a time, in order.
func (s *Shard) PutLater(space uint64, write func(put func(key string, value []byte))) {
	if !s.dead {
		sp := s.space(space)
		sp.laterWrites = append(sp.laterWrites, write)
	}
}

// Shrink is Put over a large record, whose disk it has freed soon after the next checkpoint.
func (s *Shard) Shrink(space uint64, key string, value []byte) {
	if s.dead {
		return
	}
	sp := s.space(space)
	if _, unsaved := sp.records[key]; !unsaved {
		r := &sp.shrunk
		if r.end == "" {
			r.from = key
		}
		r.from, r.end = min(r.from, key), max(r.end, key+"\x00")
	}
	sp.setRecord(key, value)
}

// Free is Delete for a large record, whose disk it has freed soon after the next checkpoint.
func (s *Shard) Free(space uint64, key string) {
	if s.spaces[space] != nil {
		s.Shrink(space, key, nil)
	}
}

// Delete removes a record, if it exists.
func (s *Shard) Delete(space uint64, key string) {
	if sp := s.spaces[space]; sp != nil {
		sp.setRecord(key, nil)
	}
}

func (sp *space) setRecord(key string, value []byte) {
	if sp.records == nil {
		sp.records = map[string][]byte{}
	}
	growth := cap(value)
	if old, changed := sp.records[key]; changed {
		growth -= cap(old)
	} else {
		growth += recordOverhead + len(key)
		sp.recordOrder.add(key)
	}
	sp.records[key] = value
	sp.chargeRecords(growth)
}

func (sp *space) chargeRecords(growth int) {
	sp.shard.recharge(&sp.recordCharge, sp.recordCharge.bytes+int64(growth), true)
}

// HasRecord reports whether some record has a key from `from` up to end.
func (s *Shard) HasRecord(space uint64, from, end string) (found bool) {
	sp := s.spaces[space]
	if sp == nil {
		return false
	}
	exists := func(key string) bool {
		value, changed := sp.changedRecord(key)
		return !changed || value != nil
	}
	for _, layer := range []map[string][]byte{sp.savingRecords, sp.records} {
		for key := range layer {
			if from <= key && key < end && exists(key) {
				return true
			}
		}
	}
	if sp.recordsStored {
		v := s.engine.view.clone()
		defer v.close()
		s.engine.fail(v.scan(s.home.recordKey(space, from), s.home.recordKey(space, end), func(diskKey, _ []byte) bool {
			found = exists(string(diskKey[homeBytes+spaceBytes:]))
			return !found
		}))
	}
	return found
}

// Records visits, in key order, the records whose key starts with prefix. Each
// value is the caller's, and visit may use the shard.
func (s *Shard) Records(space uint64, prefix string, visit func(key string, value []byte)) {
	s.RecordsFrom(space, prefix, prefix, func(key string, value []byte) bool {
		visit(key, value)
		return true
	})
}

// RecordsFrom is Records from a key on, until visit returns false.
func (s *Shard) RecordsFrom(space uint64, prefix, from string, visit func(key string, value []byte) bool) {
	s.walkRecords(space, prefix, from, math.MaxInt, visit)
}

// FirstRecords visits the first `most` records of a RecordsFrom, and spends no time on the unsaved ones behind them.
func (s *Shard) FirstRecords(space uint64, prefix, from string, most int, visit func(key string, value []byte)) {
	s.walkRecords(space, prefix, from, most, func(key string, value []byte) bool {
		visit(key, value)
		most--
		return most > 0
	})
}

// walkRecords needs a visit that returns false by the `most`th record.
func (s *Shard) walkRecords(space uint64, prefix, from string, most int, visit func(key string, value []byte) bool) {
	sp := s.spaces[space]
	if sp == nil || most <= 0 {
		return
	}
	changed, more := sp.changesFrom(prefix, from, most), true
	emit := func(key string, value []byte) {
		if value != nil && more {
			more = visit(key, slices.Clone(value))
		}
	}
	if sp.recordsStored && !s.Failed() { // Each read of a damaged block takes seconds.
		v := s.engine.view.clone()
		defer v.close()
		s.engine.fail(v.scan(s.home.recordKey(space, from), prefixEnd(s.home.recordKey(space, prefix)), func(diskKey, value []byte) bool {
			key := string(diskKey[homeBytes+spaceBytes:])
			hidden := false
			for more && len(changed) > 0 && changed[0].key <= key {
				hidden = changed[0].key == key
				emit(changed.takeFirst())
			}
			if !hidden && more {
				more = visit(key, append([]byte{}, value...))
			}
			return more
		}))
	}
	for more && len(changed) > 0 {
		emit(changed.takeFirst())
	}
}
