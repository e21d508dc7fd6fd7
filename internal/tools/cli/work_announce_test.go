package cli_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnnouncedResults(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"a slot does not idle": slotGoesOnDuringGrace,
		"a lapse":              jobGoesBackAfterALapse("--until-done"),

		"rdp":     nextJobFinds("rdp", `"pattern": ["result", 7]`, `["result",7]`),
		"inp":     nextJobFinds("inp", anyResult+`, "max": 5`, `["result",7]`),
		"rd":      nextJobFinds("rd", `"pattern": ["sum", {"any": "int"}]`, `["sum",1]`),
		"count":   nextJobFinds("count", anyResult, `"waiting":2`),
		"scan":    nextJobFinds("scan", anyResult, `["result",7]`),
		"top":     nextJobFinds("top", anyResult+`, "max": 1, "field": 1`, `["result",7]`),
		"wait":    waitFindsAnnouncedJob,
		"of many": nextJobFinds("count", `"pattern": ["many", 2000]`, `"waiting":1`),

		"top of floats":          nextJobPrints(`shardline top '("result", ?float)'`, `("result", 7)`),
		"top of floats, no gate": nextJobPrints(noGate+`shardline top '("result", ?float)'`, `("result", 7)`),
		"a lapse within a limit": jobGoesBackAfterALapse("--limit=2"),

		"count of jobs":          nextJobFinds("count", anyJob, `"claimed":1`),
		"count of jobs, no gate": nextJobPrints(noGate+`shardline count --json '`+jobs+`'`, `"claimed":1`),
		"held, no gate":          nextJobPrints(noGate+`shardline held '`+jobs+`' | grep -c '("job"'`, "1"),
		"rdp, no gate":           nextJobPrints(noGate+`shardline rdp '("result", ?int)'`, `("result", 7)`),
		"open rdp, no gate":      nextJobPrints(noGate+`shardline rdp '(?, ?)'`, `("result", 7)`),
		"inp, no gate":           nextJobPrints(noGate+`shardline inp '("result", ?int)'`, `("result", 7)`),
		"open inp, no gate":      nextJobPrints(noGate+`shardline inp '(?, ?)'`, `("result", 7)`),
		"value, no gate":         afterJob(putsValue, noGate+`shardline value get $(cat ref)`, "hello"),
		"values, no gate":        afterJob(putsValue, noGate+`shardline value list | grep -cF $(cat ref)`, "1"),
		"parked, no gate":        afterJob("exit 1", noGate+`shardline parked list '`+jobs+`'`, "first", "--tries=1"),
		"priority, no gate":      afterJob(outdoesStored, noGate+`shardline rd '("result", ?int)'`, `("result", 7)`, "--priority=1"),
		"cap, no gate":           afterJob(`shardline bag set '("result", ?int)' --keep 1 >&2 && `+outdoesStored, noGate+`shardline rd '("result", ?int)'`, `("result", 7)`),

		"none after all": probesEndWithNone,
	})
}

const (
	anyResult     = `"pattern": ["result", {"any": "int"}]`
	anyJob        = `"pattern": ["job", {"any": "int"}, {"any": "str"}]`
	putsValue     = `echo hello > file; shardline value put file > ref`
	outdoesStored = `shardline out '("result", 1)' && echo "('result', 7)"`
)

// twoJobs has the job "second" wait for the file "go", so that a test can read in its place.
const twoJobs = `[ $3 = second ] && { echo >> waiting; until [ -e go ]; do sleep 0.02; done; exit; }
echo "('result', 7)"; echo "('sum', 1)"`

func (s *shell) post(addr, operation, members string) string {
	url := fmt.Sprintf("http://%s/v1/spaces/%s/%s", addr, s.space, operation)
	request, err := http.NewRequestWithContext(s.Context(), http.MethodPost, url, strings.NewReader("{"+members+"}"))
	require.NoError(s, err)
	reply, err := http.DefaultClient.Do(request)
	require.NoError(s, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	require.NoError(s, err)
	if operation != "wait" { // That one may time out.
		require.Equal(s, http.StatusOK, reply.StatusCode, string(body))
	}
	return strings.ReplaceAll(string(body), " ", "")
}

func nextJobFinds(operation, members, want string) func(*shell) {
	return func(s *shell) {
		s.add("first", "second")
		s.ok("out", `("sum", 0)`, `("result", 1)`)
		script := twoJobs
		if strings.Contains(members, "many") {
			script += `; seq -f "('many', %g)" 2000`
		}
		s.start("work", jobs, "--add", "sum:1", "--", s.script(script))
		s.awaitFile("waiting")
		addrs := s.cluster.Addrs()
		if !strings.Contains(s.post(addrs[len(operation)%len(addrs)], operation, members), want) {
			s.until(func() bool { return len(s.read("waiting")) > 1 }) // Only a job that goes back may miss a result.
		}
	}
}

// slotGoesOnDuringGrace has scripts that ask no gate, until one finds that its slot's last job is still claimed.
func slotGoesOnDuringGrace(s *shell) {
	s.add(slices.Repeat([]string{"a"}, 20)...)
	s.ok("work", jobs, "--until-done", "--", s.script(`[ -e claim ] && shardline renew "$(cat claim)" >&2 && echo > early
echo "$SHARDLINE_CLAIM" > claim; echo "('result', $2)"`))
	require.True(s, s.has("early"))
}

// jobGoesBackAfterALapse suspends a worker until the nodes have stopped waiting for its result.
func jobGoesBackAfterALapse(until string) func(*shell) {
	return func(s *shell) {
		s.add("first", "second")
		worker := s.start("work", jobs, until, "--tries", "1", "--lease", "10m", "--", s.script(twoJobs))
		s.awaitFile("waiting")
		worker.signal(syscall.SIGSTOP)
		isMissed := strings.Contains(s.post(s.cluster.Addrs()[0], "count", anyResult), `"waiting":0`)
		s.write("go", "")
		require.Contains(s, worker.signal(syscall.SIGCONT).exits(0), "2 jobs finished, 0 failed")
		if isMissed { // On a very busy machine, the signal comes after the grace.
			require.Equal(s, "\n\n", s.read("waiting"))
		}
	}
}

const noGate = "unset SHARDLINE_GATE; "

// nextJobPrints has a slot's second job run a command.
func nextJobPrints(command, want string) func(*shell) {
	return afterJob(`echo "('result', 7)"`, command, want)
}

func afterJob(first, second, want string, flags ...string) func(*shell) {
	return func(s *shell) {
		s.add("first", "second")
		script := s.script(`[ $3 = second ] && { (` + second + `) > seen; exit 0; }; ` + first)
		s.ok(slices.Concat([]string{"work", jobs, "--limit=2"}, flags, []string{"--", script})...)
		require.Contains(s, s.read("seen"), want)
	}
}

// probesEndWithNone has more results than an announcement can list, so that it also covers one which never comes.
func probesEndWithNone(s *shell) {
	s.add("first", "second")
	s.start("work", jobs, "--", s.script(twoJobs+`; seq -f "('many', %g)" 2000`))
	s.awaitFile("waiting")
	var probes []*process
	for _, pattern := range []string{`("many", -1)`, `(?, -1)`} {
		probes = append(probes, s.start("rdp", pattern), s.start("inp", pattern), s.start("inp", pattern, "--id", pattern))
	}
	for _, probe := range probes {
		probe.exits(1)
	}
}

// waitFindsAnnouncedJob waits for a stage whose only job is the slot's last result, which nobody runs.
func waitFindsAnnouncedJob(s *shell) {
	s.add("first", "second")
	s.start("work", jobs, "--", s.script(twoJobs))
	s.awaitFile("waiting")
	if !strings.Contains(s.post(s.cluster.Addrs()[0], "wait", anyResult+`, "timeout_ms": 1000`), `"timeout"`) {
		s.until(func() bool { return len(s.read("waiting")) > 1 })
	}
}
