package session

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestARequestOverTheFrameLimitIsNeverSent(t *testing.T) {
	stages := slices.Repeat([][]byte{make([]byte, 1_000_000)}, 7)
	failures := slices.Repeat([]wire.Group{{Error: string(make([]byte, limits.ErrorBytes))}}, 1024)
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for _, request := range []wire.Request{
			{Op: wire.OpWait, After: stages},
			{Op: wire.OpSettle, Groups: failures, Tuples: make([]byte, limits.RequestBytes)},
		} {
			requireCode(t, errcode.TooLarge, (<-begin(ctx, s, request)).err)
		}
		n.expectNothing()
		begin(t.Context(), s, wire.Request{Op: wire.OpWait, After: stages[:6]})
		n.expect(wire.OpWait)
	})
}
