package test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

// stillWaits requires that a wait finds work.
func (s *space) stillWaits(p sl.Pattern, opts ...sl.Option) {
	ctx, cancel := context.WithTimeout(s.ctx, 300*time.Millisecond)
	defer cancel()
	require.ErrorIs(s.t, s.Wait(ctx, p, opts...), sl.ErrTimeout)
}

func TestAMisspeltWaitFailsBesideOtherJobs(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		misspelt := sl.Pattern{"jbo", sl.Int, sl.Int, sl.Int}
		s.out("job", 1)
		require.ErrorIs(t, s.Wait(s.ctx, misspelt), sl.ErrNoJobs)
		claim := s.claim(jobs)
		require.ErrorIs(t, s.Wait(s.ctx, misspelt), sl.ErrNoJobs)
		require.NoError(t, s.Wait(s.ctx, misspelt, sl.AllowEmpty()))
		require.NoError(t, claim.Finish(s.ctx, sl.Effects{Outs: []sl.Tuple{{"result", 1, 2}}}))
		require.NoError(t, s.Wait(s.ctx, jobs))
		require.ErrorIs(t, s.Wait(s.ctx, jobs, sl.After(misspelt)), sl.ErrNoJobs)
	})
}

func TestAThirdStageWaitsForTheFirstWithoutNamingIt(t *testing.T) {
	s := newSpace(t, nil)
	first, third := sl.Pattern{"filter", sl.Int}, sl.Pattern{"score", sl.Int}
	s.out("filter", 1)
	s.out("job", 1)
	ended := make(chan error)
	go func() {
		ended <- s.Work(s.ctx, intJobs, func(context.Context, sl.Tuple) (sl.Effects, error) {
			return sl.Effects{Outs: []sl.Tuple{{"score", 1}}}, nil
		}, sl.UntilDone(), sl.After(first), sl.AllowParked())
	}()
	require.NoError(t, s.claim(third).Finish(s.ctx, sl.Effects{}))
	s.stillWaits(third, sl.After(intJobs))
	s.stillWaits(third, sl.After(sl.Pattern{"job", sl.Any}))
	_, err := s.claim(first, sl.WithTries(1)).Fail(s.ctx, "bad molecule")
	require.NoError(t, err)
	require.NoError(t, <-ended)
	require.ErrorIs(t, s.Wait(s.ctx, third, sl.After(intJobs)), sl.ErrParked)
}

func TestACrowdOfBagsNeitherBeginsNorErasesAStage(t *testing.T) {
	s := newSpace(t, nil)
	s.out("job", 1)
	_, err := s.Cancel(s.ctx, intJobs)
	require.NoError(t, err)
	var crowd []sl.Tuple
	for n := range 20000 {
		crowd = append(crowd, sl.Tuple{fmt.Sprint("reply-", n), 1})
	}
	require.NoError(t, s.OutMany(s.ctx, crowd))
	require.NoError(t, s.Work(s.ctx, sl.Pattern{sl.String, sl.Int}, succeed, sl.UntilDone(), sl.WithSlots(64)))
	s.out("result", 0.5, 0.5)
	require.NoError(t, s.Wait(s.ctx, intJobs))
	require.ErrorIs(t, s.Wait(s.ctx, intJobs, sl.After(sl.Pattern{"dock", sl.String})), sl.ErrNoJobs)
}
