package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestASpacesSizeOutlivesACheckpoint(t *testing.T) {
	r, row := newRig(t, 1), encode("a", 1)
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: row}}}}))
	r.checkpoint()
	r.restart()
	require.Equal(t, wire.Append(nil, command.Sizes{{Space: space, Bytes: int64(len(row))}}), r.do(new(command.Measure)).Body)
}

func TestAShardBooksAgainBelowATermFromBeforeARestore(t *testing.T) {
	p := newPolicyRig(t)
	p.view = topology.NewView(&catalog.State{Shards: 4, ClusterVersion: wire.Version5, Spaces: []catalog.Space{{ID: space, Name: "default", MaxBytes: 1000}}})
	p.at(0, &command.Booking{Shard: 1, Term: 99})
	p.pass(time.Second)
	out := p.at(1, p.request(&command.Out{Parcel: command.Parcel{Shard: 1, Runs: []command.Run{{Count: 1, Tuples: encode("a", 1)}}}}))
	require.Equal(t, command.Done, out.Outcome.Status)
}
