package cli_test

import (
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

func watchGoesOnFromItsCursor(s *shell) {
	const hits = `("hit", ?int)`
	file := filepath.Join(s.TempDir(), "cursor")
	s.ok("out", `("hit", 1)`, `("hit", 2)`, `("hit", 3)`)
	s.prints(`("hit", 1)`, "watch", hits, "--max", "1", "--cursor-file", file)
	first, err := os.ReadFile(file)
	require.NoError(s, err)
	s.prints("[\"hit\",2]\n[\"hit\",3]", "watch", hits, "--max", "2", "--cursor-file", file, "--json")
	s.fails(3, "", "watch", hits, "--cursor-file", file, "--timeout", "200ms")
	s.prints(`("hit", 2)`, "watch", hits, "--max", "1", "--since", string(first))
	s.prints("3", "count", hits)

	s.fails(2, "does not come from a watch of this pattern", "watch", `("hit", ?float)`, "--cursor-file", file)
	s.fails(2, "does not come from a watch", "watch", hits, "--since", "?")
	s.fails(2, "no such file", "watch", hits, "--cursor-file", filepath.Join(file+"s", "cursor"))
}

func watchTakesBothKindsOfNumber(s *shell) {
	const sums = `("tally", ?string, ?int>=1)`
	file := filepath.Join(s.TempDir(), "cursor")
	s.ok("bag", "set", `("tally", ?string, ?float)`, "--wide")
	s.ok("out", `("tally", "a", 1)`, `("tally", "b", 0.5)`, `("tally", "c", 1.5)`, `("tally", "d", "text")`)
	s.prints(`("tally", "a", 1)`, "watch", sums, "--max", "1", "--cursor-file", file, "--strict-types")
	s.fails(3, "", "watch", sums, "--max", "1", "--cursor-file", file, "--strict-types", "--timeout", "200ms")
	s.prints(`("tally", "c", 1.5)`, "watch", sums, "--max", "1", "--cursor-file", file, "--timeout", "20s")
	s.ok("move", `("tally", ?string, ?)`, "--priority", "3")
	s.ok("out", `("tally", "e", 2.5)`)
	s.prints(`("tally", "e", 2.5)`, "watch", sums, "--max", "1", "--cursor-file", file)
	s.fails(3, "", "watch", sums, "--max", "1", "--cursor-file", file, "--timeout", "200ms")
}
