package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharing(t *testing.T) {
	runAll(t, map[string]func(*shell){"a load meets its quota": loadMeetsQuota, "pause": pauseAndGoOn, "two spaces": twoSpaces})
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
	long := `("` + strings.Repeat("é", 80) + `", ?int)`
	s.ok("pause", long)
	require.Contains(s, s.ok("status"), `("`+strings.Repeat("é", 67)+"…\n")
	s.prints("unpaused: "+long+"\nstill paused: "+jobs, "unpause", long)
	s.prints("unpaused: "+jobs, "unpause", jobs)
	require.Contains(s, worker.exits(0), "2 jobs finished")
}

func twoSpaces(s *shell) {
	other, file := s.space+"-other", s.write("jobs.csv", rows(0, 20))
	s.ok("space", "create", other)
	s.ok("load", file, "--as", "job")
	s.ok("load", file, "--as", "job", "--space", other)
	s.fails(2, "a name of its own", "work", jobs, "--space", other+","+other, "--", "true")
	work := []string{"work", jobs, "--space", s.space + "," + other, "-j", "3", "--signal-grace", "0", "--until-done"}
	program := s.script(`echo "('result', $2, '$SHARDLINE_SPACE')"`)
	require.Contains(s, s.start(append(work, "--limit", "7", "--", program)...).exits(3), "7 jobs finished")
	require.Contains(s, s.ok(append(work, "--", program)...), "33 jobs finished")
	for _, space := range []string{s.space, other} {
		s.prints("20", "count", `("result", ?int, "`+space+`")`, "--space", space)
	}
}
