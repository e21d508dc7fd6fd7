package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestATakeOutOfPatienceWaitsForItsShardsFirstWord(t *testing.T) {
	for _, word := range []command.Status{command.Done, command.Dry} {
		r := newRig(t, wire.LatestVersion)
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpIn, Pattern: anyJob, Offers: true, PatienceMillis: 1})
		_, call := expectCall[*command.Queue](r)
		r.pass(200 * time.Millisecond)
		w.expectNoReply()
		call.answer(status(word))
		reply := w.expectReply()
		require.Equal(t, word == command.Done, reply.Offer != nil)
		require.Equal(t, word == command.Dry, reply.Code == "timeout")
	}
}

func TestATakeOnADryShardWaitsUntilItIsOutOfPatience(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpIn, Pattern: anyJob, Offers: true, PatienceMillis: 500})
	_, call := expectCall[*command.Queue](r)
	call.answer(status(command.Dry))
	r.pass(400 * time.Millisecond)
	w.expectNoReply()
	r.pass(200 * time.Millisecond)
	require.Equal(t, "timeout", w.expectReply().Code)
}

func TestANamedTakeOutOfPatienceIsCancelledOnlyOnceItsShardHasSearched(t *testing.T) {
	for _, word := range []command.Status{command.Done, command.Dry} {
		r := newRig(t, wire.LatestVersion)
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpIn, Name: "poll", Pattern: anyJob, Offers: true, PatienceMillis: 1})
		expectCall[*command.Take](r)
		r.pass(200 * time.Millisecond)
		_, call := expectCall[*command.Reserve](r)
		r.expectNoCall()
		call.answer(status(word))
		if word == command.Done {
			expectCall[*command.Decline](r)
		}
		_, closing := expectCall[*command.Close](r)
		require.Equal(t, word == command.Dry, call.withdrawn)
		closing.answer(status(command.Cancelled))
		require.Equal(t, "timeout", w.expectReply().Code)
	}
}
