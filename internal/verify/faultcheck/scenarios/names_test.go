//go:build linux

package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

func TestNamesLastUntilTheirSpaceIsEmptied(t *testing.T) {
	c := start(t, 3)
	name := shardline.WithID("first job")
	require.NoError(t, c.client.Out(c.inTime(), shardline.Tuple{"job", 1}, name))
	c.CutPower(c.Members...)
	c.Mend()
	require.ErrorIs(t, c.client.Out(c.inTime(), shardline.Tuple{"job", 2}, name), shardline.ErrIDMismatch)
	require.NoError(t, c.client.Out(c.inTime(), shardline.Tuple{"job", 1}, name))
	require.EqualValues(t, 1, c.count(anyJob...).Waiting)

	// One node misses the emptying, and must not bring the old contents back.
	absent := c.Members[0]
	absent.Kill()
	require.NoError(t, c.client.EmptySpace(c.inTime(), "default"))
	c.CutPower(c.Members...)
	c.Mend()
	c.client = c.connect(absent)
	require.Zero(t, c.count(anyJob...))
	require.NoError(t, c.client.Out(c.inTime(), shardline.Tuple{"job", 2}, name))
	require.Equal(t, shardline.Tuple{"job", int64(2)}, c.read(anyJob))
}
