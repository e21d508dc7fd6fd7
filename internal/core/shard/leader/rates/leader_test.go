package rates

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/shard/policy"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// clock counts its readings, of which each visit of a bag makes some.
type clock struct {
	env.Env // Only the methods below are called.
	now     time.Duration
	reads   int
}

func (c *clock) Now() time.Duration { c.reads++; return c.now }
func (c *clock) Wall() time.Time    { return time.Unix(1e9, 0).Add(c.now) }

type router struct {
	link.Router
	view topology.View
}

func (r *router) View() *topology.View { return &r.view }

func TestATickDoesNotVisitTheRatesOfUnusedBags(t *testing.T) {
	c, r := new(clock), new(router)
	r.view.Shards, r.view.ClusterVersion = 1, wire.Version7
	l := New(&kernel.Term{Node: &kernel.Node{Env: c, Links: link.New(c, r)}, Machine: new(machine.Machine)}, Needs{})
	var rates []policy.Rate
	for i := range 1000 {
		rates = append(rates, policy.Rate{Signature: fmt.Sprint(i), PerSecond: 5})
	}
	l.Follow(1, rates)
	l.Start()
	for ; c.now < time.Second; c.now += env.TickInterval {
		l.Tick()
	}
	c.reads = 0
	l.Tick()
	require.Less(t, c.reads, 10)
}
