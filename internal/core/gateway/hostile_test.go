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

func TestCursorThatIsCutShortIsRefused(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, pattern := r.connect(1), encode(tuple.Where(tuple.Int).Ge(0), tuple.Int)
	whole := kernel.ClientCursor(0, command.Cursor{Signature: tuple.AppendSignature(nil, tuple.Fields(encode(7, 1), nil))}.Encode())
	for size := 5; size < len(whole); size++ {
		w.send(wire.Request{Op: wire.OpScan, Pattern: pattern, Cursor: whole[:size]})
		require.EqualValues(t, errcode.Invalid, w.expectReply().Code)
	}
	w.send(wire.Request{Op: wire.OpScan, Pattern: pattern, Cursor: whole})
	expectCall[*command.Scan](r)
}

func TestOutcomeOfAnotherRequestIsAMismatch(t *testing.T) {
	claim := wire.Request{Op: wire.OpClaim, Pattern: encode("job", tuple.Int, tuple.Int), Reads: [][]byte{wire.AppendJobField([]byte{0x92, 7}, 2)}}
	for name, c := range map[string]struct {
		request  wire.Request
		recorded command.Outcome
	}{
		"a claim after a shorter take":  {claim, command.Outcome{Status: command.Done, Count: 1, Tuples: encode("short")}},
		"a claim after an equal take":   {claim, command.Outcome{Status: command.Done, Count: 1, Tuples: encode("job", 1, 2)}},
		"a claim after a shorter claim": {claim, granted(5, encode("short"))},
		"a claim after a move":          {claim, command.Outcome{Status: command.Done, Count: 9}},
		"a claim after an out":          {claim, command.Outcome{Status: command.Done}},
		"a take after a claim":          {wire.Request{Op: wire.OpIn, Pattern: claim.Pattern}, granted(5, encode("job", 1, 2))},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, wire.LatestVersion)
			w := r.connect(1)
			w.send(c.request)
			_, call := expectCall[*command.Take](r)
			call.answer(command.Answer{Outcome: c.recorded})
			reply := w.expectReply()
			require.EqualValues(t, errcode.IDMismatch, reply.Code)
			require.Empty(t, reply.Tuples)
		})
	}
}
