package shardline_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestALoopLearnsFromItsShardsWhetherItsPatternHadAJob(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		require.Equal(t, wire.PastNone, s.PastOf(s.ctx, jobs))
		s.out("job", 1)
		require.Equal(t, wire.PastSome, s.PastOf(s.ctx, jobs))
		require.NoError(t, s.claim(jobs).Finish(s.ctx, sl.Effects{}))
		require.Equal(t, wire.PastSome, s.PastOf(s.ctx, jobs))
		require.Equal(t, wire.PastNone, s.PastOf(s.ctx, sl.Pattern{"jobs", sl.Any}))
	})
}
