package upgrade

import (
	"os"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// requireNewFeaturesRefused asks the first node for each feature that needs the latest version. Whichever release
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
