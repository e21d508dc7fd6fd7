package cli_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestOnlyWhatChangedNothingSaysSo(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"unprinted answers": unprintedAnswers, "unprinted claims": unprintedClaims, "stopped campaign": stoppedCampaign,
	})
}

// withBrokenOutput runs a command whose every write to standard output fails, and returns its messages.
func (s *shell) withBrokenOutput(code int, args ...string) string {
	s.Helper()
	readOnly, err := os.Open(os.DevNull)
	require.NoError(s, err)
	defer readOnly.Close()
	p := s.command(clustertest.Binary(s), args...)
	p.Stdout = readOnly
	p.start().exits(code)
	return p.stderr.String()
}

func unprintedAnswers(s *shell) {
	s.ok("out", `("count", 1)`, `("job", 1, "a")`, `("old", 1)`)
	for _, args := range [][]string{
		{"out", `("new", 1)`, "--json"}, {"update", `("count", ?int)`, "--add", "1"}, {"cancel", `("old", ?int)`},
		{"move", jobs, "--priority", "1"}, {"load", s.write("rows.csv", "1\n2\n"), "--as", "row"},
		{"export", `("row", ?int)`, "--drain", "-o", "out.csv"}, {"credentials", "create", "creds"},
	} {
		require.Contains(s, s.withBrokenOutput(4, args...), "the change was made")
	}
	s.withBrokenOutput(4, "work", jobs, "--until-done", "--", "true")
	s.withBrokenOutput(4, "space", "empty", s.space, "--json")
	s.withBrokenOutput(2, "count", jobs)
}

func unprintedClaims(s *shell) {
	s.ok("out", `("job", 1, "a")`, `("job", 2, "b")`)
	require.Contains(s, s.withBrokenOutput(2, "claim", jobs, "--max", "2"), "released")
	s.counts(jobs, 2, 0, 0)
	require.Contains(s, s.withBrokenOutput(4, "claim", jobs, "--id", "mine"), "--id")
	claim, _, _ := strings.Cut(s.ok("claim", jobs, "--id", "mine"), "\t")
	s.withBrokenOutput(4, "finish", claim, "--json")
	s.counts(jobs, 1, 0, 0)
}

func stoppedCampaign(s *shell) {
	s.ok("out", `("job", 1, "a")`, `("job", 2, "b")`)
	worker := s.start("work", jobs, "--until-done", "--", s.script(`[ $2 = 1 ] || { echo > started; sleep 600; }`))
	s.until(func() bool { return s.size("started") > 0 })
	s.untilPrints(`"claimed":1,`, "count", jobs, "--json")
	require.Contains(s, worker.signal(syscall.SIGTERM).exits(3), "1 job finished")
	require.NotContains(s, worker.stderr.String(), "nothing changed")
}
