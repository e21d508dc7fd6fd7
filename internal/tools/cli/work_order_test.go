package cli_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALoneSlotStoresEachResultBeforeItsNextJob(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"rdp":     nextJobFinds("rdp", `"pattern": ["result", 7]`, `["result",7]`),
		"inp":     nextJobFinds("inp", anyResult+`, "max": 5, "id": "take"`, `["result",7]`),
		"rd":      nextJobFinds("rd", `"pattern": ["sum", {"any": "int"}]`, `["sum",1]`),
		"count":   nextJobFinds("count", anyResult, `"waiting":2`),
		"scan":    nextJobFinds("scan", anyResult, `["result",7]`),
		"top":     nextJobFinds("top", anyResult+`, "max": 1, "field": 1`, `["result",7]`),
		"wait":    waitFindsLastResult,
		"of many": nextJobFinds("count", `"pattern": ["many", 2000]`, `"waiting":1`),

		"top of floats":          nextJobPrints(`shardline top '("result", ?float)'`, `("result", 7)`),
		"top of floats, no gate": nextJobPrints(noGate+`shardline top '("result", ?float)'`, `("result", 7)`),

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
		require.Contains(s, s.post(addrs[len(operation)%len(addrs)], operation, members), want)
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

// waitFindsLastResult waits for a stage whose only job is the slot's last result, which nobody runs.
func waitFindsLastResult(s *shell) {
	s.add("first", "second")
	s.start("work", jobs, "--", s.script(twoJobs))
	s.awaitFile("waiting")
	require.Contains(s, s.post(s.cluster.Addrs()[0], "wait", anyResult+`, "timeout_ms": 1000`), `"timeout"`)
}

func TestSlotsThatShareABagDoNotIdle(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"two slots": func(s *shell) { require.True(s, s.goesOnDuringGrace("--jobs", "2")) },
		"two workers": func(s *shell) {
			s.holdAJob()
			require.True(s, s.goesOnDuringGrace())
		},
		"--ahead": func(s *shell) { require.True(s, s.goesOnDuringGrace("--ahead")) },
		"--ahead 0": func(s *shell) {
			s.holdAJob()
			require.False(s, s.goesOnDuringGrace("--ahead", "0", "--limit", "3"))
		},
		"a lone slot says how to go on": func(s *shell) {
			s.add(slices.Repeat([]string{"a"}, 6)...)
			worker := s.start("work", jobs, "--until-done", "--", "true")
			worker.exits(0)
			require.Equal(s, 1, strings.Count(worker.stderr.String(), "set --ahead"))
		},
		"a lone child stores first": func(s *shell) {
			s.add(slices.Repeat([]string{"a"}, 30)...)
			s.startBash(`n=0; while read -r job; do ` + noGate + `[ $(shardline count '("result", ?int)') = $n ] || echo > missed
n=$((n + 1)); echo '{"type":"done","n":'$n',"outs":[["result",1]]}'; done`).exits(0)
			s.counts(childResults, 30, 0, 0)
			require.False(s, s.has("missed"))
		},
	})
}

// holdAJob has another worker hold a job of the bag.
func (s *shell) holdAJob() {
	s.add("held")
	s.start("work", jobs, "--", "sh", "-c", "echo > holds; exec sleep 600")
	s.awaitFile("holds")
}

// goesOnDuringGrace runs scripts that ask no gate, and reports whether one finds that its slot's last job is still claimed.
func (s *shell) goesOnDuringGrace(flags ...string) bool {
	s.add(slices.Repeat([]string{"a"}, 20)...)
	s.ok(slices.Concat([]string{"work", jobs, "--limit", "20"}, flags, []string{"--", s.script(`last=claim$SHARDLINE_SLOT
[ -e $last ] && shardline renew "$(cat $last)" >&2 && echo > early
echo "$SHARDLINE_CLAIM" > $last`)})...)
	return s.has("early")
}
