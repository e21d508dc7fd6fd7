package test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// bagSize is enough for a gateway to claim without reservations.
const bagSize = 600

func (s *space) id() uint64 {
	spaces, err := s.Spaces(s.ctx)
	require.NoError(s.t, err)
	return spaces[slices.IndexFunc(spaces, func(each sl.SpaceInfo) bool { return each.Name == s.name })].ID
}

func (s *space) setWidth(p sl.Pattern, width sl.Width) error {
	_, err := s.SetBag(s.ctx, p, sl.BagSettings{Width: width})
	return err
}

// shardsWith counts the shards that have a match, of which no two are equal. It begins a scan at each shard, and
// one that has none leads to a later shard's first.
func (s *space) shardsWith(p sl.Pattern) int {
	firsts := map[string]bool{}
	for shard := range uint32(sharedShards) {
		page, _, err := s.ScanPage(s.ctx, p, binary.BigEndian.AppendUint32(nil, shard), 1)
		if !errors.Is(err, sl.ErrInvalid) { // A bag that is not wide has only its home.
			require.NoError(s.t, err)
		}
		for _, first := range page {
			firsts[fmt.Sprint(first)] = true
		}
	}
	return len(firsts)
}

// widen gives the bag of jobs a part on every shard.
func (s *space) widen() *space {
	require.NoError(s.t, s.setWidth(anyJob, sl.Wide))
	return s
}

// spread offers jobs to the shards in turn, as hints would in a much larger load. A shard without a part passes its share to the home.
func (s *space) spread(jobs []sl.Tuple) {
	raw, err := session.Dial(s.ctx, session.Config{Addrs: s.addrs})
	require.NoError(s.t, err)
	defer func() { _ = raw.Close() }()
	out := wire.Request{Op: wire.OpOut, Space: s.id()}
	for shard := range sharedShards {
		out.Tuples, out.Attempt = nil, &wire.Attempt{Number: 1, Shard: uint32(shard)}
		for i := shard; i < len(jobs); i += sharedShards {
			out.Tuples, _ = tuple.Append(out.Tuples, jobs[i]...)
		}
		_, err = raw.Call(s.ctx, &out)
		require.NoError(s.t, err)
	}
}

// keepChanging has the bag of jobs widen and drain by turns, until the test ends.
func (s *space) keepChanging() {
	operator, stop := s.another(), make(chan struct{})
	operator.ctx = context.WithoutCancel(s.ctx) // That ends before the clean-up.
	var running sync.WaitGroup
	running.Go(func() {
		for turn := 0; ; turn++ {
			assert.NoError(s.t, operator.setWidth(anyJob, []sl.Width{sl.Wide, sl.Ordered}[turn%2]))
			select {
			case <-stop:
				return
			case <-time.After([]time.Duration{150, 50}[turn%2] * time.Millisecond):
			}
		}
	})
	s.t.Cleanup(func() { close(stop); running.Wait() })
}

func (s *space) fill() { s.spread(manyJobs(bagSize)) }

// Each call starts on a bag of manyJobs(bagSize), which it matches with jobs. It has a client that has not written to that.
var publicCalls = map[string]func(t *testing.T, s *space, jobs sl.Pattern){
	"look": func(t *testing.T, s *space, jobs sl.Pattern) {
		s.requireCounts(jobs, sl.Counts{Waiting: bagSize})
		s.requireCounts(sl.Pattern{"job", sl.Where(sl.Int).Lt(10)}, sl.Counts{Waiting: 10})
		require.ElementsMatch(t, manyJobs(bagSize), s.scan(jobs))
		best, err := s.Top(s.ctx, anyJob, sl.Ranking{Field: 1, Max: 200, Lowest: true})
		require.NoError(t, err)
		require.Equal(t, manyJobs(200), best)
		for id := 0; id <= bagSize; id += 25 {
			_, found, err := s.Rdp(s.ctx, sl.Pattern(job(id)))
			require.NoError(t, err)
			require.Equal(t, id < bagSize, found, "job %d", id)
		}
		read, err := s.Rd(s.ctx, sl.Pattern(job(bagSize-1)))
		require.NoError(t, err)
		require.Equal(t, job(bagSize-1), read)
		bags, err := s.Bags(s.ctx)
		require.NoError(t, err)
		id := s.id()
		own := slices.DeleteFunc(bags.Bags, func(bag admin.Bag) bool { return bag.Space != id })
		require.Len(t, own, 1)
		require.EqualValues(t, bagSize, own[0].Waiting)
	},
	"take": func(t *testing.T, s *space, jobs sl.Pattern) {
		var taken []sl.Tuple
		for turn := 0; ; turn++ {
			var named []sl.Option
			if turn%3 == 0 {
				named = append(named, sl.WithID(fmt.Sprint("take-", turn)))
			}
			take := s.InpMany
			if turn%2 == 0 && len(taken) < bagSize {
				take = s.InMany
			}
			more, err := take(s.ctx, jobs, 17, named...)
			require.NoError(t, err)
			if named != nil {
				again, err := take(s.ctx, jobs, 17, named...)
				require.NoError(t, err)
				require.Equal(t, more, again)
			}
			if taken = append(taken, more...); len(more) == 0 {
				break
			}
		}
		require.ElementsMatch(t, manyJobs(bagSize), taken)
		_, err := s.In(s.briefly(), jobs)
		require.ErrorIs(t, err, sl.ErrTimeout)
		_, err = s.In(s.briefly(), jobs, sl.WithID("in-vain"))
		require.ErrorIs(t, err, sl.ErrTimeout)
	},
	"park": func(t *testing.T, s *space, jobs sl.Pattern) {
		var claims []*sl.Claim
		for len(claims) < bagSize {
			more, err := s.ClaimMany(s.ctx, jobs, 50, sl.WithTries(1))
			require.NoError(t, err)
			claims = append(claims, more...)
		}
		var held []sl.Tuple
		for each, err := range s.Held(s.ctx, jobs) {
			require.NoError(t, err)
			held = append(held, each.Tuple)
		}
		require.ElementsMatch(t, manyJobs(bagSize), held)
		require.ErrorIs(t, s.Wait(s.briefly(), jobs), sl.ErrTimeout)
		var ending errgroup.Group
		for _, claim := range claims {
			ending.Go(func() error {
				require.NoError(t, claim.Renew(s.ctx))
				_, err := claim.Fail(s.ctx, "no")
				return err
			})
		}
		require.NoError(t, ending.Wait())
		s.requireCounts(jobs, sl.Counts{Parked: bagSize})
		require.NoError(t, s.Wait(s.ctx, jobs, sl.AllowParked()))
		parked := 0
		for _, err := range s.ScanParked(s.ctx, jobs) {
			require.NoError(t, err)
			parked++
		}
		require.Equal(t, bagSize, parked)
		requeued, err := s.Requeue(s.ctx, jobs)
		require.NoError(t, err)
		require.Equal(t, bagSize, requeued)
		s.requireCounts(jobs, sl.Counts{Waiting: bagSize})
	},
	"work": func(t *testing.T, s *space, jobs sl.Pattern) {
		results := sl.Pattern{"result", sl.Int}
		require.NoError(t, s.setWidth(results, sl.Wide))
		var workers errgroup.Group
		for range 3 {
			worker := s.another()
			workers.Go(func() error {
				return worker.Work(s.ctx, jobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
					return sl.Effects{Outs: []sl.Tuple{{"result", job[1]}}}, nil
				}, sl.WithSlots(4), sl.UntilDone())
			})
		}
		require.NoError(t, s.Wait(s.ctx, jobs))
		var ids []sl.Tuple
		for _, result := range s.scan(results) {
			ids = append(ids, job(int(result.Int(1))))
		}
		require.ElementsMatch(t, manyJobs(bagSize), ids)
		require.NoError(t, workers.Wait())
	},
	"finish and claim": func(t *testing.T, s *space, jobs sl.Pattern) {
		s.out("params", 7)
		claim, err := s.Claim(s.ctx, jobs, sl.WithReads(sl.Pattern{"params", sl.Int}, sl.Pattern(job(bagSize))), sl.WithID("first"))
		for done := 0; done < bagSize; done++ {
			require.NoError(t, err)
			require.NotNil(t, claim, "%d jobs are left", bagSize-done)
			require.Equal(t, []sl.Tuple{{"params", int64(7)}, nil}, claim.Reads)
			claim, err = claim.FinishAndTryClaim(s.ctx, sl.Effects{})
		}
		require.NoError(t, err)
		require.Nil(t, claim)
		s.requireCounts(jobs, sl.Counts{})
	},
	"steer": func(t *testing.T, s *space, jobs sl.Pattern) {
		moved, err := s.Move(s.ctx, sl.Pattern{"job", sl.Where(sl.Int).Lt(100)}, sl.WithPriority(5))
		require.NoError(t, err)
		require.Equal(t, 100, moved)
		removed, err := s.Cancel(s.ctx, sl.Pattern{"job", sl.Where(sl.Int).Ge(300)})
		require.NoError(t, err)
		require.Equal(t, bagSize-300, removed)
		target := newSpaceAt(t, s.addrs, nil)
		moved, err = s.Move(s.ctx, jobs, sl.ToSpace(target.name))
		require.NoError(t, err)
		require.Equal(t, 300, moved)
		require.ElementsMatch(t, manyJobs(300), target.scan(jobs))
		s.requireCounts(jobs, sl.Counts{})
	},
	"update": func(t *testing.T, s *space, _ sl.Pattern) {
		for id := 0; id < bagSize; id += 50 {
			_, changed, err := s.Update(s.ctx, sl.Add(sl.Pattern(job(id)), 1, 1000).OrCreate(job(id)))
			require.NoError(t, err)
			require.True(t, changed)
		}
		s.requireCounts(anyJob, sl.Counts{Waiting: bagSize})
		s.requireCounts(sl.Pattern{"job", sl.Where(sl.Int).Ge(1000)}, sl.Counts{Waiting: bagSize / 50})
	},
}

func TestEveryCallWorksAtAnyWidth(t *testing.T) {
	t.Parallel()
	widths := map[string]func(s *space){
		"narrow":   func(s *space) { s.fill(); require.Equal(s.t, 1, s.shardsWith(anyJob)) },
		"wide":     func(s *space) { s.widen().fill(); require.Greater(s.t, s.shardsWith(anyJob), 2) },
		"widening": func(s *space) { s.fill(); s.keepChanging() },
		"changing": func(s *space) { s.widen().fill(); s.keepChanging() },
	}
	for width, prepare := range widths {
		for name, call := range publicCalls {
			jobs := anyJob
			if width == "changing" {
				jobs = sl.Pattern{"job", sl.Any}
			}
			t.Run(width+"/"+name, func(t *testing.T) {
				s := newSpace(t, nil)
				prepare(s)
				call(t, s.another(), jobs)
			})
		}
	}
}

func TestThoseWhoWaitWhileABagWidensGetTuplesFromItsParts(t *testing.T) {
	s := newSpace(t, nil)
	const waiters = 120
	var waiting errgroup.Group
	var sum atomic.Int64
	clients := []*space{s.another(), s.another(), s.another()}
	for id := range waiters {
		c, mine := clients[id%len(clients)], sl.Pattern(job(id))
		waiting.Go(func() (err error) {
			var got sl.Tuple
			switch id % 5 {
			case 0:
				got, err = c.In(s.ctx, mine)
			case 1:
				got, err = c.In(s.ctx, mine, sl.WithID(fmt.Sprint("in-", id)))
			case 2:
				got, err = c.Rd(s.ctx, mine)
			case 3:
				got, err = c.In(s.ctx, sl.Pattern{"job", sl.Where(sl.Int).Ge(id).Le(id)})
			default:
				var claim *sl.Claim
				if claim, err = c.Claim(s.ctx, mine); err == nil {
					got = claim.Tuple
				}
			}
			if err == nil {
				sum.Add(got.Int(1))
			}
			return err
		})
	}
	s.widen().spread(manyJobs(waiters))
	require.NoError(t, waiting.Wait())
	require.EqualValues(t, waiters*(waiters-1)/2, sum.Load())
	s.requireCounts(anyJob, sl.Counts{Waiting: waiters / 5, Claimed: waiters / 5})
	require.Greater(t, s.shardsWith(anyJob), 1)
}
