package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (r *rig) connectWith(id, firstSecret uint64, count int) wire.Welcome {
	claims := make([]wire.ClaimID, count)
	for i := range claims {
		claims[i].Secret = firstSecret + uint64(i)
	}
	_, welcome := r.gateway.Connect(&worker{rig: r}, &wire.Hello{Version: wire.Version, Client: id, Claims: claims})
	return welcome
}

func TestALongListOfClaimsIsTakenInByPartsAndPassedByShortOnes(t *testing.T) {
	const listed, honest = 100_000, 1 << 40
	r := newRig(t, wire.Version2)
	r.connectWith(1, 1, listed)
	r.connectWith(2, honest, 1)
	require.Len(t, r.gateway.holds.on(0), arrivalsPerCall)

	asked := 0
	for round := 0; asked < listed+1; round++ {
		r.endTurn()
		require.Len(t, r.holds, round+1, "one call is out at a time")
		report, answer := r.holds[round], status(command.Done)
		require.LessOrEqual(t, len(report.Claims), arrivalsPerCall+arrivalsPerTurn)
		for _, secret := range report.Claims {
			if secret != honest && secret != listed {
				answer.Claims = append(answer.Claims, secret)
			}
		}
		asked += len(report.Claims)
		r.lastHold.answer(answer)
		r.endTurn()
		if round == 1 {
			require.Contains(t, r.gateway.holds.on(0), uint64(honest))
		}
	}
	require.Len(t, r.gateway.holds.on(0), 2)
	require.Contains(t, r.gateway.holds.on(0), uint64(listed), "the end of the list is held too")
}

func TestLongListsOfClaimsWaitOutsideWhileTooManyAreInside(t *testing.T) {
	r := newRig(t, wire.Version2)
	require.Empty(t, r.connectWith(1, 1, mostArrivals+2*arrivalsPerCall).Code)
	require.EqualValues(t, errcode.Overloaded, r.connectWith(2, 1, arrivalsPerCall+1).Code)
	require.Empty(t, r.connectWith(3, 1, arrivalsPerCall).Code)
}
