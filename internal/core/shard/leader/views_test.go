package leader_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// steered is a shard whose items are moved and updated, but never taken. An item's key is its identity.
type steered struct {
	*rig
	count int64
}

var steeredTags = []string{"a", "b", "c"}

func newSteered(t *testing.T, seed uint64, count int64) *steered {
	s := &steered{newRig(t, seed), count}
	s.raiseVersion()
	for _, tag := range steeredTags {
		var batch []byte
		for key := range count {
			batch = append(batch, encode(tag, key, 0)...)
		}
		s.do(s.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: uint32(count), Tuples: batch}}}}))
	}
	return s
}

func moveTo(priority uint8, pattern []byte, most uint32) *command.Take {
	return &command.Take{Area: wire.Waiting.Except(priority), Pattern: pattern, Max: most, IfNone: command.Probe, Move: &command.Move{Space: space, Priority: &priority}}
}

func addOne(tag string, key int64) *command.Update {
	return &command.Update{Update: wire.Update{Kind: wire.Add, Pattern: encode(tag, key, tuple.Int), Field: 2, Operand: encode(1)}}
}

// steer starts a move and an update.
func (s *steered) steer() {
	tag, low := steeredTags[s.random.IntN(len(steeredTags))], s.random.Int64N(s.count)
	pattern := encode(tag, tuple.Where(tuple.Int).Ge(low), tuple.Int)
	if s.random.IntN(2) == 0 {
		pattern = encode(tag, tuple.Int, tuple.Int)
	}
	s.send(s.request(moveTo(uint8(s.random.IntN(3)), pattern, uint32(1+s.random.Int64N(min(s.count, 2000))))))
	s.send(s.request(addOne(tag, s.random.Int64N(s.count))))
}

func identities(items []item) []item {
	for i := range items {
		items[i].serial = 0
	}
	return items
}

func (s *steered) matches(pattern []byte) (items []item) {
	parsed := tuple.MustParsePattern(pattern)
	for _, tag := range steeredTags {
		for key := range s.count {
			if parsed.Matches(encode(tag, key, 0)) {
				items = append(items, item{tag, key, 0})
			}
		}
	}
	return items
}

var steeredPatterns = [][]byte{
	anyItem,
	encode("b", tuple.Int, tuple.Int),
	encode("b", tuple.Where(tuple.Int).Ge(7), tuple.Int),
	encode(tuple.String, tuple.Where(tuple.Int).Ge(7), tuple.Int),
}

func TestAScanBesideSteeringSeesEachTupleOnce(t *testing.T) {
	scanBesideSteering(t, func(*steered) {})
}

func TestAScanBesideSteeringOutlivesRestarts(t *testing.T) {
	scanBesideSteering(t, func(s *steered) {
		if s.random.IntN(4) == 0 {
			s.restart()
		}
	})
}

func TestAScanLeavesNothingInTheStore(t *testing.T) {
	s := newSteered(t, 1, 30)
	entries := len(s.log)
	require.Len(t, s.allItems(), 90)
	require.Len(t, s.log, entries, "a scan of one page needs no entry")

	s.do(&command.Scan{Query: queryOf(anyItem), Max: 1})
	for range 3 {
		s.steer()
		s.settle()
		s.checkpoint()
	}
	s.restart()
	require.True(t, s.shard.HasRecord(0, "v", "w"))
	s.pass(11*time.Minute, time.Minute)
	s.checkpoint()
	require.False(t, s.shard.HasRecord(0, "v", "w"))
}

func scanBesideSteering(t *testing.T, betweenPages func(*steered)) {
	for seed := range uint64(24) {
		s, pattern := newSteered(t, seed, 60), steeredPatterns[seed%4]
		scan := command.Scan{Query: queryOf(pattern), Max: 9, Split: seed%8 < 4}
		var seen []item
		for rest := [][]byte{nil}; len(rest) > 0; {
			// Parts are read in any order, and a page's first answer may be lost.
			i := s.random.IntN(len(rest))
			scan.Cursor = rest[i]
			rest = slices.Delete(rest, i, i+1)
			var page *command.Answer
			for range 1 + s.random.IntN(2) {
				s.steer()
				page = s.do(&scan)
			}
			require.Equal(t, command.Done, page.Outcome.Status, page.Outcome.Message)
			if seen = append(seen, itemsOf(page)...); len(page.Cursor) > 0 {
				rest = append(append(rest, page.Cursor), page.Later...)
			}
			if s.random.IntN(8) == 0 {
				s.checkpoint()
			}
			betweenPages(s)
		}
		require.ElementsMatch(t, s.matches(pattern), identities(seen), "seed %d", seed)
	}
}

// beside runs a read with something else in each of its turns.
func (r *rig) beside(read command.Command, meanwhile func()) *command.Answer {
	answer := r.send(read)
	for turns := 0; answer.Outcome.Status == command.Undecided; turns++ {
		require.Less(r.t, turns, 100_000, "the read does not end")
		meanwhile()
		r.turn()
	}
	r.settle()
	return answer
}

// longBag is a number of tuples that a search cannot pass in one step.
var longBag = threshold.Of[int64](50_000, 600)

func TestCountAndTopBesideSteeringSeeEachTupleOnce(t *testing.T) {
	t.Parallel()
	s := newSteered(t, 1, longBag)
	for round := range 12 {
		pattern := steeredPatterns[round%4]
		want := s.matches(pattern)
		count := s.beside(&command.Count{Query: queryOf(pattern)}, s.steer)
		require.Empty(t, count.Cursor)
		require.EqualValues(t, len(want), count.Outcome.Count)

		// The best tuples are cut off after a whole key, so that there are no ties.
		most := len(want) / 8 / len(steeredTags) * len(steeredTags)
		slices.SortStableFunc(want, func(a, b item) int { return int(b.key - a.key) })
		best := identities(itemsOf(s.beside(&command.Top{Query: queryOf(pattern), Field: 1, Max: uint32(most)}, s.steer)))
		slices.SortStableFunc(best, func(a, b item) int { return int(b.key-a.key)*256 + int(a.tag[0]) - int(b.tag[0]) })
		require.True(t, slices.Equal(want[:most], best), "a top has missed or repeated a tuple")
	}
}

func TestACountSeesEachJobOnceWhileJobsFallDueAndAreClaimed(t *testing.T) {
	r := newRig(t, 1)
	var batch []byte
	for key := range 2 * longBag {
		batch = append(batch, encode("a", key, 0)...)
	}
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: uint32(2 * longBag), Tuples: batch, Schedule: wire.Schedule{DelayMillis: 1}}}}}))
	pattern := encode("a", tuple.Where(tuple.Int).Ge(0), tuple.Int)
	for delayed := uint64(1); delayed > 0; {
		a := r.beside(&command.Count{Query: queryOf(pattern)}, func() {
			r.now += 10 * time.Millisecond
			r.host.Tick()
			r.send(r.request(&command.Take{Pattern: pattern, Max: 1, IfNone: command.Once, Lease: &wire.Lease{}}))
		})
		require.EqualValues(t, 2*longBag, a.Outcome.Count+a.Delayed+a.Claimed)
		delayed = a.Delayed
	}
}

// scanUnlogged reads a page while the disk is full, so that only this leader has the scan's view.
func (s *steered) scanUnlogged(scan *command.Scan) *command.Answer {
	s.diskFull = true
	defer func() { s.diskFull = false }()
	return s.do(scan)
}

func TestAScanOutlivesItsLeaderUnlessMatchesWereReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		pattern   []byte
		meanwhile command.Command
		code      errcode.Code
	}{
		"another bag's update":                  {steeredPatterns[1], addOne("a", 1), ""},
		"an update":                             {steeredPatterns[1], addOne("b", 1), errcode.ScanLost},
		"an open first field":                   {anyItem, addOne("b", 1), errcode.ScanLost},
		"an open type":                          {encode("b", tuple.Any, tuple.Int), addOne("b", 1), errcode.ScanLost},
		"an open type and another bag's update": {encode("b", tuple.Any, tuple.Int), addOne("a", 1), ""},
		"only the first type":                   {encode(tuple.String, tuple.Any, tuple.Int), addOne("a", 1), errcode.ScanLost},
		"a move":                                {steeredPatterns[1], moveTo(1, encode("b", 20, tuple.Int), 1), errcode.ScanLost},
	} {
		s := newSteered(t, 1, 30)
		scan := command.Scan{Query: queryOf(test.pattern), Max: 9}
		s.do(s.request(addOne("b", 2)))
		scan.Cursor = s.scanUnlogged(&scan).Cursor
		s.do(s.request(test.meanwhile))
		s.checkpoint()
		s.restart()
		page := s.do(&scan)
		require.EqualValues(t, test.code, page.Outcome.Code, name)
		if test.code == "" {
			s.do(s.request(moveTo(1, steeredPatterns[1], 30)))
			scan.Cursor = page.Cursor
			require.Len(t, (&property{rig: s.rig}).scan(scan), 30-2*9)
		}
	}
}

func TestAMoveWaitsWhileAScansCopiesFillTheirMemory(t *testing.T) {
	for _, isRead := range []bool{true, false} {
		r := newRig(t, 1)
		r.host.MemoryBytes = 8 << 20
		r.raiseVersion()
		for key := range 20 {
			large := encode("a", key, bytes.Repeat([]byte{1}, 100_000))
			r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: large}}}}))
		}
		pattern := encode("a", tuple.Int, tuple.Bytes)
		scan := command.Scan{Query: queryOf(pattern), Max: 1}
		scan.Cursor = r.do(&scan).Cursor
		var move *command.Answer
		for move == nil || move.Outcome.Count > 0 {
			move = r.do(r.request(moveTo(1, pattern, 1)))
		}
		r.pass(time.Second, 100*time.Millisecond)
		require.Equal(t, command.Undecided, move.Outcome.Status)
		if isRead {
			seen := uint64(1)
			for len(scan.Cursor) > 0 {
				page := r.do(&scan)
				seen, scan.Cursor = seen+page.Outcome.Count, page.Cursor
			}
			require.EqualValues(t, 20, seen)
			r.pass(time.Second, 100*time.Millisecond)
		} else {
			r.pass(21*time.Second, 100*time.Millisecond)
			require.EqualValues(t, errcode.ScanLost, r.do(&scan).Outcome.Code)
		}
		require.EqualValues(t, 1, move.Outcome.Count)
	}
}

func TestAMovesWaitDoesNotGrowWithTheNumberOfScans(t *testing.T) {
	for areRead, most := range map[bool]time.Duration{false: 4 * time.Second, true: 22 * time.Second} {
		r := newRig(t, 1)
		r.host.MemoryBytes = 8 << 20
		r.raiseVersion()
		for key := range 20 {
			large := encode("a", key, bytes.Repeat([]byte{1}, 100_000))
			r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: large}}}}))
		}
		pattern := encode("a", tuple.Int, tuple.Bytes)
		scans := make([]command.Scan, 4)
		for i := range scans {
			scans[i] = command.Scan{Query: queryOf(pattern), Max: 1}
			scans[i].Cursor = r.do(&scans[i]).Cursor
		}
		var waited time.Duration
		for range 20 {
			move := r.do(r.request(moveTo(1, pattern, 1)))
			for ; move.Outcome.Status == command.Undecided; waited += time.Second {
				require.Less(t, waited, most)
				for i := 0; areRead && i < len(scans); i++ {
					r.do(&scans[i])
				}
				r.pass(time.Second, 100*time.Millisecond)
			}
			require.EqualValues(t, 1, move.Outcome.Count)
		}
		require.Equal(t, areRead, waited >= 20*time.Second)
	}
}

func TestTopIsNotRefusedForLargeTuplesOutsideItsAnswer(t *testing.T) {
	r := newRig(t, 1)
	for key := range 12 {
		size := 1_000_000
		if key >= 7 {
			size = 1
		}
		r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: encode("a", key, make([]byte, size))}}}}))
	}
	for most, code := range map[uint32]errcode.Code{5: "", 9: "", 10: errcode.TooLarge, 12: errcode.TooLarge} {
		outcome := r.do(&command.Top{Query: queryOf(encode("a", tuple.Int, tuple.Bytes)), Field: 1, Max: most}).Outcome
		require.EqualValues(t, code, outcome.Code)
		require.EqualValues(t, min(most, 10), outcome.Count)
	}
}

func TestAMoveWaitsForAPausedScanWhoseReaderIsConnected(t *testing.T) {
	r := newRig(t, 1)
	r.host.MemoryBytes = 8 << 20
	r.raiseVersion()
	for key := range 20 {
		large := encode("a", key, bytes.Repeat([]byte{1}, 100_000))
		r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: large}}}}))
	}
	pattern := encode("a", tuple.Int, tuple.Bytes)
	scan := command.Scan{Query: queryOf(pattern), Max: 1}
	scan.Cursor = r.do(&scan).Cursor
	at, _ := command.ReadCursor(scan.Cursor)
	report := &command.Readers{Views: []uint64{at.View}}
	move := r.do(r.request(moveTo(1, pattern, 1)))
	for move.Outcome.Count == 1 {
		move = r.do(r.request(moveTo(1, pattern, 1)))
	}
	for range 15 {
		require.Empty(t, r.do(report).Claims)
		r.pass(time.Second, 100*time.Millisecond)
	}
	require.Equal(t, command.Undecided, move.Outcome.Status)
	for range 19 {
		page := r.do(&scan)
		require.EqualValues(t, 1, page.Outcome.Count)
		scan.Cursor = page.Cursor
	}
	for len(scan.Cursor) > 0 {
		scan.Cursor = r.do(&scan).Cursor
	}
	require.Equal(t, report.Views, r.do(report).Claims)
}

func TestAScanOutlivesItsLeaderIfOnlyOtherTuplesOfItsBagWereReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile func(s *steered)
		code      errcode.Code
	}{
		"a move":    {func(s *steered) { s.do(s.request(moveTo(1, encode("b", tuple.Int, 7), 1))) }, ""},
		"a match's": {func(s *steered) { s.do(s.request(moveTo(1, encode("b", 20, tuple.Int), 1))) }, errcode.ScanLost},
		"many updates in another bag": {func(s *steered) {
			s.do(s.request(moveTo(1, encode("b", tuple.Int, 7), 1)))
			for key := range s.count {
				s.do(s.request(addOne("a", key)))
			}
		}, ""},
		"a match's, among too many to list": {func(s *steered) {
			for key := range s.count {
				s.do(s.request(moveTo(1, encode("b", key, 0), 1)))
			}
		}, errcode.ScanLost},
	} {
		s := newSteered(t, 1, 257)
		s.do(s.request(outOf(item{"b", 1000, 7})))
		scan := command.Scan{Query: queryOf(encode("b", tuple.Int, 0)), Max: 9}
		scan.Cursor = s.scanUnlogged(&scan).Cursor
		test.meanwhile(s)
		s.checkpoint()
		s.restart()
		require.EqualValues(t, test.code, s.do(&scan).Outcome.Code, name)
	}
}

func TestAScanOutlivesItsLeaderBesideCountersThatItCannotMatch(t *testing.T) {
	for name, test := range map[string]struct {
		pattern  []byte
		counters int
		moved    []byte
		code     errcode.Code
	}{
		"an open scan and one of its length": {encode(tuple.Any, tuple.Int, 0), 1, nil, ""},
		"thousands of other types":           {encode("b", tuple.Int, 0), 8000, nil, ""},
		"those, and no match of its bag":     {encode("b", tuple.Int, 0), 8000, encode("b", tuple.Int, 7), ""},
		"those, and a match":                 {encode("b", tuple.Int, 0), 8000, encode("b", tuple.Int, tuple.Int), errcode.ScanLost},
	} {
		s := newSteered(t, 1, 30)
		s.do(s.request(outOf(item{"b", 1000, 7})))
		scan := command.Scan{Query: queryOf(test.pattern), Max: 9}
		scan.Cursor = s.scanUnlogged(&scan).Cursor
		if test.moved != nil {
			require.NotZero(t, s.do(s.request(moveTo(1, test.moved, 1))).Outcome.Count)
		}
		for i := range 2 * test.counters { // The first add makes each.
			counter := fmt.Sprint("done", i/2)
			add := wire.Update{Kind: wire.Add, Pattern: encode(counter, tuple.String, tuple.Int), Field: 2, Operand: encode(1), Initial: encode(counter, "", 0)}
			s.do(s.request(&command.Update{Update: add}))
		}
		s.checkpoint()
		s.restart()
		require.EqualValues(t, test.code, s.do(&scan).Outcome.Code, name)
	}
}

func TestAMoveDoesNotWaitForAPileOfUnfinishedScans(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig){"one leader": func(*rig) {}, "new leaders": func(r *rig) { r.restart() }} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.raiseVersion()
			for key := range 3 {
				large := encode("a", key, bytes.Repeat([]byte{1}, 6000))
				r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: large}}}}))
			}
			pattern := encode("a", tuple.Int, tuple.Bytes)
			var report command.Readers
			var cursors [][]byte
			for round := range 80 {
				cursors = append(cursors, r.do(&command.Scan{Query: queryOf(pattern), Max: 1}).Cursor)
				at, _ := command.ReadCursor(cursors[round])
				report.Views = append(report.Views, at.View)
				slices.Sort(report.Views)
				meanwhile(r)
				r.host.MemoryBytes = 8 << 20
				r.do(&report)
				move := r.do(r.request(moveTo(uint8(1+round%2), pattern, 3)))
				require.EqualValues(t, 3, move.Outcome.Count, "the move waits in round %d", round)
				r.pass(time.Second, 100*time.Millisecond)
			}
			paused := r.do(&command.Scan{Query: queryOf(pattern), Max: 1, Cursor: cursors[len(cursors)-6]})
			require.EqualValues(t, 1, paused.Outcome.Count, "a scan that has paused for 6 s goes on")
		})
	}
}

func TestTheLastPageOfAScanCanBeAskedForAgainAfterMinutes(t *testing.T) {
	s := newSteered(t, 1, 30)
	scan := command.Scan{Query: queryOf(steeredPatterns[1]), Max: 20}
	page := s.do(&scan)
	for len(page.Cursor) > 0 {
		scan.Cursor = page.Cursor
		page = s.do(&scan)
	}
	s.do(s.request(addOne("b", 25)))
	s.pass(9*time.Minute, time.Minute)
	again := s.do(&scan)
	require.Empty(t, again.Outcome.Code)
	require.Equal(t, identities(itemsOf(page)), identities(itemsOf(again)))
}
