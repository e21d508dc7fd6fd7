package gateway

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/undoid"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAnUndoGoesToTheShardOfTheLastAttemptWithNoAcknowledgementBeforeIt(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, request := r.connect(1), wire.Request{Op: wire.OpIn, Pattern: encode(tuple.Bytes), Stamp: 5, Attempt: &wire.Attempt{Number: 2, Shard: 9}}
	w.send(request)
	take, call := expectCall[*command.Take](r)
	call.answer(found(encode(bytes.Repeat([]byte{1}, kernel.LargeHaulBytes)), 0))
	w.expectReply()

	request.Op, request.Kept = wire.OpUndo, 3
	w.send(request)
	undo, call := expectCall[*command.Undo](r)
	require.Equal(t, &command.Undo{Request: command.Request{Space: 1, Client: 1, Seq: take.Seq + 1, Stamp: 5}, Kept: 3}, undo)
	require.EqualValues(t, 9, call.shard)
	call.answer(status(command.Done))
	require.Empty(t, w.expectReply().Code)

	request.Attempt = nil
	w.send(request)
	require.Empty(t, w.expectReply().Code)
	r.expectNoCall()
}

func TestAnUndoGoesOnWithoutItsClient(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	for connections := range 2 {
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpUndo, Pattern: encode("job", 1)})
		expectCall[*command.Undo](r)
		w.client.Close()
		if connections == 0 {
			_, call := expectCall[*command.Undo](r)
			require.False(t, call.withdrawn)
		}
		r.expectNoCall()
	}
}

func TestATakeNamedAfterAnUndoMakesThatFirst(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	pattern := encode("job", tuple.Int)
	name := undoid.Of(7, &wire.Request{Space: 1, Pattern: pattern, Slot: 2, Seq: 4, Stamp: 5, Kept: 6})
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpIn, Pattern: pattern, Name: name})
	undo, call := expectCall[*command.Undo](r)
	require.Equal(t, &command.Undo{Request: command.Request{Space: 1, Client: 7, Slot: 2, Seq: 4, Stamp: 5}, Kept: 6}, undo)
	r.expectNoCall()
	call.answer(status(command.Done))
	take, call := expectCall[*command.Take](r)
	require.Equal(t, name, take.Name)
	call.answer(found(encode("job", 1), 0))
	require.Equal(t, encode("job", 1), w.expectReply().Tuples)

	for _, wrong := range []wire.Request{{Pattern: encode("other", tuple.Int), Name: name}, {Pattern: pattern, Name: name[:len(name)-1]}} {
		wrong.Op = wire.OpIn
		w.send(wrong)
		require.EqualValues(t, errcode.IDMismatch, w.expectReply().Code)
	}
}
