package upgrade

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// requireEachNodeListsClaims has gateways and leaders of both releases read each other's answers.
func (f *fleet) requireEachNodeListsClaims() {
	for _, addr := range f.Addrs() {
		ctx, cancel := context.WithTimeout(f.t.Context(), maxWait)
		pattern, err := tuple.Append(nil, shardline.Any, shardline.Any)
		require.NoError(f.t, err)
		_, err = dial(f.t, addr).Call(ctx, &wire.Request{Op: wire.OpHeld, Space: 1, Pattern: pattern})
		cancel()
		require.NoError(f.t, err, addr)
	}
}
