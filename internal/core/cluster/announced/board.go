package announced

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// boardBytes bounds a board's memory, of which an entry takes about entryBytes, and each of its fields fieldBytes.
const boardBytes, entryBytes, fieldBytes = 8 << 20, 384, 48

// Board has the results that this node expects. Its exported methods may be called from any goroutine.
type Board struct {
	mu      sync.RWMutex
	entries map[key]*entry
	bytes   int
}

// key has no ID if its entry stands for what the node's last process knew of. The zero key's entry matches anything.
type key struct {
	space string
	id    uint64
}

type entry struct {
	outs, updates, jobs [][]tuple.Field
	bytes               int
	addedAt             time.Duration
	over                chan struct{}
}

// Expects returns a channel for each announcement that could add a match of an encoded pattern in a space, and for each that could
// change one. They are closed once those are over. A nil pattern stands for all, and so does an empty name.
// With seesClaims, the end of a match's claim is a change.
func (b *Board) Expects(space string, pattern []byte, seesClaims bool) (outs, updates []<-chan struct{}) {
	return b.expects(space, pattern, seesClaims, math.MaxInt64)
}

// Expected reports whether any of each kind was announced by this time.
func (b *Board) Expected(space string, pattern []byte, seesClaims bool, by time.Duration) (hasOuts, hasUpdates bool) {
	outs, updates := b.expects(space, pattern, seesClaims, by)
	return len(outs) > 0, len(updates) > 0
}

func (b *Board) expects(space string, pattern []byte, seesClaims bool, by time.Duration) (outs, updates []<-chan struct{}) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	var fields []tuple.Field
	if pattern != nil && len(b.entries) > 0 {
		fields = tuple.Fields(pattern, nil)
	}
	overlaps := func(other []tuple.Field) bool { return tuple.Overlap(other, fields) }
	for k, e := range b.entries {
		switch {
		case e.addedAt > by || k.space != space && k.space != "" && space != "":
		case k == key{} || pattern == nil || slices.ContainsFunc(e.updates, overlaps) || seesClaims && slices.ContainsFunc(e.jobs, overlaps):
			updates = append(updates, e.over)
		case slices.ContainsFunc(e.outs, overlaps):
			outs = append(outs, e.over)
		}
	}
	return outs, updates
}

// add reports false if the board is full. The worker's gateway has checked the patterns.
func (b *Board) add(k key, a *wire.Announcement, now time.Duration) bool {
	e := &entry{bytes: entryBytes + a.Size(), addedAt: now, over: make(chan struct{})}
	split := func(patterns []byte) (all [][]tuple.Field) {
		for ; len(patterns) > 0; _, patterns = tuple.Cut(patterns) {
			all = append(all, tuple.Fields(patterns, nil))
			e.bytes += fieldBytes * cap(all[len(all)-1])
		}
		return all
	}
	e.outs, e.updates, e.jobs = split(a.Outs), split(a.Updates), split(a.Job)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.entries[k] == nil && b.bytes+e.bytes <= boardBytes {
		b.entries[k], b.bytes = e, b.bytes+e.bytes
	}
	return b.entries[k] != nil
}

func (b *Board) withdraw(k key) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.remove(k)
}

// expire removes the entries that have run out, and reports whether any is left.
func (b *Board) expire(now time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for k, e := range b.entries {
		if now >= e.addedAt+wire.AnnouncementLife {
			b.remove(k)
		}
	}
	return len(b.entries) > 0
}

// remove needs the lock.
func (b *Board) remove(k key) {
	if e := b.entries[k]; e != nil {
		delete(b.entries, k)
		b.bytes -= e.bytes
		close(e.over)
	}
}
