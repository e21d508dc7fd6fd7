package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// fakeLog has entries that each end in a piece and one more byte.
type fakeLog struct {
	Log
	entries [][]byte
	failure error
	retries []func()
}

func newFakeLog() *fakeLog {
	l := new(fakeLog)
	l.Room = new(LogRoom)
	l.Room.IsOpen.Store(true)
	l.Failed = func(_ error, retry func()) { l.retries = append(l.retries, retry) }
	l.Reader = func(index uint64) EntryReader {
		return func(*[]byte) ([]byte, error) { return slices.Clone(l.entries[index]), l.failure }
	}
	return l
}

func (l *fakeLog) apply(s *Shard, fill byte) (key string, value []byte) {
	piece := bytes.Repeat([]byte{fill}, 256<<10)
	l.entries = append(l.entries, slices.Concat([]byte("command"), piece, []byte{0}))
	entry := Entry{&l.Log, uint64(len(l.entries) - 1), l.entries[len(l.entries)-1]}
	return BulkKey(s.AppendBulkFrom(entry, 1, "head", piece)), slices.Concat([]byte("head"), piece)
}

func TestPiecesInTheLogTakeNoMemoryAndOutliveFailedReads(t *testing.T) {
	r, log := memoryRig(t, 64<<20), newFakeLog()
	want, get := map[string][]byte{}, func(key string) (got []byte) {
		r.shard.GetLater(1, key, func(value []byte) { got = value })
		r.settle()
		return got
	}
	check := func() {
		for key, value := range want {
			require.True(t, bytes.Equal(value, get(key)))
		}
	}
	for fill := range byte(8) {
		key, value := log.apply(r.shard, fill+1)
		if want[key] = value; fill%3 == 0 {
			r.shard.FreeBulk(1, lastNumber([]byte(key)))
			want[key] = nil
		}
	}
	require.Less(t, r.engine.Unsaved(), int64(4<<10))
	check()

	log.failure = errors.New("too many open files")
	require.ErrorIs(t, r.tryCheckpoint(), log.failure)
	key, value := log.apply(r.shard, 9)
	var late []byte
	r.shard.GetLater(1, key, func(value []byte) { late = value })
	r.settle()
	require.Len(t, log.retries, 1)
	log.failure, want[key] = nil, value
	log.retries[0]()
	check()
	require.True(t, bytes.Equal(value, late))

	log.Room.IsOpen.Store(false)
	key, value = log.apply(r.shard, 10)
	want[key] = value
	require.Greater(t, r.engine.Unsaved(), int64(len(value)))
	r.checkpoint()
	log.entries = nil
	r.reopen()
	check()
}
