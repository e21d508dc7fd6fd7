package test

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
)

func TestOutReadTake(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		for _, probe := range []func(context.Context, sl.Pattern, ...sl.Option) (sl.Tuple, bool, error){s.Rdp, s.Inp} {
			_, found, err := probe(s.ctx, jobs)
			require.NoError(t, err)
			require.False(t, found)
			s.out("job", 1)
			got, found, err := probe(s.ctx, jobs)
			require.NoError(t, err)
			require.True(t, found)
			require.Equal(t, job(1), got)
			if s.scan(jobs) == nil {
				s.out("job", 1)
			}
			for _, wait := range []func(context.Context, sl.Pattern, ...sl.Option) (sl.Tuple, error){s.Rd, s.In} {
				got, err = wait(s.ctx, jobs)
				require.NoError(t, err)
				require.Equal(t, job(1), got)
			}
			s.requireCounts(jobs, sl.Counts{})
		}
	})
}

func TestAcknowledgeFreesANamedTake(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		s.out("job", 1)
		_, err := s.In(s.ctx, jobs, sl.WithID("a"))
		require.NoError(t, err)
		require.ErrorIs(t, s.Acknowledge(s.ctx, jobs, 1, ""), sl.ErrInvalid)
		require.ErrorIs(t, s.Acknowledge(s.ctx, jobs, 2, "a"), sl.ErrIDMismatch)
		require.NoError(t, s.Acknowledge(s.ctx, jobs, 1, "a"))
		s.out("job", 2)
		_, err = s.In(s.ctx, jobs, sl.WithID("a"))
		require.ErrorIs(t, err, sl.ErrOutcomeUnknown)
		s.requireCounts(jobs, sl.Counts{Waiting: 1})
	})
}

func TestEachOutGoesToOneWaiter(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		taken := make([]sl.Tuple, 60)
		takers := []*space{s, s.another(), s.another(), s.another()}
		var group errgroup.Group
		for i := range taken {
			group.Go(func() (err error) {
				taken[i], err = takers[i%len(takers)].In(s.ctx, jobs)
				return err
			})
		}
		for id := range taken {
			s.out("job", id)
		}
		require.NoError(t, group.Wait())
		require.ElementsMatch(t, manyJobs(len(taken)), taken)
	})
}

func TestManyAtOnce(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		all := manyJobs(300)
		require.NoError(t, s.OutMany(s.ctx, all))
		require.NoError(t, s.OutMany(s.ctx, nil))
		s.requireCounts(jobs, sl.Counts{Waiting: 300})
		require.ElementsMatch(t, all, s.scan(jobs))

		var paged []sl.Tuple
		for cursor := []byte(nil); ; {
			page, next, err := s.ScanPage(s.ctx, jobs, cursor, 7)
			require.NoError(t, err)
			require.LessOrEqual(t, len(page), 7)
			paged, cursor = append(paged, page...), next
			if len(next) == 0 {
				break
			}
		}
		require.ElementsMatch(t, all, paged)

		taken, err := s.InMany(s.ctx, jobs, 5)
		require.NoError(t, err)
		require.NotEmpty(t, taken)
		for more := taken; len(more) > 0; taken = append(taken, more...) {
			more, err = s.InpMany(s.ctx, jobs, 40)
			require.NoError(t, err)
			require.LessOrEqual(t, len(more), 40)
		}
		require.ElementsMatch(t, all, taken)
	})
}

func TestBatchesLargerThanOneReply(t *testing.T) {
	s := newSpace(t, nil)
	const count = 100_000
	pattern := sl.Pattern{"result", sl.Int, sl.Float}
	var batch sl.Batch
	for id := range int64(count) {
		batch.Text("result").Int(id).Float(float64(id) / 2).End()
	}
	require.NoError(t, s.OutBatch(s.ctx, &batch))
	next := int64(0)
	check := func(batch *sl.Batch, err error) {
		require.NoError(t, err)
		for row := range batch.Rows() {
			require.True(t, row.Int(1) == next%count && row.Float(2) == float64(next%count)/2, "oldest first")
			next++
		}
	}
	for batch, err := range s.ScanBatches(s.ctx, pattern) {
		check(batch, err)
	}
	require.EqualValues(t, count, next)
	for next < 2*count {
		check(s.InBatch(s.ctx, pattern, math.MaxInt))
	}
	s.requireCounts(pattern, sl.Counts{})
}

// Pages are asked for ahead, at places that are guessed from the last page's density.
func TestScansOfUnevenBagsSeeEachTupleOnce(t *testing.T) {
	for name, keys := range map[string]map[string]int{"plain": nil, "keyed": {"row": 1}} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, keys)
			var all, even []int64
			for _, run := range []struct{ count, size int }{{30_000, 500}, {600, 40_000}, {300_000, 1}} {
				var batch sl.Batch
				for i := range run.count {
					id := int64(len(all))
					all = append(all, id)
					if id%2 == 0 {
						even = append(even, id)
					}
					batch.Text("row").Int(id).Bool(id%2 == 0).Bytes(make([]byte, run.size)).End()
					if batch.Size() > 1<<20 || i == run.count-1 {
						require.NoError(t, s.OutBatch(s.ctx, &batch))
						batch.Reset()
					}
				}
			}
			for parity, want := range map[any][]int64{sl.Bool: all, true: even} {
				var seen []int64
				for batch, err := range s.ScanBatches(s.ctx, sl.Pattern{"row", sl.Int, parity, sl.Bytes}) {
					require.NoError(t, err)
					for row := range batch.Rows() {
						seen = append(seen, row.Int(1))
					}
				}
				if keys != nil {
					slices.Sort(seen) // shards have no order
				}
				require.True(t, slices.Equal(want, seen), "saw %d of %d", len(seen), len(want))
			}
		})
	}
}

func TestWaitsTimeOutWithNothingChanged(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		_, inErr := s.In(s.briefly(), jobs)
		_, rdErr := s.Rd(s.briefly(), jobs)
		_, claimErr := s.Claim(s.briefly(), jobs)
		_, _, updateErr := s.Update(s.briefly(), sl.Add(sl.Pattern{"n", sl.Int, true}, 1, 1))
		s.out("job", 1)
		s.out("n", 0, true)
		for i, err := range []error{inErr, rdErr, claimErr, updateErr, s.Wait(s.briefly(), jobs)} {
			require.ErrorIs(t, err, sl.ErrTimeout, "call %d", i)
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		s.requireCounts(jobs, sl.Counts{Waiting: 1})
		s.requireCounts(sl.Pattern{"n", 0, true}, sl.Counts{Waiting: 1})
	})
}

func TestTimeoutsRacingOutsLoseNothing(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		const count = 150
		taken := make(chan sl.Tuple, 2*count)
		racing, stop := context.WithCancel(s.ctx)
		var takers sync.WaitGroup
		for range 4 {
			taker := s.another()
			takers.Go(func() {
				for try := 0; racing.Err() == nil; try++ {
					ctx, cancel := context.WithTimeout(racing, time.Duration(try%40)*100*time.Microsecond)
					if got, err := taker.In(ctx, jobs); err == nil {
						taken <- got
					} else if !errors.Is(err, sl.ErrOutcomeUnknown) { // then the tuple is put back
						assert.ErrorIs(t, err, sl.ErrTimeout)
					}
					cancel()
				}
			})
		}
		var all []sl.Tuple
		for id := range count {
			s.out("job", id)
		}
		stop()
		takers.Wait()
		close(taken)
		for got := range taken {
			all = append(all, got)
		}
		for len(all) < count {
			got, err := s.In(s.ctx, jobs)
			require.NoError(t, err)
			all = append(all, got)
		}
		require.ElementsMatch(t, manyJobs(count), all)
		s.requireCounts(jobs, sl.Counts{})
	})
}

func TestNamedRequestsHappenOnce(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		other := s.another()
		_, err := s.In(s.briefly(), jobs, sl.WithID("take"))
		require.ErrorIs(t, err, sl.ErrTimeout)
		_, found, err := s.Inp(s.ctx, jobs, sl.WithID("probe"))
		require.NoError(t, err)
		require.False(t, found)

		for _, client := range []*space{s, other} {
			require.NoError(t, client.OutMany(s.ctx, manyJobs(10), sl.WithID("load")))
		}
		s.requireCounts(jobs, sl.Counts{Waiting: 10})

		var taken [2]sl.Tuple
		var group errgroup.Group
		for i, client := range []*space{s, other} {
			group.Go(func() (err error) {
				taken[i], err = client.In(s.ctx, jobs, sl.WithID("take"))
				return err
			})
		}
		require.NoError(t, group.Wait())
		require.Equal(t, taken[0], taken[1])
		_, found, err = other.Inp(s.ctx, jobs, sl.WithID("probe"))
		require.NoError(t, err)
		require.False(t, found, "one ID has one answer")
		s.requireCounts(jobs, sl.Counts{Waiting: 9})
	})
}

func TestNameWithOtherArgumentsIsRefused(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.Out(s.ctx, job(1), sl.WithID("x")))
	err := s.Out(s.ctx, job(2), sl.WithID("x"))
	require.ErrorIs(t, err, sl.ErrIDMismatch)
	require.Equal(t, "id_mismatch", sl.ErrorCode(err))
	require.Equal(t, []sl.Tuple{job(1)}, s.scan(sl.Pattern{"job", sl.Int}))
}

func TestMatchingIsTyped(t *testing.T) {
	s := newSpace(t, nil)
	values := map[sl.Wildcard]any{sl.Int: int64(1), sl.Float: 1.0, sl.String: "1", sl.Bytes: []byte("1"), sl.Bool: true}
	for _, value := range values {
		s.out("v", value)
	}
	for wildcard, value := range values {
		require.Equal(t, []sl.Tuple{{"v", value}}, s.scan(sl.Pattern{"v", value}))
		require.Equal(t, []sl.Tuple{{"v", value}}, s.scan(sl.Pattern{"v", wildcard}))
	}
	s.requireCounts(sl.Pattern{"v", sl.Any}, sl.Counts{Waiting: 5})
	s.requireCounts(sl.Pattern{"v", sl.Any, sl.Any}, sl.Counts{})
}

func TestExtremeValuesRoundTrip(t *testing.T) {
	s := newSpace(t, nil)
	widest := make(sl.Tuple, limits.Fields)
	for i := range widest {
		widest[i] = int64(i)
	}
	for _, want := range []sl.Tuple{
		{int64(math.MinInt64), int64(math.MaxInt64), int64(1<<53 + 1)},
		{math.Inf(-1), math.MaxFloat64, math.SmallestNonzeroFloat64},
		{"", []byte{}, false},
		{"\x00é🧪", []byte{0, 0xff, 0xc1}},
		{"big", bytes.Repeat([]byte{7}, limits.TupleBytes-16)},
		widest,
	} {
		s.out(want...)
		got, err := s.In(s.ctx, sl.Pattern(want))
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	s.out(math.NaN(), math.Copysign(0, -1))
	got, err := s.In(s.ctx, sl.Pattern{math.NaN(), 0.0})
	require.NoError(t, err)
	require.True(t, math.IsNaN(got.Float(0)) && math.Signbit(got.Float(1)))
}

func TestBadInputIsRefusedAndChangesNothing(t *testing.T) {
	s := newSpace(t, nil)
	ctx, jobs := s.ctx, sl.Pattern{"job", sl.Int}
	second := func(_ any, err error) error { return err }
	update := func(u sl.Update) error { _, _, err := s.Update(ctx, u); return err }
	big := sl.Tuple{"job", make([]byte, limits.TupleBytes/2)}
	var unended, notText sl.Batch
	unended.Text("job").Int(1)
	notText.Text("job").Text("\xff").End()
	_, _, badCursor := s.ScanPage(ctx, jobs, []byte{0xc1}, 1)
	for name, test := range map[string]struct{ err, want error }{
		"no fields":        {s.Out(ctx, sl.Tuple{}), sl.ErrInvalid},
		"nil field":        {s.Out(ctx, sl.Tuple{"job", nil}), sl.ErrInvalid},
		"struct field":     {s.Out(ctx, sl.Tuple{"job", time.Time{}}), sl.ErrInvalid},
		"huge uint":        {s.Out(ctx, sl.Tuple{"job", uint64(math.MaxUint64)}), sl.ErrInvalid},
		"not UTF-8":        {s.OutBatch(ctx, &notText), sl.ErrInvalid},
		"no End":           {s.OutBatch(ctx, &unended), sl.ErrInvalid},
		"wildcard in out":  {s.OutMany(ctx, []sl.Tuple{job(1), {"job", sl.Int}}), sl.ErrInvalid},
		"65 fields":        {s.Out(ctx, make(sl.Tuple, limits.Fields+1)), sl.ErrTooLarge},
		"large tuple":      {s.Out(ctx, sl.Tuple{"job", make([]byte, limits.TupleBytes)}), sl.ErrTooLarge},
		"large request":    {s.OutMany(ctx, []sl.Tuple{big, big, big, big, big, big, big, big}), sl.ErrTooLarge},
		"long ID":          {s.Out(ctx, job(1), sl.WithID(strings.Repeat("x", limits.NameBytes+1))), sl.ErrTooLarge},
		"lease on an out":  {s.Out(ctx, job(1), sl.WithLease(time.Minute)), sl.ErrInvalid},
		"empty pattern":    {second(s.In(ctx, nil)), sl.ErrInvalid},
		"take none":        {second(s.InMany(ctx, jobs, 0)), sl.ErrInvalid},
		"short lease":      {second(s.Claim(ctx, jobs, sl.WithLease(time.Nanosecond))), sl.ErrInvalid},
		"negative tries":   {second(s.Claim(ctx, jobs, sl.WithTries(-1))), sl.ErrInvalid},
		"claim ID":         {second(s.ResumeClaim("nonsense")), sl.ErrInvalid},
		"cursor":           {badCursor, sl.ErrInvalid},
		"open update":      {update(sl.Add(sl.Pattern{sl.String, sl.Int}, 1, 1)), sl.ErrInvalid},
		"add a float":      {update(sl.Add(jobs, 1, 0.5)), sl.ErrInvalid},
		"add to no field":  {update(sl.Add(jobs, 2, 1)), sl.ErrInvalid},
		"negative field":   {update(sl.Add(jobs, -1, 1)), sl.ErrInvalid},
		"zero update":      {update(sl.Update{}), sl.ErrInvalid},
		"move by update":   {update(sl.Swap(jobs, job(1), sl.Tuple{"other", 1})), sl.ErrInvalid},
		"missing space":    {s.Space("absent").Out(ctx, job(1)), sl.ErrNoSpace},
		"space name":       {second(s.CreateSpace(ctx, "a/b c", nil)), sl.ErrInvalid},
		"space, other key": {second(s.CreateSpace(ctx, s.name, map[string]int{"job": 1})), sl.ErrExists},
	} {
		assert.ErrorIs(t, test.err, test.want, name)
	}
	s.requireCounts(sl.Pattern{sl.Any, sl.Any}, sl.Counts{})
}

func TestUpdates(t *testing.T) {
	s := newSpace(t, nil)
	p := sl.Pattern{"n", sl.Int}
	n := func(value int64) sl.Tuple { return sl.Tuple{"n", value} }
	for i, step := range []struct {
		update  sl.Update
		id      string
		want    int64
		changed bool
	}{
		{sl.Add(p, 1, 5).OrCreate(n(10)), "", 15, true},
		{sl.Add(p, 1, -1).OrCreate(n(10)), "once", 14, true},
		{sl.Add(p, 1, -1).OrCreate(n(10)), "once", 14, true},
		{sl.KeepMax(p, 1, n(3)), "", 14, false},
		{sl.KeepMax(p, 1, n(20)), "", 20, true},
		{sl.KeepMin(p, 1, n(21)), "", 20, false},
		{sl.KeepMin(p, 1, n(2)), "", 2, true},
		{sl.Swap(p, n(3), n(4)), "", 2, false},
		{sl.Swap(p, n(2), n(math.MaxInt64)), "", math.MaxInt64, true},
	} {
		got, changed, err := s.Update(s.ctx, step.update, sl.WithID(step.id))
		require.NoError(t, err, "step %d", i)
		require.Equal(t, n(step.want), got, "step %d", i)
		require.Equal(t, step.changed, changed, "step %d", i)
	}
	_, _, err := s.Update(s.ctx, sl.Add(p, 1, 1))
	require.ErrorIs(t, err, sl.ErrOverflow)
	require.Equal(t, []sl.Tuple{n(math.MaxInt64)}, s.scan(p))
}

func TestUpdatesMixWithTakeAndPutBack(t *testing.T) {
	s := newSpace(t, nil)
	p := sl.Pattern{"n", sl.Int}
	var group errgroup.Group
	for range 30 {
		group.Go(func() error { _, _, err := s.Update(s.ctx, sl.Add(p, 1, 1)); return err })
		group.Go(func() error {
			got, err := s.In(s.ctx, p)
			if err != nil {
				return err
			}
			return s.Out(s.ctx, sl.Tuple{"n", got.Int(1) + 1})
		})
	}
	s.out("n", 0)
	require.NoError(t, group.Wait())
	require.Equal(t, []sl.Tuple{{"n", int64(60)}}, s.scan(p))
}

func TestSpaces(t *testing.T) {
	s := newSpace(t, map[string]int{"job": 1})
	jobs, other := sl.Pattern{"job", sl.Int}, s.another()
	other.out("job", 1)
	counts, err := s.Space("").Count(s.ctx, jobs)
	require.NoError(t, err)
	require.Zero(t, counts, "spaces are apart")

	require.NoError(t, s.EmptySpace(s.ctx, s.name))
	s.requireCounts(jobs, sl.Counts{})
	require.ErrorIs(t, other.Out(s.ctx, job(2)), sl.ErrNoSpace)
	other.out("job", 3)
	require.Equal(t, []sl.Tuple{job(3)}, s.scan(jobs))
	spaces, err := s.Spaces(s.ctx)
	require.NoError(t, err)
	keys := map[string]map[string]int{}
	for _, space := range spaces {
		keys[space.Name] = space.Keys
	}
	require.Equal(t, map[string]int{"job": 1}, keys[s.name])

	blocked := make(chan error)
	go func() { _, err := other.In(s.ctx, sl.Pattern{"never"}); blocked <- err }()
	require.NoError(t, s.DropSpace(s.ctx, s.name))
	require.ErrorIs(t, <-blocked, sl.ErrNoSpace)
	require.ErrorIs(t, s.Out(s.ctx, job(4)), sl.ErrNoSpace)
}

func TestCloseEndsBlockedCalls(t *testing.T) {
	s := newSpace(t, nil)
	other, blocked := s.another(), make(chan error)
	other.requireCounts(sl.Pattern{"job", sl.Int}, sl.Counts{})
	go func() { _, err := other.In(s.ctx, sl.Pattern{"job", sl.Int}); blocked <- err }()
	other.out("unrelated")
	require.NoError(t, other.Close())
	require.ErrorIs(t, <-blocked, sl.ErrUnavailable)
	s.out("job", 1)
	s.requireCounts(sl.Pattern{"job", sl.Int}, sl.Counts{Waiting: 1})
}

// refill replaces the space with one that has these tuples, and lets s learn its ID.
func (s *space) refill(tuples ...sl.Tuple) {
	require.NoError(s.t, s.EmptySpace(s.ctx, s.name))
	require.NoError(s.t, s.OutMany(s.ctx, tuples))
}

func TestAPagedScanStaysInTheSpaceThatItBeganIn(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		require.NoError(t, s.OutMany(s.ctx, manyJobs(20)))
		_, cursor, err := s.ScanPage(s.ctx, jobs, nil, 1)
		require.NoError(t, err)
		s.refill(manyJobs(20)...)
		_, _, err = s.ScanPage(s.ctx, jobs, cursor, 1)
		require.ErrorIs(t, err, sl.ErrNoSpace)
	})
}

func TestLaterBatchesStayInTheFirstOnesSpace(t *testing.T) {
	all := sl.Pattern{sl.String, sl.Any}
	for name, call := range map[string]func(*sl.Client, context.Context, sl.Pattern) (int, error){
		"cancel": (*sl.Client).Cancel, "requeue": (*sl.Client).Requeue,
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			fill := func() {
				s.refill(job(1), sl.Tuple{"job", 1.5}) // One request changes only jobs with the same types.
				for range 2 {
					_, err := s.claim(all, sl.WithTries(1)).Fail(s.ctx, "poison")
					require.NoError(t, err)
				}
				s.out("job", 2)
				s.out("job", 2.5)
			}
			fill()
			other := s.another()
			before, err := other.Count(s.ctx, all)
			require.NoError(t, err)
			isRefilled := false
			count, err := call(s.Client, beforeRequests{s.ctx, func() {
				if now, _ := other.Count(s.ctx, all); now != before && !isRefilled {
					isRefilled = true
					fill()
				}
			}}, all)
			require.Equal(t, 1, count)
			require.ErrorIs(t, err, sl.ErrOutcomeUnknown)
			s.requireCounts(all, before)
		})
	}
}

// The first request of a cancel only finds the shards that have matches.
func TestACancelRemovesNothingFromASpaceThatWasMadeAfterItsFirstRequest(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		s.out("job", 1)
		requests := 0
		removed, err := s.Cancel(beforeRequests{s.ctx, func() {
			if requests++; requests == 2 {
				s.refill(job(1))
			}
		}}, jobs)
		require.ErrorIs(t, err, sl.ErrNoSpace)
		require.Zero(t, removed)
		s.requireCounts(jobs, sl.Counts{Waiting: 1})
	})
}

// beforeRequests is a context that calls do when it is asked for a value, as it is before a request is given its space.
type beforeRequests struct {
	context.Context
	do func()
}

func (c beforeRequests) Value(key any) any {
	c.do()
	return c.Context.Value(key)
}
