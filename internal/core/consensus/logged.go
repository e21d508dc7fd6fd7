package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/wal"
)

// The store leaves the pieces of large values in the log until a checkpoint (store/logged.go). While they keep coming, that
// is put off, so a burst gets all of the disk's speed and not half. The checkpoint may then be gigabytes, and nothing
// else leaves memory while one runs. So it is taken in slices of a few replicas. See journal/speed/waves-of-saves.md.

const (
	// mostLoggedBytes bounds the pieces that wait in the log, and so what a restart must read. They may also take
	// only 1/retainedShare of the free disk, since their second copy needs room before the first can go.
	mostLoggedBytes = 8 << 30
	// A burst is over once no piece has come for burstGapTicks.
	burstGapTicks = 50
)

// LogUser is a Machine that leaves parts of its entries in the log.
type LogUser interface {
	// UseLog is called before the first Apply.
	UseLog(*store.Log)
}

var errReadBack = errors.New("read a piece back")

// logged is what a node's shards have left in its log.
type logged struct {
	room store.LogRoom
	// bytes is what no checkpoint covers yet, and allowed how much that may be. Both are measured at each tick.
	bytes, allowed int64
	// arrived counts those since the last checkpoint of all replicas began, and grewAt is the tick of the latest.
	arrived int64
	grewAt  int
	// unsliced are the replicas that this checkpoint has yet to reach.
	unsliced []*replica
	// pinned is the first segment that the running checkpoint may read, or 0. Its replica may be gone by then.
	pinned  uint32
	retries []func()
}

// replicaLog is one replica's share of that. Its figures are readings of Bytes.
type replicaLog struct {
	store.Log
	seen, captured, saved int64
	// appliedBytes is the size of the entries since the last capture.
	appliedBytes int64
}

func (l *replicaLog) uncaptured() int64 { return l.Bytes.Load() - l.captured }

func (r *replica) lendLog() {
	h := r.host
	r.logged.Reader, r.logged.Room = r.entryReader, &h.logged.room
	r.logged.Failed = func(err error, retry func()) {
		h.readFailed(err)
		h.logged.retries = append(h.logged.retries, retry)
	}
	if user, ok := r.machine.(LogUser); ok {
		user.UseLog(&r.logged.Log)
	}
}

func (r *replica) entryReader(index uint64) store.EntryReader {
	var read store.EntryReader
	switch {
	case index <= r.log.base.index || index > r.log.lastIndex():
		read = func(*[]byte) ([]byte, error) { return nil, wal.ErrReleased }
	case index > r.stable: // It is being copied forward, and stays in memory until that is durable.
		data := r.log.entry(index).Data
		read = func(*[]byte) ([]byte, error) { return slices.Clone(data), nil }
	default:
		read = r.host.log.Reader(r.log.position(index))
	}
	return func(buffer *[]byte) ([]byte, error) {
		data, err := read(buffer)
		if err != nil {
			err = fmt.Errorf("%w: %w", errReadBack, err)
		}
		return data, err
	}
}

// sliceBytes is about how much one checkpoint reads back.
func (h *Host) sliceBytes() int64 { return h.config.UnsavedBytes * 4 }

func (h *Host) tickLogged() {
	l := &h.logged
	l.bytes = 0
	for _, r := range h.inOrder() {
		bytes := r.logged.Bytes.Load()
		if l.bytes += bytes - r.logged.saved; bytes > r.logged.seen {
			l.arrived, l.grewAt, r.logged.seen = l.arrived+bytes-r.logged.seen, h.ticks, bytes
		}
	}
	l.allowed = min(mostLoggedBytes, h.retention.freeBytes/retainedShare)
	if !h.retention.freeKnown || h.engine.ShortOfRoom() || l.allowed < 2*h.sliceBytes() {
		l.allowed = 0
	}
	// A follower cannot hold pieces back, so past its share it keeps them in memory, which bounds what it applies.
	l.room.IsFull.Store(l.allowed > 0 && l.bytes >= l.allowed && !h.checkpoints.failing)
	l.room.IsOpen.Store(l.bytes < l.allowed+l.allowed/4)
	retries := l.retries
	l.retries = nil
	for _, retry := range retries {
		retry()
	}
}

// isInBurst reports whether pieces should not bring on a checkpoint yet.
func (h *Host) isInBurst() bool {
	l := &h.logged
	return l.arrived >= h.config.UnsavedBytes/4 && max(l.bytes, l.arrived) < l.allowed-l.allowed/8 &&
		h.ticks-l.grewAt < burstGapTicks && h.ticks-h.checkpoints.unsavedSince < mostCheckpointTicks
}

// checkpointAll begins a checkpoint of all replicas. A cut needs them in one.
func (h *Host) checkpointAll() {
	l := &h.logged
	if l.arrived, l.unsliced = 0, nil; l.bytes <= h.sliceBytes() || h.cut.timesCheckpoints() {
		h.checkpoint(h.inOrder(), h.engine.Checkpoint)
		return
	}
	l.unsliced = slices.Clone(h.inOrder())
	slices.SortStableFunc(l.unsliced, func(a, b *replica) int { return cmp.Compare(a.savedTick, b.savedTick) })
	h.checkpointSlice()
}

// checkpointSlice goes on with the replicas that have waited longest. While memory fills, it begins with the one that has put most there.
func (h *Host) checkpointSlice() {
	l := &h.logged
	var slice []*replica
	bytes := int64(0)
	take := func(r *replica) {
		if !slices.Contains(slice, r) {
			slice, bytes = append(slice, r), bytes+r.logged.uncaptured()
		}
		l.unsliced = slices.DeleteFunc(l.unsliced, func(other *replica) bool { return other == r })
	}
	for _, r := range h.checkpoints.forSnapshots {
		take(r)
	}
	if h.engine.Backlogged() || h.engine.Unsaved() >= h.config.UnsavedBytes {
		inMemory := func(r *replica) int64 { return r.logged.appliedBytes - r.logged.uncaptured() }
		for i, r := range slices.SortedStableFunc(slices.Values(h.inOrder()), func(a, b *replica) int { return cmp.Compare(inMemory(b), inMemory(a)) }) {
			if i == 0 || bytes+r.logged.uncaptured() <= h.sliceBytes()/2 {
				take(r)
			}
		}
	}
	for isFirst := true; len(l.unsliced) > 0 && (isFirst || bytes+l.unsliced[0].logged.uncaptured() <= h.sliceBytes()); isFirst = false {
		take(l.unsliced[0])
	}
	h.checkpoint(slice, h.engine.CheckpointSome)
}

// noteCapture follows the replica's Save.
func (r *replica) noteCapture() {
	l := &r.host.logged
	if segment, ok := r.log.segmentAfter(r.saved.Applied); ok && r.logged.Bytes.Load() > r.logged.saved {
		l.pinned = min(cmp.Or(l.pinned, segment), segment)
	}
	r.logged.captured, r.logged.appliedBytes = r.logged.Bytes.Load(), 0
}

// endCapture follows the checkpoint of these replicas.
func (h *Host) endCapture(replicas []*replica, err error) {
	l := &h.logged
	l.pinned = 0
	for _, r := range replicas {
		if err == nil {
			l.bytes -= min(r.logged.captured-r.logged.saved, l.bytes)
			r.logged.saved = r.logged.captured
		}
		r.logged.captured = r.logged.saved
	}
	if err != nil { // The next try begins anew.
		l.unsliced = nil
	}
	if errors.Is(err, errReadBack) {
		h.readFailed(err)
	}
}
