package store

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Shard is one Raft group's state. Its methods are called on the loop.
type Shard struct {
	// OnIndexUsed, if set, is told now and then of each large bag's index that searches use.
	// It must not change the shard.
	OnIndexUsed func(k BagKey, fields uint64)

	// engine is the owner, or its stand-in while the shard is lent.
	engine, owner *Engine
	home          home
	header        []byte
	appended      uint64 // tuples and bulk records ever appended
	spaces        map[uint64]*space
	bags          map[BagKey]*bag // those in memory, some of them empty
	recent        *bag            // the last one looked up in bags

	indexCount int
	dirty      []*bag
	dropped    []uint64 // spaces dropped since the last capture

	// batches are by space, and listsFreed allows new ones.
	batches    map[uint64]*batches
	listsFreed bool

	bases     [2]*Base
	basesMade uint64

	captures     uint64 // checkpoints begun
	savedCapture uint64 // the last of them that is durable
	succeeds     bool   // made while an older generation was being destroyed, which may fail
	dead         bool
}

// BagInfo describes a bag, which need not exist.
type BagInfo struct {
	Live uint64
	// Tail is above every present tuple, and not above any future one.
	Tail uint64
}

func newShard(e *Engine, h home) *Shard {
	return &Shard{engine: e, owner: e, home: h, spaces: map[uint64]*space{}, bags: map[BagKey]*bag{}, batches: map[uint64]*batches{}}
}

// encode returns the shard's stored value, with this header.
func (s *Shard) encode(header []byte) []byte {
	value := appendSized(appendVarints(nil, FormatVersion, s.home.generation, s.appended), header)
	for _, id := range slices.Sorted(maps.Keys(s.spaces)) {
		sp := s.spaces[id]
		if hasRecords := sp.recordsStored || sp.savingRecords != nil; sp.bagCount > 0 || hasRecords {
			value = appendVarints(value, id, sp.bagCount, flagNumber(hasRecords))
		}
	}
	return value
}

func decodeShard(e *Engine, group uint32, value []byte) (*Shard, error) {
	d := decoder{rest: value}
	if version := d.number(); !d.bad && version != FormatVersion {
		return nil, fmt.Errorf("store: shard %d has format %d, and this program reads format %d", group, version, FormatVersion)
	}
	s := newShard(e, home{group, d.number()})
	s.appended, s.header = d.number(), slices.Clone(d.bytes())
	for len(d.rest) > 0 && !d.bad {
		sp := s.space(d.number())
		sp.bagCount, sp.recordsStored = d.number(), d.flag()
		sp.coldBags = sp.bagCount
	}
	if d.bad {
		return nil, damaged("a shard's record")
	}
	return s, nil
}

// Header returns the header of the state that was opened or installed, or nil
// for a new shard.
func (s *Shard) Header() []byte { return s.header }

// Bag describes a bag in constant time.
func (s *Shard) Bag(k BagKey) BagInfo {
	if b := s.liveBag(k); b != nil {
		return BagInfo{Live: b.live, Tail: b.tail}
	}
	return BagInfo{Tail: s.appended + 1}
}

// Append copies a mixed batch of count checked tuples of k's signature to the end of the bag.
// They get consecutive numbers, starting at first.
func (s *Shard) Append(k BagKey, count int, batch []byte) (first uint64) {
	if count == 0 || s.dead {
		return s.Bag(k).Tail
	}
	b := s.bagToFill(k)
	first = b.tail
	b.append(batch)
	s.appended += b.tail - first
	return first
}

// bagToFill returns a bag that is about to get tuples, and makes it if need be.
func (s *Shard) bagToFill(k BagKey) *bag {
	b := s.bag(k)
	if b == nil {
		b = &bag{id: s.appended + 1}
		s.admit(k, b)
	}
	if b.live == 0 {
		b.restart(s.appended + 1)
		b.space.bagCount++
		b.space.list(b)
	} else {
		s.noteGrowth(b)
	}
	return b
}

// Span measures the first live tuples at or after from: up to maxCount and
// maxBytes, and at least one if there is any. They lie in [first, end). If there
// is none, first and end are the bag's Tail.
func (s *Shard) Span(k BagKey, from uint64, maxCount, maxBytes int) (first, end uint64, count, bytes int) {
	return s.span(nil, k, from, maxCount, maxBytes)
}

func (s *Shard) span(r *Reader, k BagKey, from uint64, maxCount, maxBytes int) (first, end uint64, count, bytes int) {
	b := s.liveBag(k)
	if b == nil {
		return s.appended + 1, s.appended + 1, 0, 0
	}
	return b.span(r, from, max(maxCount, 1), maxBytes)
}

// Read appends the live tuples of [from, end) to dst.
func (s *Shard) Read(k BagKey, from, end uint64, dst []byte) (out []byte, count int) {
	b := s.liveBag(k)
	if b == nil {
		return dst, 0
	}
	count = b.collect(from, end, false, func(b *bag, blk *block, first, stop int) { dst = b.appendRows(dst, blk, first, stop) })
	return dst, count
}

// ReadMixed is Read, but keeps column blocks. It also returns how many bytes that has saved.
func (s *Shard) ReadMixed(k BagKey, from, end uint64, dst []byte) (out []byte, count, saved int) {
	if b := s.liveBag(k); b != nil {
		count = b.collect(from, end, false, func(b *bag, blk *block, first, stop int) {
			batch, rowBytes := b.mixed(blk, first, stop)
			dst, saved = append(dst, batch...), saved+rowBytes-len(batch)
		})
	}
	return dst, count, saved
}

// Measure is Read for only the count and the size.
func (s *Shard) Measure(k BagKey, from, end uint64) (count, bytes int) {
	if b := s.liveBag(k); b != nil {
		count = b.collect(from, end, false, func(b *bag, blk *block, first, stop int) {
			_, size := b.mixed(blk, first, stop)
			bytes += size
		})
	}
	return count, bytes
}

// Remove appends the live tuples of [from, end) to dst and removes them.
func (s *Shard) Remove(k BagKey, from, end uint64, dst []byte) (out []byte, count int) {
	count = s.remove(k, from, end, func(b *bag, blk *block, first, stop int) {
		before := len(dst)
		dst = b.appendRows(dst, blk, first, stop)
		b.resize(before - len(dst))
	})
	return dst, count
}

func (s *Shard) remove(k BagKey, from, end uint64, visit runVisitor) (count int) {
	b := s.liveBag(k)
	if b == nil {
		return 0
	}
	b.countBeforeRemoval(from, end)
	count = b.collect(from, end, true, visit)
	if b.live == 0 {
		b.space.bagCount--
	}
	if b.space.bagCount == 0 {
		b.space.usage = Usage{}
	}
	return count
}

// Spaces returns, in order, the spaces that have a bag.
func (s *Shard) Spaces() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.spaces)), func(id uint64) bool { return s.spaces[id].bagCount == 0 })
}

// SpacesWithRecords returns, in order, the spaces that have a record, and perhaps some others.
func (s *Shard) SpacesWithRecords() []uint64 { return slices.Sorted(maps.Keys(s.spaces)) }

// DropSpace removes a space's bags, indexes and records. The next checkpoint
// frees their disk.
func (s *Shard) DropSpace(id uint64) {
	sp := s.spaces[id]
	if sp == nil {
		return
	}
	for _, b := range s.bags {
		if b.space == sp {
			s.forget(b)
		}
	}
	s.dirty = slices.DeleteFunc(s.dirty, func(b *bag) bool { return b.space == sp })
	s.recharge(&sp.recordCharge, 0, false)
	delete(s.spaces, id)
	s.dropped = append(s.dropped, id)
}

func (s *Shard) liveBag(k BagKey) *bag {
	if b := s.bag(k); b != nil && b.live > 0 {
		return b
	}
	return nil
}

// bag returns a bag from memory, where it may be empty, or from disk, or nil.
func (s *Shard) bag(k BagKey) *bag {
	if s.recent == nil || s.recent.key != k {
		s.recent = s.bags[k]
	}
	if b := s.recent; b != nil {
		b.used = true
		return b
	}
	if !s.mayBeCold(k) {
		return nil
	}
	value, found := s.engine.get(s.home.bagKey(k))
	if !found {
		return nil
	}
	b, err := decodeBag(value)
	if err != nil {
		s.engine.fail(err)
		return nil
	}
	s.admit(k, b)
	b.space.coldBags--
	b.space.list(b)
	return b
}

// mayBeCold reports that only the disk can tell whether a bag exists.
func (s *Shard) mayBeCold(k BagKey) bool {
	if s.recent != nil && s.recent.key == k {
		return false
	}
	return s.HasColdBags(k.Space()) && s.bags[k] == nil
}

// HasColdBags reports whether some of a space's bags are only on disk.
func (s *Shard) HasColdBags(space uint64) bool {
	sp := s.spaces[space]
	return sp != nil && sp.coldBags > 0
}

// admit puts a bag in memory.
func (s *Shard) admit(k BagKey, b *bag) {
	// The caller's key may share a larger buffer, or one that it will reuse.
	b.key, b.space, b.used = BagKey(strings.Clone(string(k))), s.space(k.Space()), true
	s.engine.residents.add(b)
	s.engine.admitted++
	s.bags[b.key] = b
	b.account()
	for _, blk := range b.blocks {
		b.accountBlock(blk)
	}
}

// forget takes a bag out of memory, whatever its state.
func (s *Shard) forget(b *bag) {
	for _, blk := range b.blocks {
		b.release(blk)
	}
	for _, x := range b.indexes {
		x.release()
	}
	if b.dirty {
		s.engine.dirtyBags--
	}
	s.recharge(&b.charge, 0, false)
	s.engine.residents.remove(b)
	delete(s.bags, b.key)
	s.recent = nil
	b.space.unlist(b)
	b.place, b.blocks, b.indexes = nil, nil, nil
}

// kill frees a shard that has been replaced or destroyed.
func (s *Shard) kill() {
	for id := range s.spaces {
		s.DropSpace(id)
	}
	s.dead = true
	delete(s.engine.shards, s.home.group)
}
