package test

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The unanswered requests stand for those that need a stopped shard.
func TestAWorkerStaysWhileAnyPartOfTheClusterAnswers(t *testing.T) {
	for name, answered := range map[string]wire.Op{"its job's shard": wire.OpRenew, "the catalog": wire.OpSpace} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			s.out(job(0)...)
			var isRunning atomic.Bool
			asked := make(chan struct{}, 100)
			remote := s.screened(func(r *wire.Request, pass func(), _ func(errcode.Code)) {
				switch {
				case r.Op == answered && isRunning.Load():
					asked <- struct{}{}
				case isRunning.Load() && (r.Op == wire.OpRdp || r.Op == wire.OpRenew || r.Op == wire.OpSpace):
					return
				}
				pass()
			})
			require.NoError(t, remote.Work(s.ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
				isRunning.Store(true)
				defer isRunning.Store(false)
				for range 4 { // These outlast the limit.
					select {
					case <-asked:
					case <-ctx.Done():
					}
				}
				return effectsOf(job), ctx.Err()
			}, sl.WithUnreachableLimit(2*time.Second), sl.UntilDone()))
			s.requireDoneOnce(1)
		})
	}
}

func TestAPutThatTheClusterGivesUpCostsNoTry(t *testing.T) {
	s := newSpace(t, nil)
	s.out(job(0)...)
	var hasRefused atomic.Bool
	remote := s.screened(func(r *wire.Request, pass func(), refuse func(errcode.Code)) {
		if r.Op == wire.OpSealPut && !hasRefused.Swap(true) {
			refuse(errcode.NoValue)
		} else {
			pass()
		}
	})
	require.NoError(t, remote.Work(s.ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		_, err := sl.ClaimOf(ctx).Put(ctx, io.MultiReader(bytes.NewReader([]byte("cannot seek"))))
		return effectsOf(job), err
	}, sl.WithTries(1), sl.UntilDone()))
	s.requireDoneOnce(1)
}
