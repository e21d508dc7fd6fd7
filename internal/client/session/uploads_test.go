package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestUploadsWaitForTheLinkButNotForAShard(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		const atOnce = uploadBytes / limits.PieceBytes
		piece := make([]byte, limits.PieceBytes)
		for range 3 * atOnce {
			go func() { _, _ = s.Upload(t.Context(), &wire.Request{Op: wire.OpPutPiece, Body: piece}) }()
		}
		require.Len(t, n.arrived(), atOnce, "no time has passed, so no ping has been answered")
		time.Sleep(100 * time.Millisecond)
		require.Len(t, n.arrived(), 2*atOnce)
	})
}
