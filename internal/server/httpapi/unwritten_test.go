package httpapi

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEqualBodiesCountOnceUntilAllAreWritten(t *testing.T) {
	u := NewUnwritten(2 << 20)
	body := func(b byte) []byte { return bytes.Repeat([]byte{b}, 1<<20) }
	var releases []func()
	for range 10 {
		shared, release := u.share(body('a'))
		require.True(t, bytes.Equal(body('a'), shared))
		releases = append(releases, release)
	}
	require.True(t, u.HasRoom())
	_, releaseOther := u.share(body('b'))
	for _, release := range releases {
		require.False(t, u.HasRoom())
		release()
	}
	releaseOther()
	require.Zero(t, u.used.Load())
	require.Empty(t, u.bodies)
}
