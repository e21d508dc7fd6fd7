package test

import (
	"context"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// loseAnswer starts a call on a new client, and cuts that off at the first reply that holds text. It returns the call's error.
func (s *space) loseAnswer(text string, call func(context.Context, *space) error) (*space, *line, error) {
	taker, line := s.mortal()
	taker.requireCounts(sl.Pattern{"none"}, sl.Counts{}) // looks the space up
	line.deafFrom.Store(&text)
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	failed := make(chan error)
	go func() { failed <- call(ctx, taker) }()
	require.Eventually(s.t, line.deaf.Load, time.Minute, time.Millisecond)
	line.cut()
	cancel()
	err := <-failed
	require.ErrorIs(s.t, err, sl.ErrOutcomeUnknown)
	return taker, line, err
}

func TestTheErrorOfATakeThatWasCutOffFetchesItsTuple(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		s.out("job", 1)
		taker, line, err := s.loseAnswer("job", func(ctx context.Context, s *space) error {
			_, err := s.In(ctx, jobs)
			return err
		})
		id := regexp.MustCompile(`undo-take-\S+`).FindString(err.Error())
		for range 2 {
			got, found, err := s.Inp(s.ctx, jobs, sl.WithID(id))
			require.NoError(t, err)
			require.True(t, found)
			require.Equal(t, job(1), got)
		}
		line.mend()
		taker.requireCounts(jobs, sl.Counts{})
		require.NoError(t, taker.Close(), "its own undo has been answered")
		s.requireCounts(jobs, sl.Counts{})
	})
}

func TestACancelThatWasCutOffIsNotUndone(t *testing.T) {
	s, jobs := newSpace(t, nil), sl.Pattern{"job", sl.Int}
	s.out("job", 1)
	canceller, line, _ := s.loseAnswer("walked", func(ctx context.Context, s *space) error {
		_, err := s.Cancel(ctx, jobs)
		return err
	})
	line.mend()
	canceller.requireCounts(sl.Pattern{"none"}, sl.Counts{})
	require.NoError(t, canceller.Close())
	s.requireCounts(jobs, sl.Counts{})
}

func TestAClaimWhoseReadFailsNeverSaysThatNothingChanged(t *testing.T) {
	s, jobs := newSpace(t, nil), sl.Pattern{"job", sl.Int}
	s.out("job", 1)
	s.out("param", strings.Repeat("large", limits.ReadBytes)) // so that the library has to read it
	_, line, _ := s.loseAnswer("large", func(ctx context.Context, s *space) error {
		_, err := s.Claim(ctx, jobs, sl.WithReads(sl.Pattern{"param", sl.String}))
		return err
	})
	line.mend()
	require.NoError(t, s.claim(jobs).Finish(s.ctx, sl.Effects{}))
}

func TestANamedClaimWhoseReadFailsStandsForItsRetry(t *testing.T) {
	s, jobs := newSpace(t, nil), sl.Pattern{"job", sl.Int}
	s.out("job", 1)
	s.out("param", strings.Repeat("large", limits.ReadBytes)) // so that the library has to read it
	options := []sl.Option{sl.WithID("mine"), sl.WithReads(sl.Pattern{"param", sl.String})}
	worker, line, _ := s.loseAnswer("large", func(ctx context.Context, s *space) error {
		_, err := s.Claim(ctx, jobs, options...)
		return err
	})
	line.mend()
	require.NoError(t, worker.claim(jobs, options...).Finish(s.ctx, sl.Effects{}))
}
