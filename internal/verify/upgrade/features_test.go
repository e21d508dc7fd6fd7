package upgrade

import (
	"context"
	"os"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// requireNewFeaturesRefused asks the first node for each feature that needs version 4. Whichever release
// that node runs, the refusal must be the one that names the remedy.
func (f *fleet) requireNewFeaturesRefused(present string) {
	const bag = `("new", ?int)`
	f.mustRun(present, "out", `("new", 1)`)
	for _, args := range [][]string{
		{"value", "put", "testdata/features.py"},
		{"value", "list"},
		{"out", `("member", 1)`, "--then", `("last", 1)`},
		{"watch", bag},
		{"pause", bag},
		{"unpause", bag},
		{"space", "set", "default", "--max-bytes", "1GiB"},
		{"space", "set", "default", "--share", "2"},
		{"bag", "set", bag, "--wide"},
		{"bag", "set", bag, "--keep", "3", "--field", "1"},
	} {
		f.requireRefusal(wire.ErrNeedsUpgrade.Message, present, args...)
	}
	if python := os.Getenv("SHARDLINE_PYTHON"); python != "" {
		f.mustRun("env", "SHARDLINE_BIN="+present, python, "testdata/features.py", wire.ErrNeedsUpgrade.Message)
	}
	require.Equal(f.t, "1", strings.TrimSpace(f.mustRun(present, "cancel", bag)), "a refused worker hands its job back")
}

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
