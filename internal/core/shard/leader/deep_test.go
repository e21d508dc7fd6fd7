package leader_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const deepTuples = 100_000

// newDeepRig has ("a", key, 0) for deepTuples keys, all on disk and none in memory.
func newDeepRig(t *testing.T) *rig {
	r := newRig(t, 1)
	run := command.Run{Count: deepTuples}
	for key := range deepTuples {
		run.Tuples = append(run.Tuples, encode("a", key, 0)...)
	}
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
	r.checkpoint()
	r.restart()
	return r
}

func (r *rig) count(pattern []byte) (total uint64) {
	c := &command.Count{Query: queryOf(pattern)}
	for first := true; first || len(c.Cursor) > 0; first = false {
		page := r.do(c)
		total, c.Cursor = total+page.Outcome.Count, page.Cursor
	}
	return total
}

func (r *rig) probe(key int64) []item {
	return itemsOf(r.do(&command.Read{Query: queryOf(query{"a", key}.pattern()), IfNone: command.Probe}))
}

func TestPagesWaitForTheirPaceBeforeTheyAreMade(t *testing.T) {
	r := newRig(t, 1)
	run := command.Run{Count: 3000, Tuples: bytes.Repeat(encode("a", 1, 1), 3000)}
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
	r.pass(200*time.Millisecond, 200*time.Millisecond)
	var pages []*command.Answer
	for range 1000 {
		pages = append(pages, r.send(&command.Scan{Query: queryOf(query{"a", -1}.pattern()), Max: 3000}))
	}
	r.settle()
	isWhole := func(a *command.Answer) bool { return a.Outcome.Count == 3000 }
	waiting := slices.DeleteFunc(pages, isWhole)
	require.Greater(t, len(waiting), 900, "only a few are within the rate")
	// A page that was made before this take would still hold the tuples, and each may hold a megabyte.
	for range 3000 / 100 {
		r.do(r.request(&command.Take{IfNone: command.Probe, Pattern: query{"a", -1}.pattern(), Max: 100}))
	}
	r.pass(time.Second, 20*time.Millisecond)
	for _, page := range waiting {
		require.Equal(t, command.Outcome{Status: command.Done}, page.Outcome)
	}
}

func TestTheLoopDoesNotWaitForTheDisk(t *testing.T) {
	t.Parallel()
	r := newDeepRig(t)
	named := withName("first", r.request(outOf(item{"b", 1, 1})))
	r.do(named)
	var own command.Parcel
	for i := range 3000 {
		own.Runs = append(own.Runs, command.Run{Count: 1, Tuples: encode(i, true)})
	}
	r.do(r.request(&command.Out{Parcel: own}))
	r.checkpoint()

	take := func(key int64) []item {
		return itemsOf(r.do(r.request(&command.Take{IfNone: command.Probe, Pattern: query{"a", key}.pattern()})))
	}
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"a probe", func() { require.Equal(t, []item{{"a", 70_000, 0}}, r.probe(70_000)) }},
		{"a take from the head", func() { require.Equal(t, []item{{"a", 0, 0}}, take(-1)) }},
		{"a count by value", func() { require.EqualValues(t, 1, r.count(query{"a", 9}.pattern())) }},
		{"a count of many bags", func() { require.EqualValues(t, 3000, r.count(encode(tuple.Int, tuple.Bool))) }},
		{"a named retry", func() { r.do(r.request(named)) }},
		{"building an index", func() { r.probe(deepTuples); r.pass(time.Second/2, 20*time.Millisecond) }},
		{"a take by index", func() { require.Equal(t, []item{{"a", 50_000, 0}}, take(50_000)) }},
	} {
		r.restart()
		r.loopReads.Store(0)
		step.run()
		require.Zero(t, r.loopReads.Load(), step.name)
		r.checkpoint()
	}
	require.EqualValues(t, 1, r.count(query{"b", -1}.pattern()))
}

// Every replica applies a finish's updates, so the leader must have done their searching.
func TestEffectsOnALargeBagAreNotSearchedForAtApply(t *testing.T) {
	t.Parallel()
	r := newDeepRig(t)
	add := func(key int64) command.Parcel {
		return command.Parcel{Updates: []wire.Update{
			{Kind: wire.Add, Pattern: query{"a", key}.pattern(), Field: 2, Operand: encode(1), Initial: encode("a", key, 100)},
		}}
	}
	finish := func(key int64) command.Command {
		r.do(r.request(outOf(item{"job", key, 0})))
		claim := r.do(r.request(&command.Take{Pattern: query{"job", -1}.pattern(), Lease: &wire.Lease{}}))
		return r.request(settleOne(wire.EndFinish, claim.Outcome.Secret, add(key)))
	}
	deliver := func(position uint64, parcel command.Parcel) command.Command {
		message := command.Message{Space: space, Parcel: wire.Append(nil, &parcel)}
		return &command.Deliver{From: 7, First: position, Messages: []command.Message{message}}
	}
	const present, absent = deepTuples - 50_000, deepTuples + 1
	for _, c := range []command.Command{finish(present), finish(present), finish(absent), finish(absent), deliver(1, add(present+1))} {
		r.send(c)
	}
	second := r.send(deliver(2, parcels(item{"b", 0, 0})[0]))
	r.settle()
	require.EqualValues(t, 2, second.Outcome.Count, "messages stay in order")

	// A replica that replays this log has no index, and reads only the block of the matches.
	log := r.log
	r.log = nil
	r.restart()
	r.loopReads.Store(0)
	r.openingReads.Store(0)
	r.replica.Follow()
	for _, entry := range log {
		r.replica.Apply(0, entry)
	}
	r.replica.Lead(2)
	require.Less(t, r.loopReads.Load()-r.openingReads.Load(), int64(15), "of about 100 blocks")
	r.applied = 0
	for key, want := range map[int64]int64{present: 2, present + 1: 1, absent: 102} {
		require.Equal(t, []item{{"a", key, want}}, r.probe(key))
	}
}

func TestADrainYieldsOnlyWhileTuplesAreWritten(t *testing.T) {
	t.Parallel()
	r := newDeepRig(t)
	const pages, tick = 40, 20 * time.Millisecond
	// scan returns how many ticks it took to get the answers of many scans at once.
	scan := func() (ticks int) {
		var last *command.Answer
		for range pages {
			last = r.send(&command.Scan{Query: queryOf(query{"a", -1}.pattern()), Max: 48_000})
			r.settle()
		}
		for ; last.Outcome.Status == command.Undecided; ticks++ {
			r.do(r.request(outOf(slices.Repeat([]item{{"b", 0, 0}}, 100)...)))
			r.pass(tick, tick)
		}
		require.EqualValues(t, 48_000, last.Outcome.Count)
		return ticks
	}
	require.Zero(t, scan())
	r.do(r.request(outOf(slices.Repeat([]item{{"b", 0, 0}}, 1000)...)))
	r.pass(10*tick, tick)
	require.InDelta(t, pages, scan(), 5, "each page is a tick's worth")
	r.pass(time.Second, tick)
	require.Zero(t, scan())
}

func TestTheNextLeaderHasTheIndex(t *testing.T) {
	t.Parallel()
	old, next := newDeepRig(t), newDeepRig(t)
	for range 2 {
		require.Empty(t, old.probe(deepTuples))
		old.pass(time.Second/2, 20*time.Millisecond)
	}
	next.replica.Follow()
	for _, entry := range old.log {
		next.replica.Apply(0, entry)
	}
	next.pass(2*time.Second, 20*time.Millisecond) // a follower indexes 2,048 of these tuples at each tick
	next.replica.Lead(2)
	budget := 1000
	_, done := next.shard.Find(store.NewBagKey(space, wire.Waiting, tuple.AppendSignature(nil, tuple.Fields(encode("a", 0, 0), nil))),
		tuple.MustParsePattern(query{"a", deepTuples}.pattern()), 0, &budget, nil)
	require.True(t, done, "a scan would cost %d", deepTuples)
}
