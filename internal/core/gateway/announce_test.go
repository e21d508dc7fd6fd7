package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// sendBesideAnnouncement has a client connect and make a request while a match is announced.
func sendBesideAnnouncement(t *testing.T, op wire.Op) (*rig, *worker) {
	r := newRig(t, wire.LatestVersion)
	r.expectsOuts = true
	w := r.connect(1)
	w.send(wire.Request{Op: op, Pattern: encode("result")})
	return r, w
}

func TestAnInpLeavesNoWaiterAtItsShardWhileAMatchIsAnnounced(t *testing.T) {
	r, w := sendBesideAnnouncement(t, wire.OpInp)
	r.pass(time.Second)
	r.expectNoCall()

	r.expectsOuts = false
	r.pass(time.Second / 10)
	take, call := expectCall[*command.Take](r)
	require.Equal(t, command.Probe, take.IfNone)
	call.answer(status(command.None))
	require.Zero(t, w.expectReply().Count)
}

func TestANamedOpenInpPollsItsHomeOnceAfterAnAnnouncement(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	r.expectsOuts = true
	r.connect(1).send(wire.Request{Op: wire.OpInp, Name: "id", Pattern: encode(tuple.String)})
	r.pass(time.Second)
	r.expectNoCall()

	r.expectsOuts = false
	r.pass(time.Second / 10)
	polls := 0
	for _, call := range r.calls {
		if call.command.Kind() == command.KindHome {
			polls++
		}
	}
	require.Equal(t, 1, polls, "a second answer could start an attempt beside an undecided one")
}

func TestAWaitLooksOnlyOnceNoJobIsAnnounced(t *testing.T) {
	r, _ := sendBesideAnnouncement(t, wire.OpWait)
	r.pass(time.Second)
	r.expectNoCall()
	r.expectsOuts = false
	r.pass(time.Second / 10)
	require.NotEmpty(t, r.calls)
}

func TestAReadProbeHoldsBackOnlyItsNone(t *testing.T) {
	r, w := sendBesideAnnouncement(t, wire.OpRdp)
	read, call := expectCall[*command.Read](r)
	require.Equal(t, command.Probe, read.IfNone, "a read that waits may get a newer match than the oldest")
	call.answer(status(command.None))
	r.pass(time.Second)
	w.expectNoReply()

	r.expectsOuts = false
	r.pass(time.Second / 10)
	_, call = expectCall[*command.Read](r)
	call.answer(found(encode("result"), 1))
	require.EqualValues(t, 1, w.expectReply().Count)
}
