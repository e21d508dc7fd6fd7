package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestANodeWithFarTooManyClientsPassesNewOnesOnForAWhile(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	for i := range kernel.RushMoves {
		r.connectFrom("machine", uint64(i+1))
	}
	order := relocator(r.gateway.NewBalancer())
	greet := func(hello wire.Hello) wire.Welcome {
		hello.Version, hello.Client = wire.Version, uint64(r.gateway.Stats.Clients+1)
		_, welcome := r.gateway.Connect(nil, &hello)
		require.Empty(t, welcome.Code)
		return welcome
	}
	booting := wire.Hello{Machine: "new"}

	order(kernel.RushMoves - 1)
	require.False(t, greet(booting).Redirect)

	order(kernel.RushMoves)
	require.True(t, greet(booting).Redirect)
	require.Equal(t, "other:7400", greet(booting).Addrs[0])
	require.False(t, greet(wire.Hello{Machine: "old", ClusterVersion: wire.LatestVersion}).Redirect)
	require.False(t, greet(wire.Hello{}).Redirect, "it follows no advice")

	r.now += kernel.RushLength
	require.False(t, greet(booting).Redirect)
}
