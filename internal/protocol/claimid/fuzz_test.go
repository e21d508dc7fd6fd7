package claimid

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

func FuzzParse(f *testing.F) {
	f.Add(Handle{Space: 1, Claim: wire.ClaimID{Shard: 2, Secret: 3}}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if handle, err := Parse(text); err == nil {
			again, err := Parse(handle.String())
			require.NoError(t, err)
			require.Equal(t, handle, again)
		}
	})
}
