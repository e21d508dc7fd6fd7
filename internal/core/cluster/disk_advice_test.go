package cluster

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
)

func TestStatusNamesANodeWithNoRoomForAShardsCopy(t *testing.T) {
	small := surveyed{catalog.Member{ID: 1, Addr: "small:1"}, &condition{Unstored: 1}}
	state := &catalog.State{Shards: 1, Replicas: 1, Members: []catalog.Member{small.Member}, Groups: make([]catalog.Group, 2)}
	led := admin.ShardStatus{Leader: small.Addr, Replicas: []string{small.Addr}}
	advice := strings.Join(advise(state, []surveyed{small}, []admin.ShardStatus{led, led}), "\n")
	require.Regexp(t, "no room for the copy of a shard.*small:1", advice)
	node := small.describe(false)
	require.True(t, node.DiskFull)
	require.Equal(t, "copying", node.State)
}
