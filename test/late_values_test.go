package test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

func TestAValueThatIsPutAfterTheLastSaveGoesWithItsRun(t *testing.T) {
	s := newSpace(t, nil)
	s.straggle(intJobs, nil, sl.WithSecondCopies())
	other := s.startPuppet("copy", intJobs, sl.WithSecondCopies())
	run := other.next() // A copy's first state never leaves by itself.
	require.NoError(t, sl.ClaimOf(run.ctx).Save(s.ctx, []byte("half")))
	ref, err := sl.ClaimOf(run.ctx).Put(s.ctx, strings.NewReader("trajectory"))
	require.NoError(t, err)
	other.end(run, errPoison)
	s.requireResumes(other.next(), []byte("half"))
	require.ErrorIs(t, s.Get(s.ctx, ref, io.Discard), sl.ErrNoValue)
}
