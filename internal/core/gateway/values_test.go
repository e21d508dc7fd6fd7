package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestValuesAreRefusedUntilTheClusterIsUpgraded(t *testing.T) {
	r := newRig(t, wire.Version3)
	w := r.connect(1)
	for op := wire.OpBeginPut; op.IsOfValues(); op++ {
		w.send(wire.Request{Op: op, Value: &wire.Value{Hash: make([]byte, 32)}})
		require.Contains(t, w.expectReply().Message, "version 4")
		require.Empty(t, r.calls)
	}
}
