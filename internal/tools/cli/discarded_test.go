package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACapSaysWhatItHasDiscardedAndEndsWithItsSpace(t *testing.T) {
	t.Parallel()
	const results = `("result", ?float)`
	s := newShell(t, startCluster(t))
	write := func() { s.ok("out", `("result", 1.5)`, `("result", 2.5)`, `("result", 3.5)`) }
	remarks := func(args ...string) string {
		export := s.start(append([]string{"export"}, args...)...)
		export.exits(0)
		return export.stderr.String()
	}
	s.ok("bag", "set", results, "--keep", "1", "--lowest")
	write()
	require.Regexp(t, `DISCARDED\n`+s.space+` +\("result", \?float\) +the 1 lowest by field 1 +2\b`, s.ok("status", "--space", s.space))
	require.Contains(t, s.ok("status", "--space", s.space, "--json"), `"discarded":2`)
	for _, flags := range [][]string{{results}, {results, "--strict-types"}, {`("result", ?int)`}, {`(?string, ?float<2)`, "--top", "1"}} {
		require.Contains(t, remarks(flags...), "a cap has discarded 2 tuples of "+results)
	}
	require.NotContains(t, remarks(jobs), "discarded")

	s.ok("space", "empty", s.space, "--yes")
	write()
	s.counts(results, 3, 0, 0)
	require.NotContains(t, s.ok("status", "--space", s.space), "DISCARDED")
}
