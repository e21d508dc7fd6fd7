package store

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
)

// NumberedRecord is a record whose key ends in a number of 8 bytes, big-endian.
type NumberedRecord struct {
	Number uint64
	Value  []byte
}

// Numbered returns, in order, the records whose key is prefix and a number of [from, end). It
// seeks the disk once, however many numbers there are. The caller must not change the values.
func (s *Shard) Numbered(space uint64, prefix string, from, end uint64) (records []NumberedRecord) {
	sp := s.spaces[space]
	if sp == nil || from >= end {
		return nil
	}
	key := binary.BigEndian.AppendUint64([]byte(prefix), from)
	if end-from == 1 {
		if value, ok := s.Get(space, string(key)); ok {
			records = append(records, NumberedRecord{from, value})
		}
		return records
	}
	changed := map[uint64][]byte{}
	for _, layer := range [...]map[string][]byte{sp.savingRecords, sp.records} {
		if uint64(len(layer)) < end-from {
			for other, value := range layer {
				if len(other) == len(key) && strings.HasPrefix(other, prefix) {
					changed[lastNumber([]byte(other))] = value
				}
			}
			continue
		}
		for number := from; number < end; number++ {
			binary.BigEndian.PutUint64(key[len(prefix):], number)
			if value, ok := layer[string(key)]; ok {
				changed[number] = value
			}
		}
	}
	if sp.recordsStored {
		stem := slices.Clip(s.home.recordKey(space, prefix))
		s.engine.scan(appendNumbers(stem, from), appendNumbers(stem, end), func(stored, value []byte) bool {
			if _, hidden := changed[lastNumber(stored)]; !hidden {
				records = append(records, NumberedRecord{lastNumber(stored), slices.Clone(value)})
			}
			return true
		})
	}
	for number, value := range changed {
		if value != nil && from <= number && number < end {
			records = append(records, NumberedRecord{number, value})
		}
	}
	slices.SortFunc(records, func(a, b NumberedRecord) int { return cmp.Compare(a.Number, b.Number) })
	return records
}

// AnyNumbered reports whether some record's key is prefix and a number below end. It stops at the first.
func (s *Shard) AnyNumbered(space uint64, prefix string, end uint64) (found bool) {
	sp := s.spaces[space]
	if sp == nil {
		return false
	}
	isLive := func(number uint64) bool {
		value, changed := sp.changedRecord(string(binary.BigEndian.AppendUint64([]byte(prefix), number)))
		return number < end && (!changed || value != nil)
	}
	if sp.recordsStored {
		stem := slices.Clip(s.home.recordKey(space, prefix))
		s.engine.scan(appendNumbers(stem, 0), appendNumbers(stem, end), func(stored, _ []byte) bool {
			found = isLive(lastNumber(stored))
			return !found
		})
	}
	for _, layer := range [...]map[string][]byte{sp.savingRecords, sp.records} {
		for key := range layer {
			if found || len(key) == len(prefix)+8 && strings.HasPrefix(key, prefix) && isLive(lastNumber([]byte(key))) {
				return true
			}
		}
	}
	return found
}
