package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARetryAfterInALongLogCounts(t *testing.T) {
	runAll(t, map[string]func(*shell){"between two long texts": func(s *shell) {
		s.add("a")
		worker := s.start("work", jobs, "--limit", "1", "--", s.script(`seq 3000 >&2; echo 'Retry-After: soon' >&2; seq 3000 >&2; exit 75`))
		worker.exits(0)
		require.Contains(s, worker.stderr.String(), `its retry-after "soon" is no number`)
	}})
}
