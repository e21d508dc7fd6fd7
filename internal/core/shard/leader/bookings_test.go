package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestASpacesSizeOutlivesACheckpoint(t *testing.T) {
	r, row := newRig(t, 1), encode("a", 1)
	r.reach(wire.Version4)
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: row}}}}))
	r.checkpoint()
	r.restart()
	require.Equal(t, wire.Append(nil, command.Sizes{{Space: space, Bytes: int64(len(row))}}), r.do(new(command.Measure)).Body)
}
