package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/leases"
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

func TestLongListsOfClaimsWaitOutsideWhileTooManyAreInside(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	require.Empty(t, r.connectWith(1, 1, leases.MostArrivals+2*leases.ShortList).Code)
	require.EqualValues(t, errcode.Overloaded, r.connectWith(2, 1, leases.ShortList+1).Code)
	require.Empty(t, r.connectWith(3, 1, leases.ShortList).Code)
}

// listener keeps a client's latest reply.
type listener struct {
	worker
	latest wire.Reply
}

func (l *listener) Reply(_ *wire.Request, reply *wire.Reply) { l.latest = *reply }

func TestAPingListsFurtherClaimsAndAsksWhichHaveEnded(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	conn, live, ended := &listener{worker: worker{rig: r}}, wire.ClaimID{Secret: 1}, wire.ClaimID{Secret: 2}
	c, _ := r.gateway.Connect(conn, &wire.Hello{Version: wire.Version, Client: 1})
	list := func(check bool) wire.Reply {
		c.ListClaims(&wire.Request{Op: wire.OpPing, Claims: []wire.ClaimID{live, ended}, Check: check})
		r.endTurn()
		return conn.latest
	}
	require.Empty(t, list(false).Code)
	require.Empty(t, list(true).Claims)

	requireTold(t, r.lead(7, time.Second), 2, command.ConnectionOpen, command.ClaimListed)
	r.pass(2 * leases.HeartbeatEvery)
	r.endTurn()
	r.heartbeats[0].answer(command.Answer{Outcome: doneOutcome, Token: 7, Claims: []uint64{c.Holder().Connection(), ended.Secret}})
	r.endTurn()
	require.Equal(t, []wire.ClaimID{ended}, list(true).Claims)

	r.connectWith(2, 10, leases.MostArrivals+2*leases.ShortList)
	require.EqualValues(t, errcode.Overloaded, list(false).Code)
}
