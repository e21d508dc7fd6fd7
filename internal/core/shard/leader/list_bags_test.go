package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Every scrape of a node lists the bags of all the shards that it leads.
func TestAListOfBagsLooksAtNoClaim(t *testing.T) {
	r := newRig(t, 1)
	r.reach(wire.Version7)
	r.do(r.request(outOf(item{"a", 1, 1}, item{"a", 2, 2})))
	claim := &command.Take{Pattern: query{"a", -1}.pattern(), Lease: &wire.Lease{Tries: 1}}
	r.do(r.request(settleOne(wire.EndFinish, r.do(r.request(claim)).Outcome.Secret)))
	r.do(r.request(claim))

	listed, inspected := r.do(&command.ListBags{}).Shown.Activity[0], r.do(&command.Inspect{}).Shown.Activity[0]
	require.Len(t, inspected.Clients, 1)
	require.Empty(t, listed.Clients)
	require.EqualValues(t, 1, listed.Lengths.From(0))
}
