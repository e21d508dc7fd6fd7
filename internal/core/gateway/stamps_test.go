package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAWriteWithAFarStampIsNotRun(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, far := r.connect(1), r.gateway.LatestStamp()+1
	w.send(wire.Request{Op: wire.OpOut, Tuples: encode("job", 1), Stamp: far})
	r.endTurn()
	for _, call := range r.leaderChecks {
		call.answer(status(command.Done))
	}
	require.EqualValues(t, errcode.OutcomeUnknown, w.expectReply().Code)
	r.expectNoCall()

	w.send(wire.Request{Op: wire.OpUndo, Pattern: encode("job", 1), Stamp: far})
	undo, _ := expectCall[*command.Undo](r)
	require.Less(t, undo.Stamp, far)
}

func TestAFarStampRunsOnceALeadersClockExplainsIt(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, far := r.connect(1), 2*r.gateway.LatestStamp()
	w.send(wire.Request{Op: wire.OpOut, Tuples: encode("job", 1), Stamp: far})
	r.expectNoCall()
	r.leaderChecks[0].answer(status(command.Done))
	r.expectNoCall()

	r.links.Clock.Observe(far)
	r.leaderChecks[1].answer(status(command.Done))
	r.leaderChecks[2].answer(status(command.Done))
	out, call := expectCall[*command.Out](r)
	require.Equal(t, far, out.Stamp)
	r.expectNoCall()
	call.answer(status(command.Done))
	require.Empty(t, w.expectReply().Code)
	require.Zero(t, r.waitingMemory().Used)
}

func TestAWaitingOpenTakeKeepsARecordOfItsNextAttempt(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpIn, Pattern: encode(tuple.Int), Stamp: r.links.Clock.Now(), Attempt: &wire.Attempt{Number: 2, Shard: 9}})
	take, call := expectCall[*command.Take](r)
	call.answer(status(command.Missed))
	next := take.Request
	next.Attempt++
	for range 2 {
		r.calls = nil
		r.pass(limits.CrowdedRecordAge * 3 / 4)
		last := r.calls[len(r.calls)-1]
		require.Equal(t, &command.Keep{Request: next}, last.command)
		require.EqualValues(t, 9, last.shard)
	}
}

func TestACrowdedClientsOutWithAFarStampIsRefused(t *testing.T) {
	r := smallRig(t)
	w := r.connect(1)
	w.sendMany(1, 4000, func(i int) wire.Request {
		return wire.Request{Op: wire.OpRd, Pattern: encode("job", i, make([]byte, 10_000))}
	})
	require.Positive(t, w.refusals())
	w.replies = nil
	w.send(wire.Request{Op: wire.OpOut, Tuples: encode("job", 1), Stamp: r.gateway.LatestStamp() + 1})
	require.EqualValues(t, errcode.OutcomeUnknown, w.replies[0].Code)
}
