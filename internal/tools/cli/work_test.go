package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
)

func TestWork(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"arguments": arguments, "several at once": severalAtOnce, "failures": failures, "time limit": timeLimit,
		"hand back": handBack, "bad program": badProgram, "example": example, "wrong pattern": wrongPattern,
		"reads and ahead": readsAndAhead, "no survivors": noSurvivors,
	})
}

func (s *shell) script(body string) string {
	// A child that is forked while the file is open here would make it "busy" to run.
	s.command("sh", "-c", "cat > job.sh && chmod +x job.sh").start().feed("#!/bin/sh\n" + body + "\n").exits(0)
	return "./job.sh"
}

func arguments(s *shell) {
	s.ok("out", `("job", "$(touch hacked); 'a b' *", -1, 2.0, 0xff, true, "")`, `("param", 5)`)
	program := s.script(`printf '%s|' "$@" "$SHARDLINE_SLOT" > args; shardline rd '("param", ?int)'; echo; echo '["result", 1]'`)
	s.ok("work", `("job", ?, ?, ?, ?, ?, ?)`, "--until-done", "--", program, "--flag")
	require.Equal(s, `--flag|job|$(touch hacked); 'a b' *|-1|2.0|0xff|true||0|`, s.read("args"))
	s.sameLines("(\"param\", 5)\n(\"param\", 5)\n(\"result\", 1)", s.ok("scan", `(?, ?int)`))
}

func severalAtOnce(s *shell) {
	s.start("load", "--as", "job").feed(rows(0, 3)).exits(0)
	program := s.script(`shardline rd '("go", 1)' >&2; echo "('sum', $2)"`)
	worker := s.start("work", jobs, "-j", "3", "--until-done", "--add", "sum:1", "--", program)
	s.untilPrints(`"claimed":3`, "count", jobs, "--json")
	s.ok("out", `("go", 1)`)
	require.Contains(s, worker.exits(0), "3 jobs finished")
	s.prints(`("sum", 3)`, "scan", `("sum", ?int)`)
	s.fails(3, "no job came", "work", jobs, "--timeout", "1s", "--", program)
}

func failures(s *shell) {
	s.ok("out", `("job", 1, "exit")`, `("job", 2, "chatter")`, `("job", 3, "flood")`, `("job", 4, "nul\u0000")`, `("job", 5, "retry")`)
	program := s.script(`echo "('result', $2)"
case $3 in
exit) seq 5000 >&2; exit 7;;
chatter) echo docking;;
flood) yes;;
retry) [ "$SHARDLINE_FAILURES" = 1 ];;
esac`)
	// A job that fails again while the others are still untried or held is passed over, and that depends on timing.
	require.Regexp(s, `^{"finished":1,"failed":8,"parked":4,"released":\d+,"lost":0}$`,
		s.ok("work", jobs, "--until-done", "--allow-parked", "--tries", "2", "--json", "--", program))
	waiter := s.start("wait", jobs, "--json")
	require.JSONEq(s, `{"parked":4}`, waiter.exits(5))
	require.Contains(s, waiter.stderr.String(), "parked jobs: 4 of")
	s.prints(`("result", 5)`, "scan", `("result", ?int)`)
	for id, cause := range map[int]string{1: `(?s)exit status 7.*4999\s+5000$`, 2: "line 2 of its output", 3: "printed more than", 4: "holds a NUL"} {
		require.Regexp(s, cause, s.ok("parked", "list", fmt.Sprintf(`("job", %d, ?string)`, id)))
	}
}

// stubborn ignores SIGTERM, and has a child that holds the named pipe "alive" open.
const stubborn = `trap '' TERM; (echo > started; exec sleep 600) > alive & wait`

// watchStubborn returns a process that ends once the stubborn program's child has.
func (s *shell) watchStubborn() *process {
	require.NoError(s, syscall.Mkfifo(filepath.Join(s.dir, "alive"), 0o600))
	s.ok("out", `("job", 1, "a")`)
	return s.command("cat", "alive").start()
}

func timeLimit(s *shell) {
	child := s.watchStubborn()
	s.ok("work", jobs, "--until-done", "--allow-parked", "--tries", "1", "--time-limit", "2s", "--", s.script(stubborn))
	require.Contains(s, s.ok("parked", "list", jobs), "time limit of 2s")
	child.exits(0)
}

func handBack(s *shell) {
	child := s.watchStubborn()
	worker := s.start("work", jobs, "--lease", "1h", "--", s.script(stubborn))
	s.until(func() bool { return s.size("started") > 0 })
	require.Contains(s, worker.signal(syscall.SIGTERM).exits(0), "1 handed back")
	child.exits(0)
	require.Contains(s, s.ok("claim", jobs, "--json"), `"failures":0`)
}

func readsAndAhead(s *shell) {
	s.ok("out", `("param", "a@1", "C\\n", 7)`, `("box", 1.5)`)
	program := s.script(`printf 'result\t%s\t%s\t%s\t%s\n' "$2" "$6" "$7" "$9"`)
	for _, ahead := range [][]string{nil, {"--ahead"}, {"--ahead", "3"}, {"--ahead=0"}} {
		var want strings.Builder
		load := []string{"out"}
		for id := range 30 {
			load = append(load, fmt.Sprintf(`("job", %d, "a@1")`, id))
			fmt.Fprintf(&want, "(\"result\", %d, \"C\\\\n\", 7, 1.5)\n", id)
		}
		s.ok(load...)
		reads := []string{"--read", `("param", @2, ?string, ?int)`, "--read", `["box", {"any":"float"}]`}
		s.ok(slices.Concat([]string{"work", jobs, "--until-done", "--signal-grace", "20ms"}, ahead, reads, []string{"--", program})...)
		s.sameLines(want.String(), s.ok("in", `("result", ?int, ?string, ?int, ?float)`, "--max", "100"))
	}
	s.fails(2, "field 3 of a job that has 3", "work", jobs, "--read", `("param", @3)`, "--", program)
	s.fails(2, "--read", "work", jobs, "--read", `("param", @)`, "--", program)
}

// noSurvivors runs a child in a process group of its own, as timeout(1) does, and kills the worker.
func noSurvivors(s *shell) {
	child := s.watchStubborn()
	worker := s.start("work", jobs, "--", s.script(`bash -c 'set -m; (echo > started; exec sleep 600) > alive & wait'`))
	s.until(func() bool { return s.size("started") > 0 })
	worker.kill()
	child.exits(0)
}

func badProgram(s *shell) {
	s.ok("out", `("job", 1, "a")`)
	s.fails(2, "no such file", "work", jobs, "--", "./absent.sh")
	s.fails(2, "the usage is", "work", jobs)
	s.command("sh", "-c", "echo true > bare.sh; chmod +x bare.sh").start().exits(0)
	p := s.start("work", jobs, "--", "./bare.sh")
	p.exits(2)
	require.Contains(s, p.stderr.String(), "#!/bin/sh")
	require.Contains(s, s.ok("claim", jobs, "--json"), `"failures":0`)
}

func wrongPattern(s *shell) {
	s.ok("out", `("job", "1", "a")`, `("late", 1)`)
	// Once the pattern has had a job, a worker that comes late has only missed the campaign.
	s.ok("work", `("late", ?int)`, "--until-done", "--", "true")
	s.ok("work", `("late", ?int)`, "--until-done", "--", "true")
	// Each of these waits half a minute for a first job. The last would name the late job if that still waited.
	waiting := map[string]*process{}
	for pattern, advice := range map[string]string{
		jobs:                        `the tuples there are ("job", ?string, ?string)`,
		`("jobs", ?float, ?string)`: "Its largest bag is",
		`(?, ?float)`:               "No job has matched",
	} {
		waiting[advice] = s.start("work", pattern, "--until-done", "--", "true")
	}
	for advice, worker := range waiting {
		require.Empty(s, worker.exits(1))
		require.Contains(s, worker.stderr.String(), advice)
	}
}

func examplePath(t testing.TB, name string) string {
	path, err := filepath.Abs(filepath.Join("..", "..", "..", "examples", "shell", name))
	require.NoError(t, err)
	return path
}

func example(s *shell) {
	host, err := os.Hostname()
	require.NoError(s, err)
	require.Equal(s, `20 jobs finished, 5 failed (1 parked), 0 handed back, 0 lost to other workers
The best:
("best", 23, 12)
The top three:
kind,molecule,score
result,12,23
result,11,19
result,13,19
Parked:
("job", 20, "CC(=O", "truncated") failed 5 times:
    exit status 1
    on host `+host+`
    unbalanced brackets in CC(=O`, s.command(examplePath(s, "campaign.sh")).start().exits(0))
}

// busiestNode returns the node that leads the shard with the most load.
func (s *shell) busiestNode() int {
	var status admin.Status
	require.NoError(s, json.Unmarshal([]byte(s.ok("status", "--json")), &status))
	busiest := slices.MaxFunc(status.Shards, func(a, b admin.ShardStatus) int { return int(a.Load - b.Load) })
	return max(0, slices.Index(s.cluster.Addrs(), busiest.Leader))
}

func TestCampaignSurvivesTheLossOfANodeAndAWorker(t *testing.T) {
	t.Parallel()
	const molecules, results = 300, `("result", ?int, ?int)`
	s := newShell(t, startCluster(t))
	var file, want strings.Builder
	for i := range molecules {
		fmt.Fprintf(&file, "%sO mol%d\n", strings.Repeat("C", i), i)
		fmt.Fprintf(&want, "result,%d,%d\n", i, i+1)
	}
	pattern := s.ok("load", s.write("library.smi", file.String()), "--as", "job", "--number")
	work := func(args ...string) *process {
		return s.start(append([]string{"work", pattern, "-j", "2", "--lease", "1s", "--until-done", "--keep-max", "best:1"}, args...)...)
	}
	doomed := work("--", s.script("exec sleep 600"))
	s.untilPrints(`"claimed":2`, "count", pattern, "--json")
	survivors := []*process{work("--", examplePath(t, "score.sh")), work("--", examplePath(t, "score.sh"))}
	s.until(func() bool { done, _ := strconv.Atoi(s.ok("count", results)); return done >= 20 })
	s.cluster.Kill(s.busiestNode())
	doomed.kill()

	s.ok("wait", pattern)
	for _, worker := range survivors {
		worker.exits(0)
	}
	s.sameLines(want.String(), s.ok("export", results))
	s.prints(`("best", 300, 299)`, "scan", `("best", ?int, ?int)`)
	s.counts(pattern, 0, 0, 0)
}
