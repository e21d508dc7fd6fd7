package consensus

import (
	"cmp"
	"hash/crc32"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/core/wal"
)

type entryID struct {
	term, index uint64
}

// compare orders logs by their last entries, as Raft's elections do.
func (a entryID) compare(b entryID) int {
	return cmp.Or(cmp.Compare(a.term, b.term), cmp.Compare(a.index, b.index))
}

// newEntry makes an entry and its fields with one allocation.
func newEntry(index, term uint64, kind pb.EntryType, data []byte) *pb.Entry {
	e := &struct {
		pb.Entry
		index, term uint64
		kind        pb.EntryType
	}{index: index, term: term, kind: kind}
	e.Index, e.Term, e.Type, e.Data = &e.index, &e.term, &e.kind, data
	return &e.Entry
}

// placeholder stands in for the data of entries that are only on disk. Raft reads
// its storage synchronously but looks at no more than the data's length, so the
// real data is fetched off the loop just before it is sent or applied.
var placeholder [MaxEntryBytes]byte

func onDisk(e *pb.Entry) bool { return len(e.Data) > 0 && &e.Data[0] == &placeholder[0] }

type entryRef struct {
	term uint64
	at   wal.Position
	kind uint8
	// sum is the checksum of its data, as a landmark has it.
	sum uint32
}

// entryLog is one group's part of the shared log: where every retained entry is,
// and the data of the latest ones.
type entryLog struct {
	// base is the entry before refs[0].
	base entryID
	refs []entryRef
	// cache holds the last len(cache) entries, and at least those not yet durable.
	cache      []*pb.Entry
	cacheBytes int64
	// changes are the membership entries that have not been applied.
	changes []change
}

func (l *entryLog) lastIndex() uint64 { return l.base.index + uint64(len(l.refs)) }

func (l *entryLog) last() entryID { return entryID{l.term(l.lastIndex()), l.lastIndex()} }

func (l *entryLog) ref(index uint64) *entryRef { return &l.refs[index-l.base.index-1] }

// term is zero for an index outside the log.
func (l *entryLog) term(index uint64) uint64 {
	switch {
	case index < l.base.index || index > l.lastIndex():
		return 0
	case index == l.base.index:
		return l.base.term
	default:
		return l.ref(index).term
	}
}

// position is zero for an index at or before the base.
func (l *entryLog) position(index uint64) wal.Position {
	if index <= l.base.index {
		return wal.Position{}
	}
	return l.ref(index).at
}

func (l *entryLog) firstCached() uint64 { return l.lastIndex() + 1 - uint64(len(l.cache)) }

// add records an entry in place of any from its index on.
func (l *entryLog) add(e wal.Entry, at wal.Position) {
	l.truncate(e.Index)
	l.refs = append(l.refs, entryRef{e.Term, at, e.Type, crc32.Checksum(e.Data, castagnoli) | 1<<31})
	if pb.EntryType(e.Type) != pb.EntryNormal {
		l.changes = append(l.changes, parseChange(e.Index, e.Data))
	}
}

func (l *entryLog) truncate(from uint64) {
	if from > l.lastIndex() {
		return
	}
	kept := int(max(from, l.firstCached()) - l.firstCached())
	l.uncache(l.cache[kept:])
	l.cache = l.cache[:kept]
	l.refs = l.refs[:from-l.base.index-1]
	l.changes = slices.DeleteFunc(l.changes, func(c change) bool { return c.index >= from })
}

// cachedOverhead is about what a cached entry takes besides its data.
const cachedOverhead = 160

// cacheLast keeps the entry that was just added in memory.
func (l *entryLog) cacheLast(e *pb.Entry) {
	l.cache = append(l.cache, e)
	l.cacheBytes += int64(len(e.Data)) + cachedOverhead
}

func (l *entryLog) uncache(entries []*pb.Entry) {
	for _, e := range entries {
		l.cacheBytes -= int64(len(e.Data)) + cachedOverhead
	}
	clear(entries)
}

// evict drops the data of entries up to index, which are durable.
func (l *entryLog) evict(index uint64) {
	if first := l.firstCached(); index >= first {
		n := min(index, l.lastIndex()) - first + 1
		l.uncache(l.cache[:n])
		l.cache = l.cache[n:]
	}
}

// compact forgets the entries up to index.
func (l *entryLog) compact(index uint64) {
	if index <= l.base.index {
		return
	}
	l.evict(index)
	base := entryID{l.term(index), index}
	l.refs = l.refs[index-l.base.index:]
	if len(l.refs) == 0 {
		l.refs, l.cache = nil, nil
	}
	l.base = base
}

// lastBelow returns the last index that lies in a segment below the given one.
func (l *entryLog) lastBelow(segment uint32) uint64 {
	return l.base.index + uint64(sort.Search(len(l.refs), func(i int) bool { return l.refs[i].at.Segment >= segment }))
}

// segmentAfter returns the segment of the first entry after index, if there is one.
func (l *entryLog) segmentAfter(index uint64) (uint32, bool) {
	index = max(index, l.base.index)
	if index >= l.lastIndex() {
		return 0, false
	}
	return l.ref(index + 1).at.Segment, true
}

// entry returns an entry of the log, with a placeholder if it is not cached.
func (l *entryLog) entry(index uint64) *pb.Entry {
	if first := l.firstCached(); index >= first {
		return l.cache[index-first]
	}
	ref := l.ref(index)
	return newEntry(index, ref.term, pb.EntryType(ref.kind), placeholder[:ref.at.DataBytes()])
}

// locate returns where the placeholders among entries lie. It fails if the log no
// longer has one of them.
func (l *entryLog) locate(entries []*pb.Entry) (positions []wal.Position, ok bool) {
	for _, e := range entries {
		if !onDisk(e) {
			continue
		}
		if e.GetIndex() <= l.base.index || l.term(e.GetIndex()) != e.GetTerm() {
			return nil, false
		}
		positions = append(positions, l.ref(e.GetIndex()).at)
	}
	return positions, true
}

// fill returns entries with their placeholders replaced by the first of data, and
// the rest of data.
func fill(entries []*pb.Entry, data [][]byte) ([]*pb.Entry, [][]byte) {
	entries = slices.Clone(entries)
	for i, e := range entries {
		if onDisk(e) {
			entries[i], data = newEntry(e.GetIndex(), e.GetTerm(), e.GetType(), data[0]), data[1:]
		}
	}
	return entries, data
}

// storage is a replica as Raft reads it.
type storage struct{ *replica }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	conf := &pb.ConfState{}
	for _, m := range s.members.Members {
		if m.Learner {
			conf.Learners = append(conf.Learners, m.ID)
			continue
		}
		if !m.Outgoing {
			conf.Voters = append(conf.Voters, m.ID)
		}
		if !m.Incoming && s.members.Joint() {
			conf.VotersOutgoing = append(conf.VotersOutgoing, m.ID)
		}
	}
	hard := &pb.HardState{Term: new(s.state.Term), Vote: new(s.state.Vote), Commit: new(s.state.Commit)}
	return hard, pb.EnsureConfState(conf), nil
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= s.log.base.index {
		return nil, raft.ErrCompacted
	}
	var entries []*pb.Entry
	for size := uint64(0); lo < hi; lo++ {
		size += uint64(s.log.ref(lo).at.Size)
		if size > maxSize && len(entries) > 0 {
			break
		}
		entries = append(entries, s.log.entry(lo))
	}
	return entries, nil
}

func (s storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.index:
		return 0, raft.ErrCompacted
	case index > s.log.lastIndex():
		return 0, raft.ErrUnavailable
	default:
		return s.log.term(index), nil
	}
}

func (s storage) LastIndex() (uint64, error) { return s.log.lastIndex(), nil }

func (s storage) FirstIndex() (uint64, error) { return s.log.base.index + 1, nil }

// Snapshot never has one: snapshots are streamed outside Raft.
func (storage) Snapshot() (*pb.Snapshot, error) { return nil, raft.ErrSnapshotTemporarilyUnavailable }
