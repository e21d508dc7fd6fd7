package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestACrowdedGatewayStillReportsShortLeasesAndDeadWorkersPromptly(t *testing.T) {
	r := newRig(t, wire.Version3)
	claim := func(secret, count, leaseMillis uint64) *worker {
		w := r.connect(secret)
		w.send(wire.Request{Op: wire.OpClaim, Pattern: anyJob, Lease: &wire.Lease{Millis: leaseMillis}})
		_, call := expectCall[*command.Take](r)
		call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Secret: secret, Count: count, Tuples: encode("job", 1)}})
		w.expectReply()
		return w
	}
	const short, dead, crowd = 1, 2, 3
	claim(short, 1, 1000)
	claim(dead, 1, 0).client.Close()
	claim(crowd, uint64(time.Second/holdSpacing), 0)

	r.pass(3 * time.Second)
	reports := map[uint64]int{}
	for _, hold := range r.holds {
		for _, secret := range append(hold.Claims, hold.Orphans...) {
			reports[secret]++
		}
	}
	require.GreaterOrEqual(t, reports[short], 11)
	require.GreaterOrEqual(t, reports[dead], 11)
	require.Equal(t, 2, reports[crowd])
}

func TestAWorkerThatSpeaksAfterASupposedTakeoverIsCalledDeadWhenItDies(t *testing.T) {
	for _, speaks := range []bool{true, false} {
		r := newRig(t, wire.Version3)
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpClaim, Pattern: anyJob})
		_, call := expectCall[*command.Take](r)
		call.answer(command.Answer{Outcome: granted(5, encode("job", 1))})
		claim := w.expectReply().Claims[0]
		gateway := w.client.gateway
		gateway.holds.hear(claim.Shard, &command.Hold{}, &command.Answer{Moved: []uint64{claim.Secret}}, gateway.env.Now())

		r.pass(2 * stayProvedAfter)
		if speaks {
			w.send(wire.Request{Op: wire.OpPing})
		}
		r.pass(2 * holdEvery)
		w.client.Close()
		r.pass(2 * holdEvery)
		last := r.holds[len(r.holds)-1]
		require.Equal(t, []uint64{claim.Secret}, last.Orphans)
		require.Equal(t, !speaks, last.Moved)
	}
}

func TestASilentWorkerIsCalledDeadOnceALeaderHasTakenBackItsTakeover(t *testing.T) {
	r := newRig(t, wire.Version3)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpClaim, Pattern: anyJob})
	_, call := expectCall[*command.Take](r)
	call.answer(command.Answer{Outcome: granted(5, encode("job", 1))})
	secrets := []uint64{w.expectReply().Claims[0].Secret}
	for _, answer := range []command.Answer{{Moved: secrets}, {Stayed: secrets}} {
		r.pass(2 * holdEvery)
		r.endTurn()
		answer.Outcome = doneOutcome
		r.lastHold.answer(answer)
	}
	r.endTurn()
	w.client.Close()
	r.pass(2 * holdEvery)
	require.Equal(t, &command.Hold{Orphans: secrets}, r.holds[len(r.holds)-1])
}

func TestAWorkerThatHangsUpWhenToldToMoveIsNotCalledDead(t *testing.T) {
	for name, c := range map[string]struct {
		end    func(*rig, *worker, []wire.ClaimID)
		isDead bool
	}{
		"it moves": {func(r *rig, w *worker, _ []wire.ClaimID) {
			r.pass(time.Second)
			w.client.Close()
		}, false},
		"it stays, and dies later": {func(r *rig, w *worker, _ []wire.ClaimID) {
			w.cancel()
			r.pass(leavesWithin + holdEvery)
			w.client.Close()
		}, true},
		"it comes back, and dies": {func(r *rig, w *worker, claims []wire.ClaimID) {
			w.client.Close()
			again, _ := r.gateway.Connect(w, &wire.Hello{Version: wire.Version, Client: 1, Claims: claims})
			r.pass(holdEvery)
			again.Close()
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, wire.Version3)
			w := r.connect(1)
			w.send(wire.Request{Op: wire.OpClaim, Pattern: anyJob})
			_, call := expectCall[*command.Take](r)
			call.answer(command.Answer{Outcome: granted(5, encode("job", 1))})
			claims, elsewhere := w.expectReply().Claims, encode("elsewhere", 1)
			require.NotEqual(t, claims[0].Shard, r.shardOf(elsewhere))
			r.servers[r.shardOf(elsewhere)].Close()
			w.send(wire.Request{Op: wire.OpRd, Pattern: elsewhere})
			r.pass(unreachableAfter + 2*moveEvery)
			require.True(t, w.expectReply().Move)

			c.end(r, w, claims)
			r.endTurn()
			r.holds = nil
			r.pass(3 * holdEvery)
			if c.isDead {
				require.Contains(t, r.holds, &command.Hold{Orphans: []uint64{claims[0].Secret}})
			} else {
				require.Empty(t, r.holds)
			}
		})
	}
}

func TestAWorkerThatFollowsTheBalancersAdviceIsNotCalledDead(t *testing.T) {
	r := newRig(t, wire.Version3)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpClaim, Pattern: anyJob})
	_, call := expectCall[*command.Take](r)
	call.answer(command.Answer{Outcome: granted(5, encode("job", 1))})
	require.Len(t, w.expectReply().Claims, 1)
	balancer := NewBalancer(r.gateway)
	balancer.moves = []move{{w.client, "other:7400"}}
	balancer.Tick(func(topology.Census) {})

	r.pass(5 * time.Second) // the longest trial of the advised node
	w.client.Close()
	r.endTurn()
	r.holds = nil
	r.pass(3 * holdEvery)
	require.Empty(t, r.holds)
}
