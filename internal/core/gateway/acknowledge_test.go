package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestANamedInCanBeAcknowledgedToo(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, request := r.connect(1), wire.Request{Op: wire.OpIn, Name: "n", Pattern: encode("job", 1)}
	w.send(request)
	take, call := expectCall[*command.Take](r)
	digest := take.Digest
	call.answer(found(encode("job", 1), 0))
	w.expectReply()

	mismatch := command.Answer{Outcome: command.Refuse(errcode.New(errcode.IDMismatch, "other arguments"))}
	for code, last := range map[string]command.Answer{"": status(command.Done), "id_mismatch": mismatch} {
		request.Op = wire.OpAcknowledge
		w.send(request)
		_, call = expectCall[*command.Acknowledge](r)
		call.answer(mismatch)
		second, call := expectCall[*command.Acknowledge](r)
		require.Equal(t, digest, second.Digest)
		if call.answer(last); code != "" {
			third, call := expectCall[*command.Acknowledge](r)
			require.Equal(t, command.AnyCopy, third.Digest)
			call.answer(last)
		}
		require.Equal(t, code, w.expectReply().Code)
	}
}

func TestAReceiptFreesTheRecordOfALargeTake(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, large := r.connect(1), found(encode("job", make([]byte, kernel.LargeHaulBytes)), 0)
	var last *command.Take
	for range 2 { // the second replaces the first
		w.send(wire.Request{Op: wire.OpInp, Pattern: encode("job", tuple.Bytes)})
		take, call := expectCall[*command.Take](r)
		call.answer(large)
		w.expectReply()
		last = take
	}
	w.send(wire.Request{Op: wire.OpAcknowledge})
	require.Empty(t, w.expectReply().Code)
	acknowledge, _ := expectCall[*command.Acknowledge](r)
	require.Equal(t, last.Request, acknowledge.Request)
}

func TestAReceiptFreesTheRecordOfALargeUpdate(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, state := r.connect(1), encode("state", make([]byte, kernel.LargeHaulBytes))
	var last *command.Update
	for range 2 { // the second replaces the first
		w.send(wire.Request{Op: wire.OpUpdate, Updates: []wire.Update{{Kind: wire.Set, Pattern: encode("state", tuple.Bytes), Operand: state}}})
		update, call := expectCall[*command.Update](r)
		call.answer(found(state, 0))
		w.expectReply()
		last = update
	}
	w.send(wire.Request{Op: wire.OpAcknowledge})
	acknowledge, _ := expectCall[*command.Acknowledge](r)
	require.Equal(t, last.Request, acknowledge.Request)
}
