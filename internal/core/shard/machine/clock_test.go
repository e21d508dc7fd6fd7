package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestACheckpointKeepsTheHighestStampFromVersion3On(t *testing.T) {
	for version, want := range map[uint32]uint64{wire.Version2: 0, wire.Version3: 1 << 50} {
		r := newSavingRig(t, version)
		r.Apply(BeginEntry(nil, 1<<50))
		r.Apply(BeginEntry(nil, 1<<40))
		r.checkpoint()
		r.restart()
		require.Equal(t, want, r.Clock())
	}
}
