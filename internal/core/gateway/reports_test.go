package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/leases"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// win has the worker claim count jobs, with the secrets from first on.
func (w *worker) win(first, count uint64) []wire.ClaimID {
	w.send(wire.Request{Op: wire.OpClaim, Pattern: anyJob, Fresh: true})
	_, call := expectCall[*command.Take](w.rig)
	call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Secret: first, Count: count, Tuples: encode("job", 1)}})
	return w.expectReply().Claims
}

// lead plays a leader with this token for a while, and returns what it has accepted.
func (r *rig) lead(token uint64, d time.Duration) (told []command.Holding) {
	for range d / env.TickInterval {
		r.pass(env.TickInterval)
		for _, call := range append(r.reports, r.heartbeats...) {
			if report, ok := call.command.(*command.Report); ok && report.Token == token {
				told = append(told, report.Holdings...)
			}
			call.answer(command.Answer{Outcome: doneOutcome, Token: token})
		}
		r.reports, r.heartbeats = nil, nil
	}
	return told
}

func requireTold(t *testing.T, told []command.Holding, count int, state command.ConnectionState, source command.ClaimSource) {
	t.Helper()
	for _, h := range told {
		require.Equal(t, state, h.State)
		require.Equal(t, source, h.Source)
		count -= len(h.Claims)
	}
	require.Zero(t, count, "so many claims were not reported")
}

func TestAClaimIsReportedOnceToEachLeaderAndOnceAtItsConnectionsEnd(t *testing.T) {
	const count = 20_000
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.win(1, count)
	requireTold(t, r.lead(7, 5*time.Second), count, command.ConnectionOpen, command.ClaimKnown)
	requireTold(t, r.lead(9, 5*time.Second), count, command.ConnectionOpen, command.ClaimKnown)
	require.True(t, w.client.HoldsClaims())

	w.client.Close()
	requireTold(t, r.lead(9, 5*time.Second), count, command.ConnectionClosed, command.ClaimKnown)
	r.pass(time.Second)
	require.Empty(t, r.heartbeats)
	require.False(t, r.gateway.Leases.HoldsClaims())
}

func TestASlowLeaderGetsNoFurtherReportsAndADeafGatewayStopsItsHeartbeats(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.win(1, 20_000)
	r.lead(7, time.Second)
	w.client.Close()
	r.pass(10 * time.Second)
	require.Len(t, r.reports, 1)
	requireTold(t, r.reports[0].command.(*command.Report).Holdings, leases.QueuedPerTick, command.ConnectionClosed, command.ClaimKnown)
	require.Len(t, r.heartbeats, leases.MostHeartbeats)
}

func TestAJobThatEndsSoonIsNeverReported(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpFinish, Claim: &w.win(1, 1)[0]})
	_, call := expectCall[*command.Settle](r)
	call.answer(status(command.Done))
	r.pass(time.Second)
	require.Empty(t, r.reports)
	require.False(t, w.client.HoldsClaims())
}

func TestAHangUpAfterAMoveIsReportedAsThat(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.win(1, 1)
	r.lead(7, time.Second)
	w.client.ExpectMove()
	w.client.Close()
	requireTold(t, r.lead(7, time.Second), 1, command.ConnectionSentAway, command.ClaimKnown)
}

func TestAHeartbeatTellsOfClaimsThatOthersHaveEnded(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	claims := w.win(1, 2)
	r.lead(7, time.Second)
	r.pass(2 * leases.HeartbeatEvery)
	r.heartbeats[0].answer(command.Answer{Outcome: doneOutcome, Token: 7, Claims: []uint64{w.client.Holder().Connection(), 2}})
	r.pass(2 * leases.HeartbeatEvery)
	require.Equal(t, &command.Heartbeat{Token: 7, Heard: 1}, r.heartbeats[len(r.heartbeats)-1].command)
	require.True(t, r.gateway.Leases.MayHold(w.client.Holder(), claims[0]))
	require.False(t, r.gateway.Leases.MayHold(w.client.Holder(), claims[1]))
}

func TestALongListOfClaimsIsReportedByPartsAndPassedByShortOnes(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	long := make([]wire.ClaimID, 5*leases.QueuedPerTick)
	for i := range long {
		long[i].Secret = uint64(i + 2)
	}
	heavy, _ := r.gateway.Connect(&worker{}, &wire.Hello{Version: wire.Version, Client: 1, Claims: long})
	light, _ := r.gateway.Connect(&worker{}, &wire.Hello{Version: wire.Version, Client: 3, Claims: []wire.ClaimID{{Secret: 1}}})
	r.pass(time.Second)
	unreported, _ := r.gateway.Leases.Unreported(0)
	require.LessOrEqual(t, len(long)-unreported, leases.QueuedPerTick)
	require.Equal(t, light.Holder().Connection(), r.reports[0].command.(*command.Report).Holdings[1].Connection)
	require.True(t, r.gateway.Leases.MayHold(heavy.Holder(), long[len(long)-1]))

	requireTold(t, r.lead(7, time.Second), len(long)+1, command.ConnectionOpen, command.ClaimListed)
	requireTold(t, r.lead(9, time.Second), len(long)+1, command.ConnectionOpen, command.ClaimKnown)
	unreported, _ = r.gateway.Leases.Unreported(0)
	require.Zero(t, unreported)
}

func TestHeartbeatsNameAClientWhoseRetriedClaimIsHeldBack(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	r.isBusy = true
	var last *worker
	for id := uint64(1); r.links.HeldCalls() == 0; id++ {
		last = r.connect(id)
		last.send(wire.Request{Op: wire.OpClaim, Pattern: anyJob})
		r.endTurn()
	}
	r.pass(2 * leases.HeartbeatEvery)
	require.Equal(t, []uint64{last.client.ID()}, r.heartbeats[0].command.(*command.Heartbeat).Retrying)

	last.client.Close()
	r.endTurn()
	r.heartbeats = nil
	r.pass(2 * leases.HeartbeatEvery)
	require.Empty(t, r.heartbeats)
}

func TestAClaimThatAnotherConnectionHasEndedIsKnownAsThatAtOnce(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, other := r.connect(1), r.connect(3)
	claims := w.win(1, 2)
	other.send(wire.Request{Op: wire.OpFinish, Claim: &claims[0]})
	_, call := expectCall[*command.Settle](r)
	call.answer(status(command.Done))
	other.expectReply()
	require.False(t, r.gateway.Leases.MayHold(w.client.Holder(), claims[0]))
	require.True(t, r.gateway.Leases.MayHold(w.client.Holder(), claims[1]))
}

func TestADeadWorkerIsReportedPromptlyBehindACrowd(t *testing.T) {
	const machines, slots = 2000, 64
	for name, stir := range map[string]func(r *rig, crowd []*worker) (token uint64){
		"that a new leader must hear of": func(r *rig, _ []*worker) uint64 {
			r.lead(9, 2*leases.HeartbeatEvery)
			_, waiting := r.gateway.Leases.Unreported(r.shardOf(anyJob))
			require.Greater(t, waiting, machines/4)
			return 9
		},
		"that has died on one connection": func(_ *rig, crowd []*worker) uint64 {
			crowd[0].client.Close()
			return 7
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, wire.LatestVersion)
			crowd := []*worker{r.connect(1)}
			crowd[0].win(1<<30, machines*slots)
			for i := range uint64(machines) {
				crowd = append(crowd, r.connect(2+i))
				crowd[1+i].win(1+i*slots, slots)
			}
			dead := r.connect(machines + 2)
			dead.win(1<<40, 1)
			r.lead(7, 5*time.Second)
			token := stir(r, crowd)

			dead.client.Close()
			require.Contains(t, r.lead(token, 2*env.TickInterval),
				command.Holding{Connection: dead.client.Holder().Connection(), Client: machines + 2, State: command.ConnectionClosed, Claims: []uint64{1 << 40}})
		})
	}
}

func TestAConnectionThatWasNotSeenToCloseIsReportedAsLost(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.win(1, 1)
	r.lead(7, time.Second)
	w.client.Lose()
	requireTold(t, r.lead(7, time.Second), 1, command.ConnectionLost, command.ClaimKnown)
}

func TestAHangUpAfterAnEvacuationIsReportedAsAMove(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := &worker{rig: r}
	w.client, _ = r.gateway.Connect(w, &wire.Hello{Version: wire.Version, Client: 1, Machine: "machine", Process: 1, Resends: true})
	w.win(1, 1)
	r.lead(7, time.Second)
	r.gateway.NewBalancer().Evacuate([]string{"elsewhere"})
	w.client.Close()
	requireTold(t, r.lead(7, time.Second), 1, command.ConnectionSentAway, command.ClaimKnown)
}

func TestAHangUpAfterAdviceToMoveIsReportedAsThatOnlyForAWhile(t *testing.T) {
	unreachable := func(r *rig, w *worker) {
		elsewhere := encode("elsewhere", 1)
		r.servers[r.shardOf(elsewhere)].Close()
		w.send(wire.Request{Op: wire.OpRd, Pattern: elsewhere})
		r.lead(7, kernel.UnreachableAfter+2*kernel.MoveEvery)
		require.True(t, w.expectReply().Move)
	}
	for name, c := range map[string]struct {
		before func(*rig, *worker)
		state  command.ConnectionState
	}{
		"it leaves a node that cannot reach a shard": {func(r *rig, w *worker) {
			unreachable(r, w)
			r.lead(7, time.Second)
		}, command.ConnectionSentAway},
		"it stays, and dies later": {func(r *rig, w *worker) {
			unreachable(r, w)
			w.cancel()
			r.lead(7, kernel.LeavesWithin+leases.HeartbeatEvery)
		}, command.ConnectionClosed},
		"it follows the balancer": {func(r *rig, w *worker) {
			balancer := r.gateway.NewBalancer()
			relocator(balancer)(1)
			balancer.Tick(func(topology.Census) {})
			r.lead(7, 5*time.Second) // This is the longest trial of the advised node.
		}, command.ConnectionSentAway},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, wire.LatestVersion)
			w := r.connectFrom("machine", 1)
			w.win(5, 1)
			c.before(r, w)
			w.client.Close()
			requireTold(t, r.lead(7, time.Second), 1, c.state, command.ClaimKnown)
		})
	}
}
