package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/leases"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (r *rig) connectForLosses(claims ...wire.ClaimID) *worker {
	w := &worker{rig: r}
	w.client, _ = r.gateway.Connect(w, &wire.Hello{Version: wire.Version, Client: 1, Losses: true, Claims: claims})
	return w
}

// endByHeartbeat has the leader with the token 7 say that a claim of the worker has ended.
func (w *worker) endByHeartbeat(secret uint64) {
	w.rig.pass(2 * leases.HeartbeatEvery)
	w.rig.heartbeats[0].answer(command.Answer{Outcome: doneOutcome, Token: 7, Claims: []uint64{w.client.Holder().Connection(), secret}})
	w.rig.heartbeats = nil
}

// endByReport is endByHeartbeat for the answer to the next report.
func (w *worker) endByReport(token, secret uint64) {
	w.rig.pass(time.Second / 10)
	require.Len(w.rig.t, w.rig.reports, 1)
	w.rig.reports[0].answer(command.Answer{Outcome: doneOutcome, Token: token, Claims: []uint64{w.client.Holder().Connection(), secret}})
	w.rig.reports = nil
}

func TestAWorkerIsToldOnceOfALostClaim(t *testing.T) {
	r := newRig(t, wire.Version5)
	w := r.connectForLosses()
	claims := w.win(1, 2)
	r.lead(7, 5*time.Second)
	w.expectNoReply()

	w.endByHeartbeat(2)
	require.Equal(t, wire.Reply{Lost: claims[1:]}, w.expectReply())
	w.endByHeartbeat(2)
	w.expectNoReply()
}

func TestANewLeaderTellsOfAClaimThatWasLostUnderTheLast(t *testing.T) {
	r := newRig(t, wire.Version5)
	w := r.connectForLosses()
	claims := w.win(1, 2)
	r.lead(7, time.Second)
	r.pass(2 * leases.HeartbeatEvery)
	r.heartbeats[0].answer(command.Answer{Outcome: doneOutcome, Token: 9})
	w.endByReport(9, 1)
	require.Equal(t, claims[:1], w.expectReply().Lost)
}

func TestAWorkerThatReconnectsIsToldOfWhatItLostMeanwhile(t *testing.T) {
	r := newRig(t, wire.Version5)
	claim := wire.ClaimID{Shard: 3, Secret: 5}
	w := r.connectForLosses(claim)
	w.endByReport(7, claim.Secret) // That answer only brings the token.
	w.expectNoReply()
	w.endByReport(7, claim.Secret)
	require.Equal(t, []wire.ClaimID{claim}, w.expectReply().Lost)
}

func TestASlowFinishIsNoLoss(t *testing.T) {
	r := newRig(t, wire.Version5)
	w := r.connectForLosses()
	claims := w.win(1, 1)
	r.lead(7, time.Second)
	w.send(wire.Request{Op: wire.OpFinish, Claim: &claims[0]})
	_, finish := expectCall[*command.Settle](r)
	w.endByHeartbeat(1)
	w.expectNoReply()
	finish.answer(status(command.Done))
	require.Empty(t, w.expectReply().Lost)
}

func TestAClientThatHasNotAskedIsToldOfNoLoss(t *testing.T) {
	r := newRig(t, wire.Version5)
	w := r.connect(1)
	w.win(1, 1)
	r.lead(7, time.Second)
	w.endByHeartbeat(1)
	w.expectNoReply()
	require.False(t, w.client.HoldsClaims())
}

func TestAnAnnouncementIsDeclined(t *testing.T) {
	w := newRig(t, wire.Version5).connect(1)
	w.send(wire.Request{Op: wire.OpAnnounce, Body: []byte("\x81\xa2id\x01")})
	require.Equal(t, wire.Reply{Seq: 1}, w.expectReply())
}
