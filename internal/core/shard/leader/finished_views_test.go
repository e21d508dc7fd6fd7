package leader_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/scanview"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// scanToEnd returns the request for a scan's last page.
func (r *rig) scanToEnd(pattern []byte, most uint32) *command.Scan {
	scan := &command.Scan{Query: queryOf(pattern), Max: most}
	for page := r.do(scan); len(page.Cursor) > 0; page = r.do(scan) {
		scan.Cursor = page.Cursor
	}
	return scan
}

// openViews returns the views that a checkpoint keeps.
func (r *rig) openViews() []*scanview.View {
	r.checkpoint()
	return scanview.Load(r.shard, nil).All()
}

func TestFewFinishedScansOfABagGetCopies(t *testing.T) {
	for _, hasElection := range []bool{false, true} {
		s := newSteered(t, 1, 30)
		other := s.scanToEnd(encode("a", tuple.Int, tuple.Int), 20)
		var latest *command.Scan
		for i := range threshold.Of(100, 6) {
			latest = s.scanToEnd(encode("b", tuple.Where(tuple.Int).Ge(-i), tuple.Int), 20)
		}
		s.pass(11*time.Second, time.Second)
		if hasElection {
			s.restart()
		}
		s.do(s.request(addOne("a", 25)))
		s.do(s.request(addOne("b", 25)))
		require.Equal(t, 1+threshold.Of(16, 2), len(s.openViews()))
		require.EqualValues(t, 10, s.do(latest).Outcome.Count)
		require.EqualValues(t, 10, s.do(other).Outcome.Count, "another bag's scans have pushed it out")
	}
}

func TestALastPageCanBeAskedForAgainBehindManyLaterScans(t *testing.T) {
	s := newSteered(t, 1, 30)
	s.host.MemoryBytes = 256 << 20
	pattern := encode("b", tuple.Int, tuple.Int)
	first := s.scanToEnd(pattern, 20)
	page := s.do(first).Outcome
	for range 40 {
		s.scanToEnd(pattern, 20)
	}
	s.pass(time.Minute, time.Second)
	s.do(s.request(addOne("b", 25)))
	require.Equal(t, page, s.do(first).Outcome)
	s.pass(10*time.Minute, 10*time.Second)
	require.EqualValues(t, errcode.ScanLost, s.do(first).Outcome.Code)
}

func TestInheritedViewsGiveUpTheirMemoryInOneSweep(t *testing.T) {
	r := newRig(t, 1)
	r.raiseVersion()
	for key := range 2 {
		large := encode("a", key, bytes.Repeat([]byte{1}, 500_000))
		r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: large}}}}))
	}
	pattern := encode("a", tuple.Int, tuple.Bytes)
	for range 8 {
		r.scanToEnd(pattern, 1)
	}
	r.restart()
	r.do(r.request(moveTo(1, pattern, 2)))
	r.pass(4*time.Second, time.Second)
	require.Equal(t, 8, len(r.openViews()))
	r.host.MemoryBytes = 8 << 20
	r.pass(100*time.Millisecond, 100*time.Millisecond)
	require.Equal(t, 1, len(r.openViews()))
}
