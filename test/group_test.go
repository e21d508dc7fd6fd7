package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

var anyReduce = sl.Pattern{"reduce", sl.Int}

func groupOf(members int) sl.Group {
	group := sl.Group{Then: sl.Tuple{"reduce", members}}
	for i := range members {
		group.Members = append(group.Members, sl.Tuple{"job", i})
	}
	return group
}

func (s *space) requireLastJobs(want sl.Counts) {
	s.t.Helper()
	require.NoError(s.t, s.Wait(s.ctx, anyJob, sl.AllowParked()))
	counts, err := s.Count(s.ctx, anyReduce)
	require.NoError(s.t, err)
	require.Equal(s.t, want, counts)
}

func (s *space) parkOne() {
	claim, err := s.Claim(s.ctx, anyJob, sl.WithTries(1))
	require.NoError(s.t, err)
	_, err = claim.Fail(s.ctx, "bad")
	require.NoError(s.t, err)
}

func (s *space) finishJobs() {
	require.NoError(s.t, s.Work(s.ctx, anyJob, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
		return sl.Effects{Outs: []sl.Tuple{{"part", job[1]}}}, nil
	}, ahead, sl.UntilDone(), sl.AllowParked()))
}

func TestAParkedMemberHoldsItsGroupBackUnlessThatIsAllowed(t *testing.T) {
	for allowed, whileParked := range map[bool]sl.Counts{false: {Claimed: 1, Delayed: 1}, true: {Waiting: 1}} {
		t.Run("", func(t *testing.T) {
			s, group := newSpace(t, nil), groupOf(3)
			group.AllowParked = allowed
			for range 2 {
				require.NoError(t, s.OutGroup(s.ctx, group, sl.WithID("once")))
			}
			s.parkOne()
			s.finishJobs()
			s.requireLastJobs(whileParked)
			_, err := s.Requeue(s.ctx, anyJob)
			require.NoError(t, err)
			s.finishJobs()
			s.requireLastJobs(sl.Counts{Waiting: 1})
		})
	}
}

func TestAMemberStaysOneWhenItGetsAnotherPriority(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutGroup(s.ctx, groupOf(1)))
	_, err := s.Move(s.ctx, anyJob, sl.WithPriority(3))
	require.NoError(t, err)
	s.parkOne()
	s.requireLastJobs(sl.Counts{Claimed: 1, Delayed: 1})
}

func TestAnEqualJobOutsideAGroupIsNoMember(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutGroup(s.ctx, groupOf(1)))
	s.parkOne()
	s.outWith(sl.Tuple{"job", 0})
	s.finishJobs()
	s.requireLastJobs(sl.Counts{Claimed: 1, Delayed: 1})
}

func TestAFinishWritesGroupsOfAnySizeBesideItsResults(t *testing.T) {
	s := newSpace(t, nil)
	s.outWith(sl.Tuple{"parent"})
	claim, err := s.Claim(s.ctx, sl.Pattern{"parent"})
	require.NoError(t, err)
	effects := sl.Effects{Outs: []sl.Tuple{{"job", -1}}, Groups: []sl.Group{groupOf(0), groupOf(0), groupOf(2), groupOf(20_000)}}
	require.NoError(t, claim.Finish(s.ctx, effects, sl.WithDelay(time.Millisecond)))
	s.finishJobs()
	require.ElementsMatch(t, []int64{0, 0, 2, 20_000}, s.takeAll(anyReduce))
	parts, err := s.Count(s.ctx, sl.Pattern{"part", sl.Int})
	require.NoError(t, err)
	require.EqualValues(t, 20_003, parts.Waiting)
}

func TestABadGroupStoresNothing(t *testing.T) {
	s := newSpace(t, nil)
	require.ErrorIs(t, s.OutGroup(s.ctx, sl.Group{Members: groupOf(2).Members}), sl.ErrInvalid)
	require.ErrorIs(t, s.OutGroup(s.ctx, groupOf(1<<18)), sl.ErrTooLarge)
	require.Empty(t, s.takeAll(anyJob))
}

func TestALastJobWaitsForMembersInAnotherSpace(t *testing.T) {
	s := newSpace(t, nil)
	other := newSpaceAt(t, s.addrs, nil)
	require.NoError(t, s.OutGroup(s.ctx, groupOf(2)))
	_, err := s.Move(s.ctx, anyJob, sl.ToSpace(other.name))
	require.NoError(t, err)
	s.requireLastJobs(sl.Counts{Claimed: 1, Delayed: 1})
	other.finishJobs()
	s.requireLastJobs(sl.Counts{Waiting: 1})
	other.requireLastJobs(sl.Counts{})
}

func TestAnEmptiedSpaceForgetsItsGroups(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutGroup(s.ctx, groupOf(1)))
	_, err := s.Claim(s.ctx, anyJob)
	require.NoError(t, err)
	require.NoError(t, s.EmptySpace(s.ctx, s.name))
	s = s.another()
	require.NoError(t, s.OutGroup(s.ctx, groupOf(2)))
	s.finishJobs()
	require.Equal(t, []int64{2}, s.takeAll(anyReduce))
}
