package machine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/caps"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestOnlyClaimedBagsRefuseACapHoweverManyTheyAre(t *testing.T) {
	const claimed = caps.MarkedBags + 10
	r := newSavingRig(t, wire.Version5)
	for n := range claimed {
		r.Caps.NoteClaimed(r.BagOf(1, wire.Waiting, r.tupleOf(fmt.Sprint(n), 0.5)))
	}
	r.checkpoint()
	r.restart()
	for n := range claimed + 10 {
		key := r.BagOf(1, wire.Waiting, r.tupleOf(fmt.Sprint(n), 0.5))
		bag := command.Bag{Space: 1, Signature: key.Signature()}
		require.Equal(t, n < claimed, r.Caps.HasJobs(key), "bag %d", n)
		require.Equal(t, n < claimed, r.Caps.BarClaims(&command.BarClaims{Bag: bag}, nil).Status == command.Missed, "bag %d", n)
		r.Caps.Set(&command.SetCap{Bag: bag, Cap: command.Cap{Serial: 1, Keep: 5, Field: 1}})
		require.Equal(t, n < claimed, r.Caps.Cap(key).Keep == 0, "bag %d", n)
	}
}
