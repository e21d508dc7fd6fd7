package server

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/node"
)

// idleEnv never starts work, so that its node may be closed at any time.
type idleEnv struct{ *loop }

func (idleEnv) Go(_, _ func()) {}

func TestOnlyAPanicAfterTheNodeHasFailedEndsTheLoopInOrder(t *testing.T) {
	config := &Config{Disk: vfs.NewMem(), Wall: time.Now, Node: node.Config{
		Dir: "/node", Addr: "127.0.0.1:7400", MemoryBytes: 16 << 20, Log: slog.New(slog.DiscardHandler),
	}}
	l := newLoop(config, vfs.NewMem())
	var err error
	l.node, err = node.Open(idleEnv{l}, config.Node)
	require.NoError(t, err)

	l.Post(func() { panic("a bug") })
	require.PanicsWithValue(t, "a bug", func() { l.timedTurn() })

	l.Post(func() {
		require.NoError(t, l.node.Close()) // From here on the node has an error.
		panic("the consequence of a false answer")
	})
	require.True(t, l.timedTurn())
	require.True(t, l.ended())
}
