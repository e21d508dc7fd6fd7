package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/gatewaytest"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// No request may crash the check. FuzzOut and FuzzSettle look into what passes it.
func FuzzRequest(f *testing.F) {
	job, anyJob := encode("job", 17, 0.5), encode("job", 17, tuple.Float)
	best := wire.Update{Kind: wire.KeepMax, Pattern: anyJob, Field: 2, Operand: job, Initial: job}
	reads := [][]byte{wire.AppendJobField([]byte{0x92, 7}, 1), anyJob}
	gatewaytest.FuzzRequests(f, &loneGateway().wiring, func(t *testing.T, p *kernel.Preparer, asked *wire.Request, placement tuple.Placement) {
		_, freshErr := p.Prepare(new(*asked), placement)
		// What a preparer remembers of earlier requests must change no verdict.
		_, err := p.Prepare(&wire.Request{Op: wire.OpFinish, Claim: &wire.ClaimID{}, Updates: []wire.Update{best}, Pattern: anyJob, Reads: reads}, placement)
		require.NoError(t, err)
		r, err := p.Prepare(asked, placement)
		require.Equal(t, freshErr, err)
		if err != nil {
			return
		}
		for _, template := range r.Reads {
			_, err := tuple.ParsePattern(wire.FillTemplate(nil, template, r.Pattern))
			require.NoError(t, err)
		}
	})
}

// A client's cursor reaches a shard if it can be read and its pattern admits it.
func FuzzCursor(f *testing.F) {
	pattern := encode(tuple.Any, tuple.Int)
	f.Add(pattern, command.Cursor{Signature: append([]byte{255}, make([]byte, 300)...)}.Encode())
	f.Add(pattern, gatewaytest.CursorAt("job", 1))
	f.Add(encode(tuple.Where(tuple.Int).Ge(0), tuple.Int), gatewaytest.CursorAt(7, 1))
	f.Fuzz(func(t *testing.T, pattern, cursor []byte) {
		at, ok := command.ReadCursor(cursor)
		if p, err := tuple.ParsePattern(pattern); ok && err == nil && p.Admits(at.Signature) {
			require.Equal(t, cursor, at.Encode())
			require.Len(t, at.Signature.Shape(), 1+len(p.Fields))
			require.NotEmpty(t, at.Signature.Pattern())
		}
	})
}
