package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestALeaderWithoutTheCatalogKeepsAPause(t *testing.T) {
	r, jobs := newRig(t, 1), encode("a", tuple.Int)
	claim := func() command.Status {
		return r.do(r.request(&command.Take{Pattern: jobs, IfNone: command.Once, Lease: new(wire.Lease)})).Outcome.Status
	}
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: encode("a", 1)}}}}))
	r.do(&command.Pause{Space: space, Cluster: 1, Catalog: 5, Patterns: string(jobs)})
	r.checkpoint()
	r.restart()
	require.Equal(t, command.Missed, claim())
	r.do(&command.Pause{Space: space, Cluster: 1, Catalog: 4})
	require.Equal(t, command.Missed, claim(), "after a late copy")
	r.do(&command.Pause{Space: space, Cluster: 2, Catalog: 1})
	require.Equal(t, command.Done, claim(), "in a restored cluster")
}

func TestASecondPauseEndsAnOffer(t *testing.T) {
	r, jobs := newRig(t, 1), encode(tuple.String, tuple.Int)
	first, second := string(encode("a", tuple.Int)), string(encode("b", tuple.Int))
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: encode("b", 1)}}}}))
	r.do(&command.Pause{Space: space, Catalog: 1, Patterns: first})
	offer := r.do(&command.ReserveJob{Query: queryOf(jobs)})
	require.NotZero(t, offer.Token)
	r.do(&command.Pause{Space: space, Catalog: 2, Patterns: first + second})
	claim := &command.Take{Pattern: jobs, IfNone: command.Once, Lease: new(wire.Lease), Token: offer.Token}
	require.Equal(t, command.Missed, r.do(r.request(claim)).Outcome.Status)
}
