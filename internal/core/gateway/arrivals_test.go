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
	r := newRig(t, wire.Version3)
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
	r := newRig(t, wire.LatestVersion)
	require.Empty(t, r.connectWith(1, 1, mostArrivals+2*arrivalsPerCall).Code)
	require.EqualValues(t, errcode.Overloaded, r.connectWith(2, 1, arrivalsPerCall+1).Code)
	require.Empty(t, r.connectWith(3, 1, arrivalsPerCall).Code)
}

// listener keeps a client's latest reply.
type listener struct {
	worker
	latest wire.Reply
}

func (l *listener) Reply(_ *wire.Request, reply *wire.Reply) { l.latest = *reply }

func TestAPingListsFurtherClaimsAndAsksWhichHaveEnded(t *testing.T) {
	r := newRig(t, wire.Version3)
	conn, live, ended := &listener{worker: worker{rig: r}}, wire.ClaimID{Secret: 1}, wire.ClaimID{Secret: 2}
	c, _ := r.gateway.Connect(conn, &wire.Hello{Version: wire.Version, Client: 1})
	list := func(check bool) wire.Reply {
		c.ListClaims(&wire.Request{Op: wire.OpPing, Claims: []wire.ClaimID{live, ended}, Check: check})
		r.endTurn()
		return conn.latest
	}
	require.Empty(t, list(false).Code)
	require.Equal(t, []uint64{live.Secret, ended.Secret}, r.holds[0].Claims)
	require.Empty(t, list(true).Claims)

	answer := status(command.Done)
	answer.Claims = []uint64{ended.Secret}
	r.lastHold.answer(answer)
	r.endTurn()
	require.Equal(t, []wire.ClaimID{ended}, list(true).Claims)

	r.connectWith(2, 10, mostArrivals+2*arrivalsPerCall)
	require.EqualValues(t, errcode.Overloaded, list(false).Code)
}
