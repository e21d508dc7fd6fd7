package cli_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestNoSilentWrongAnswers(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"two readings": twoReadingsNeedAFlag, "overflow": sumOverflows, "repeated finish": repeatedFinishGetsItsAnswer,
	})
}

func (s *shell) claimID(pattern string) string {
	return strings.Fields(s.ok("claim", pattern, "--lease", "1h"))[0]
}

func repeatedFinishGetsItsAnswer(s *shell) {
	s.ok("out", `("job", 1, "a")`, `("job", 2, "b")`, `("job", 3, "c")`)
	var finishes [][]string
	for i, result := range []string{`("total", 1, 0)`, `("total", 0.5, 0)`, `("total", 2, 0)`} {
		finishes = append(finishes, []string{"finish", "--add", "total:1", "--id", strconv.Itoa(i), s.claimID(jobs), result})
		s.ok(finishes[i]...)
	}
	for _, finish := range finishes {
		s.ok(finish...)
	}
	s.prints(`("total", 3.5, 0)`, "scan", `("total", ?, ?)`)
	other := s.start(append(finishes[2][:6], `("total", 3, 0)`)...)
	other.exits(2)
	require.Contains(s, other.stderr.String(), "other arguments")
}

func twoReadingsNeedAFlag(s *shell) {
	// The first two jobs have no score, and print what a script does that echoes their blank field.
	s.ok("out", `("job", 1, "")`, `("job", 2, "")`, `("job", 3, "")`)
	s.start("work", jobs, "--until-done", "--tries", "1", "--",
		s.script(`[ $2 = 3 ] && score=-7.5; printf 'scored\t%s\t%s\t0.5\n' "$2" "$score"`)).exits(5)
	s.prints(`("scored", 3, -7.5, 0.5)`, "scan", `("scored", ?, ?, ?)`)

	const shape = `("scored", ?int, ?string, ?float)`
	require.Contains(s, s.ok("parked", "list", jobs), "--results '"+shape+"'")
	s.ok("parked", "requeue", jobs)
	s.ok("work", jobs, "--until-done", "--tries", "1", "--results", shape, "--", s.script(`printf 'scored\t%s\t%s\t0.5\n' "$2" "$3"`))
	s.counts(`("scored", ?int, "", 0.5)`, 2, 0, 0)
}

func sumOverflows(s *shell) {
	s.ok("out", `("job", 1, "a")`, `("job", 2, "b")`, `("job", 3, "c")`)
	work := s.start("work", jobs, "--until-done", "--add", "total:1", "--", s.script(`echo '("total", 4611686018427387904)'`))
	work.exits(4)
	require.Contains(s, work.stderr.String(), "64-bit")
	s.counts(`("total", ?int)`, 0, 0, 3)

	s.ok("out", `("job", 4, "d")`)
	s.ok("work", jobs, "--until-done", "--add", "total:1", "--", s.script(`echo '("total", 0.5)'`))
	s.counts(`("total", ?)`, 1, 0, 0)
	s.counts(`("total", 13835058055282163712.5)`, 1, 0, 0)
}

func TestHeldByHostDoesNotPassOverWorkersThatNoNodeKnows(t *testing.T) {
	t.Parallel()
	s := newShell(t, clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 2}))
	s.ok("out", `("job", 1, "a")`)
	work := s.start("work", jobs, "--lease", "1h", "--", s.script("sleep 600"))
	s.untilPrints(`"tries":1`, "held", jobs, "--json")
	work.kill()
	s.cluster.Kill(0)
	require.NoError(t, s.cluster.Restart(t.Context(), 0))
	s.untilPrints(`"host":""`, "held", jobs, "--json")
	asked := s.start("held", jobs, "--host", "some-host", "--take-back")
	require.Equal(s, "0", asked.exits(4))
	require.Contains(s, asked.stderr.String(), "left out 1 job")
	s.prints("1", "held", jobs, "--host", "", "--take-back")
}
