package loader

import (
	"encoding/binary"
	"slices"
)

// rowStream gives the hashes of about count rows a chunk at a time, with eight bytes for each.
type rowStream struct {
	count uint64
	each  func(visit func(packed []byte) error) error
}

func (s rowStream) eachRow(visit func(rowHash uint64)) error {
	return s.each(func(packed []byte) error {
		for ; len(packed) >= 8; packed = packed[8:] {
			visit(binary.LittleEndian.Uint64(packed))
		}
		return nil
	})
}

// rowSet has the hashes of some rows, each once and in order.
type rowSet []uint64

func (s rowStream) collect() (rowSet, error) {
	set := make(rowSet, 0, s.count)
	err := s.eachRow(func(rowHash uint64) { set = append(set, rowHash) })
	slices.Sort(set)
	return slices.Compact(set), err
}

// sharedRows returns the rows that both streams have, and holds only the shorter in memory.
func sharedRows(a, b rowStream) (rowSet, error) {
	if a.count > b.count {
		a, b = b, a
	}
	set, err := a.collect()
	if err != nil {
		return nil, err
	}
	return set.filter(b, true)
}

// filter returns those of the set's rows that the stream has, or with inStream unset those that it lacks.
func (s rowSet) filter(stream rowStream, inStream bool) (kept rowSet, err error) {
	if len(s) == 0 {
		return nil, nil
	}
	met := make([]bool, len(s))
	err = stream.eachRow(func(rowHash uint64) {
		if i, found := slices.BinarySearch(s, rowHash); found {
			met[i] = true
		}
	})
	for i, rowHash := range s {
		if met[i] == inStream {
			kept = append(kept, rowHash)
		}
	}
	return kept, err
}
