package test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

func TestEveryJobThatSavesAtItsNoticeGoesBackAtOnce(t *testing.T) {
	const slots = 1000
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(slots)))
	for range 5 {
		var running sync.WaitGroup
		running.Add(slots)
		working, notify := context.WithCancel(s.ctx)
		go func() { running.Wait(); notify() }()
		require.NoError(t, s.Work(working, intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
			claim := sl.ClaimOf(ctx)
			if _, err := claim.Saved(ctx); err != nil {
				return sl.Effects{}, sl.Abort(err)
			}
			running.Done()
			<-sl.Notice(ctx)
			if err := claim.Save(ctx, []byte("at the notice")); err != nil {
				return sl.Effects{}, sl.Abort(err)
			}
			select {
			case <-ctx.Done():
				return sl.Effects{}, ctx.Err()
			case <-s.ctx.Done():
				return sl.Effects{}, sl.Abort(errors.New("the job was left to use up its grace"))
			}
		}, sl.WithGrace(time.Hour), sl.WithSlots(slots)))
	}
}
