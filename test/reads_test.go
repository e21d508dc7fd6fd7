package test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

var withParam = sl.WithReads(sl.Pattern{"param", sl.Field(1), sl.String})

func param(id int, value string) sl.Tuple { return sl.Tuple{"param", int64(id), value} }

func TestAClaimBringsItsReads(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		shared := sl.Tuple{"box", 1.5, true}
		require.NoError(t, s.OutMany(s.ctx, append(manyJobs(6), shared, param(0, "a"), param(2, "b"), param(4, "c"))))
		reads := sl.WithReads(sl.Pattern{"param", sl.Field(1), sl.String}, sl.Pattern{"box", sl.Float, sl.Bool}, sl.Pattern{sl.Any, 1.5, sl.Any})
		want := []sl.Tuple{param(0, "a"), nil, param(2, "b"), nil, param(4, "c"), nil}
		claims, err := s.ClaimMany(s.ctx, jobs, 3, reads)
		require.NoError(t, err)
		for claim := claims[0]; len(claims) < 6; claims = append(claims, claim) {
			claim, err = claim.FinishAndClaim(s.ctx, sl.Effects{})
			require.NoError(t, err)
		}
		for _, claim := range claims {
			require.Equal(t, []sl.Tuple{want[claim.Tuple.Int(1)], shared, shared}, claim.Reads)
		}
	})
}

func TestTheNextJobsReadsSeeTheFinish(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(2)))
	next, err := s.claim(intJobs, withParam).FinishAndClaim(s.ctx, sl.Effects{Outs: []sl.Tuple{param(1, "new")}})
	require.NoError(t, err)
	require.Equal(t, []sl.Tuple{param(1, "new")}, next.Reads)
}

func TestBadReadsAreRefusedBeforeAnyClaim(t *testing.T) {
	s := newSpace(t, nil)
	s.out("job", 0)
	for _, bad := range []sl.Pattern{{}, {"param", sl.Field(2)}, {"param", sl.Field(-1)}, {"param", nil}} {
		_, err := s.Claim(s.ctx, intJobs, sl.WithReads(bad))
		require.ErrorIs(t, err, sl.ErrInvalid)
		require.ErrorIs(t, s.Work(s.ctx, intJobs, succeed, sl.WithReads(bad)), sl.ErrInvalid)
	}
	_, err := s.Claim(s.ctx, intJobs, sl.WithReads(slices.Repeat([]sl.Pattern{{"p"}}, 17)...))
	require.ErrorIs(t, err, sl.ErrTooLarge)
	_, err = s.In(s.ctx, intJobs, withParam)
	require.ErrorIs(t, err, sl.ErrInvalid)
	require.ErrorIs(t, s.Out(s.ctx, sl.Tuple{"job", sl.Field(1)}), sl.ErrInvalid)
	s.requireCounts(intJobs, sl.Counts{Waiting: 1})
}

func TestWorkWaitsForAMissingRead(t *testing.T) {
	s := newSpace(t, nil)
	s.out("job", 0)
	ended := make(chan error)
	var got []sl.Tuple
	go func() {
		ended <- s.Work(s.ctx, intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
			got = sl.ClaimOf(ctx).Reads
			return sl.Effects{}, nil
		}, withParam, sl.UntilDone())
	}()
	s.awaitWaiters(1)
	s.out(param(0, "late")...)
	require.NoError(t, <-ended)
	require.Equal(t, []sl.Tuple{param(0, "late")}, got)
}
