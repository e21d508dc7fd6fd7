package topology_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

func TestMembersOfOneMachineAreCounted(t *testing.T) {
	state := &catalog.State{}
	for _, addr := range []string{"127.0.0.1:1", "127.0.0.2:1", "[::1]:2", "localhost:3", "big:1", "big:2", "10.0.0.1:1", "10.0.0.2:1"} {
		state.Members = append(state.Members, catalog.Member{Addr: addr})
	}
	view := topology.NewView(state)
	for addr, count := range map[string]int{"127.0.0.1:1": 4, "big:2": 2, "10.0.0.1:1": 1, "joining:1": 0} {
		require.Equal(t, count, view.MembersBeside(addr), addr)
	}
}
