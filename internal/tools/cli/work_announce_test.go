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
	})
}

const anyResult = `"pattern": ["result", {"any": "int"}]`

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
	s.ok("work", jobs, "--until-done", "--", s.script(`unset SHARDLINE_GATE
[ -e early ] || [ $(shardline held '`+jobs+`' | grep -c '("job"') -eq 1 ] || echo > early; echo "('result', $2)"`))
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
	return func(s *shell) {
		s.add("first", "second")
		s.ok("work", jobs, "--until-done", "--", s.script(`[ $3 = second ] && { (`+command+`) > seen; exit 0; }; echo "('result', 7)"`))
		require.Contains(s, s.read("seen"), want)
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
