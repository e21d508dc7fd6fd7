package machine

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/outbox"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// storeGroup stores members that may be parked. The last job is stored only if it belongs to this shard.
func (r *savingRig) storeGroup(space uint64, lastJobsShard uint32, name string, members uint32) store.BagKey {
	group := command.FanIn{ID: space, Shard: lastJobsShard, Members: members}
	var parcel command.Parcel
	if lastJobsShard == r.shard {
		parcel.Runs = []command.Run{{Count: 1, Tuples: r.tupleOf("last"), Schedule: wire.Schedule{DelayMillis: wire.UntilGroupEnds}, FanIn: group}}
	}
	for i := range int(members) {
		parcel.Runs = append(parcel.Runs, command.Run{Count: 1, Tuples: r.tupleOf(name, i), Schedule: wire.Schedule{Member: true, AllowParked: true}, FanIn: group})
	}
	r.storeParcel(space, wire.Waiting, &parcel)
	r.endCommand(nil, nil)
	return r.BagOf(space, wire.Waiting, r.tupleOf(name, 0))
}

func (r *savingRig) claimForOneTry(bag store.BagKey, secret uint64) *Claim {
	haul := command.Outcome{Secret: secret}
	r.remove(bag, command.Span{End: math.MaxUint64}, &haul)
	r.addClaims(bag, 1, &wire.Lease{Tries: 1}, &haul)
	r.endCommand(nil, nil)
	return r.claims.get(secret)
}

func (r *savingRig) hasLastJob(space uint64) bool {
	return r.Live(r.BagOf(space, wire.Waiting, r.tupleOf("last"))) == 1
}

func TestOneExpiryEndsTheGroupsOfSeveralSpaces(t *testing.T) {
	r, spaces := newSavingRig(t, wire.Version4), []uint64{1, 2}
	for _, space := range spaces {
		r.claimForOneTry(r.storeGroup(space, r.shard, "member", 1), space)
	}
	r.Execute(&command.Logged{Command: &command.Expire{Charged: spaces}})
	require.True(t, r.hasLastJob(1))
	require.True(t, r.hasLastJob(2))
}

func TestMembersThatACapDropsAsTheyArriveHaveEnded(t *testing.T) {
	r := newSavingRig(t, wire.Version4)
	bag := r.BagOf(1, wire.Waiting, r.tupleOf("member", 0))
	r.Caps.Set(&command.SetCap{Bag: command.Bag{Space: 1, Signature: bag.Signature()}, Cap: command.Cap{Serial: 1, Keep: 2, Field: 1}})
	r.storeGroup(1, r.shard, "member", 10)
	require.False(t, r.hasLastJob(1))
	r.remove(bag, command.Span{End: math.MaxUint64}, &command.Outcome{})
	r.endCommand(nil, nil)
	require.True(t, r.hasLastJob(1))
}

func TestAWaitSeesTheReportOfAMemberThatIsParkedBesideAFinish(t *testing.T) {
	r := newSavingRig(t, wire.Version4)
	parked := r.claimForOneTry(r.storeGroup(1, r.shard+1, "parked", 1), 1)
	finished := r.claimForOneTry(r.storeGroup(1, r.shard+1, "finished", 1), 2)
	r.fail(parked, "bad", 0)
	r.removeClaim(finished)
	r.endCommand([]*Claim{finished}, nil)
	for _, name := range []string{"parked", "finished"} {
		found, _ := new(outbox.Search).Step(&r.Outboxes, 1, tuple.MustParsePattern(r.tupleOf(name, 0)), new(math.MaxInt))
		require.True(t, found, name)
	}
}
