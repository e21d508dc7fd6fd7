package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// No gateway's call brings the version here, since a lease runs out by itself.
func TestAnOldLogIsRaisedAheadOfACommandThatItsLeaderMakes(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(1, 1)
	before := len(r.loggedKinds())
	r.restartFromVersion(wire.Version2)
	r.pass(limits.SpareTime+10*limits.DefaultLease, 250*time.Millisecond)
	require.Len(t, r.keysOf("job"), 1)
	require.Equal(t, command.KindVersion, r.loggedKinds()[before], "a command was logged ahead of its version")
}
