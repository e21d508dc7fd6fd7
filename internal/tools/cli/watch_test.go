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
