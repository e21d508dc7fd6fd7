package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharing(t *testing.T) {
	runAll(t, map[string]func(*shell){"a load meets its quota": loadMeetsQuota, "pause": pauseAndGoOn})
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

func pauseAndGoOn(s *shell) {
	s.loadJobs(2)
	s.prints("paused: "+jobs, "pause", jobs)
	worker := s.start("work", jobs, "--until-done", "--signal-grace", "0", "--", "true")
	s.fails(3, "paused", "claim", jobs, "--timeout", "1s")
	require.Regexp(s, `PAUSED\n`+s.space+` +\("job"`, s.ok("status"))
	s.counts(jobs, 2, 0, 0)
	s.prints("nothing is paused", "unpause", jobs)
	require.Contains(s, worker.exits(0), "2 jobs finished")
}
