package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (r *rig) lookUpSpace(client uint64) *worker {
	w := r.connect(client)
	w.send(wire.Request{Op: wire.OpSpace, Name: admin.DefaultSpace})
	return w
}

func TestLateLookupsShareTheirQuestionsButUseNoEarlierOne(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	r.syncErr, r.areOnlyBusy = errcode.New(errcode.Unavailable, "late"), true
	var crowd []*worker
	for client := range uint64(100) {
		crowd = append(crowd, r.lookUpSpace(client+1))
	}
	r.pass(kernel.CatalogTimeout + env.TickInterval)
	require.LessOrEqual(t, len(r.calls), 4)
	_, call := expectCall[*command.Read](r)
	later := r.lookUpSpace(1000)
	call.answer(status(command.None))
	r.endTurn()
	for _, w := range crowd {
		require.NotZero(t, w.expectReply().Space)
	}
	later.expectNoReply()
}

func TestALookupKeepsItsClientAtANodeWhosePeersAreOnlyBusy(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	r.syncErr, r.areOnlyBusy = errcode.New(errcode.Unavailable, "late"), true
	w := r.lookUpSpace(1)
	r.pass(kernel.BusyUnreachableAfter - time.Second)
	w.expectNoReply()
	r.pass(2 * time.Second)
	require.True(t, w.replies[0].Move)
}

func TestASlowNodeSendsOnlyItsFirstClientsAwayInARush(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	var all []*worker
	for client := range uint64(5000) {
		all = append(all, r.connectFrom("machine", client+1))
	}
	balancer := r.gateway.NewBalancer()
	sentWithin := func(d time.Duration) (sent int) {
		for end := r.now + d; r.now < end; r.now += env.TickInterval {
			balancer.Evacuate([]string{"elsewhere"})
		}
		for _, w := range all {
			sent += len(w.replies)
		}
		return sent
	}
	require.InDelta(t, 3500, sentWithin(time.Second), 20)
	require.Equal(t, len(all), sentWithin(4*time.Second))
}
