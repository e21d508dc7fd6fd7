package cli

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestWorkSetsALeaseOnlyIfItsFlagIsGiven(t *testing.T) {
	for flag, want := range map[string]wire.Lease{"--jobs=1": {}, "--lease=10s": {Millis: 10_000}, "--time-limit=1s": {MaxAgeMillis: 61_000, Backstop: true}} {
		cmd := &cobra.Command{}
		f := addWorkFlags(cmd)
		require.NoError(t, cmd.ParseFlags([]string{flag, `("job", ?int)`, "--", "true"}))
		require.NoError(t, f.parse(cmd, cmd.Flags().Args()))
		want.Tries = f.Loop.Lease.Tries
		require.Equal(t, want, f.Loop.Lease, flag)
	}
}
