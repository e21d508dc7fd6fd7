package topology_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

func TestOnlyLargeClustersRedirectClients(t *testing.T) {
	for members, want := range map[int]int{3: 3, 128: 128, 256: 64, 1000: 32} {
		state := &catalog.State{}
		for i := range members {
			state.Members = append(state.Members, catalog.Member{
				ID: uint64(i + 1), Addr: fmt.Sprintf("host%d:%d", i/50, 7400+i), GatewayOnly: i == members-1,
			})
		}
		view := topology.NewView(state)
		require.Len(t, view.Gateways(), want)
		hosts := map[string]bool{}
		for _, member := range state.Members {
			isGateway := slices.Contains(view.Gateways(), member.Addr)
			require.Equal(t, !isGateway, view.Redirects(topology.NodeID(member.ID)))
			require.True(t, isGateway || !member.GatewayOnly)
			if isGateway {
				hosts[strings.Split(member.Addr, ":")[0]] = true
			}
		}
		require.Len(t, hosts, (members+49)/50, "the gateways are spread over all hosts")
	}
}
