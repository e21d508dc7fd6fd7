package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharing(t *testing.T) {
	runAll(t, map[string]func(*shell){"a load meets its quota": loadMeetsQuota})
}

func loadMeetsQuota(s *shell) {
	s.prints(s.space+"\t\t0 B of 1.0 MiB (share 2)", "space", "set", s.space, "--max-bytes", "1MiB", "--share", "2")
	s.fails(2, "from 1 to 1000", "space", "set", s.space, "--share", "0")
	s.fails(2, "there is no space", "space", "set", "absent", "--share", "1")
	s.loadJobs(105)
	s.ok("space", "set", s.space, "--max-bytes", "800")
	require.Contains(s, s.ok("space", "list"), s.space+"\t\t1.0 KiB of 800 B")
	s.fails(2, "has a quota of 800 B", "out", `("job", 0, "N")`)
	more := s.write("more.csv", rows(105, 120))
	s.fails(2, "has a quota of 800 B", "load", more, "--as", "job")

	s.ok("export", jobs, "--drain", "-o", "drained.csv")
	require.Contains(s, s.ok("space", "list"), s.space+"\t\t0 B of 800 B")
	s.ok("load", more, "--as", "job")
	s.counts(jobs, 15, 0, 0)
}
