package cli_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestHistoryGPUsAndIdleExit(t *testing.T) {
	runAll(t, map[string]func(*shell){"history": eachTryIsRecorded, "memory": onlyAJobsOwnMemoryIsRecorded, "GPUs": slotsGetTheirGPUs, "idle": idleWorkerExitsWithZero, "status": statusOfOneSpace})
}

func eachTryIsRecorded(s *shell) {
	s.add("quick", "flaky", "bad")
	s.start("work", jobs, "--record", "--until-done", "--tries", "2", "--signal-grace", "0", "--delay", "1h", "--", s.script(
		`echo "$3 speaks" >&2; case $3$SHARDLINE_FAILURES in flaky0|bad?) exit 7;; esac; echo "('result', $2)"`)).exits(5)
	flaky := s.ok("history", `("job", 1, ?string)`)
	require.Regexp(s, `^\("job", 1, "flaky"\) try 1 failed on .* of processor time.*\n    exit status 7\n    flaky speaks\n.* try 2 finished on .*\n    flaky speaks$`, flaky)
	require.Contains(s, s.ok("history", `("job", ?int, "bad")`), "try 2 parked")
	require.Equal(s, 2, strings.Count(s.ok("history", jobs, "--json"), `"ending":"finished"`))

	var longest float64
	var try struct{ Seconds float64 }
	for line := range strings.Lines(s.ok("history", jobs, "--json")) {
		require.NoError(s, json.Unmarshal([]byte(line), &try))
		longest = max(longest, try.Seconds)
	}
	require.NoError(s, json.Unmarshal([]byte(s.ok("history", jobs, "--slowest", "1", "--json")), &try))
	require.Equal(s, longest, try.Seconds) //nolint:testifylint // It is the same number.
	s.fails(2, "53 fields", "work", `("job"`+strings.Repeat(", ?int", 53)+")", "--record", "--", "true")
}

func onlyAJobsOwnMemoryIsRecorded(s *shell) {
	s.add("1k", "204800k")
	s.ok("work", jobs, "--record", "--until-done", "--signal-grace", "0", "--", s.script(`dd if=/dev/zero of=/dev/null count=1 bs=$3`))
	var light struct {
		PeakBytes int `json:"peak_bytes"`
	}
	require.NoError(s, json.Unmarshal([]byte(s.ok("history", `("job", 0, ?string)`, "--json")), &light))
	require.Less(s, light.PeakBytes, 10<<20, "the worker's own memory must not count")
	require.Regexp(s, `of processor time and 2\d\d MiB`, s.ok("history", `("job", 1, ?string)`))
}

func slotsGetTheirGPUs(s *shell) {
	work := func(gpus string) *process {
		p := s.command(clustertest.Binary(s), "work", jobs, "--gpus", gpus, "--until-done", "--", s.script(
			`touch at.$2; until [ -e at.0 -a -e at.1 ]; do sleep 0.01; done; echo "('device', $SHARDLINE_SLOT, '$CUDA_VISIBLE_DEVICES')"`))
		p.Env = append(p.Env, "CUDA_VISIBLE_DEVICES=4,5,GPU-6f")
		return p.start()
	}
	s.add("a", "b")
	work("3").exits(2)
	work("all").exits(2)
	work("2,0").exits(0)
	s.sameLines(`("device", 0, "GPU-6f")`+"\n"+`("device", 1, "4")`, s.ok("scan", `("device", ?int, ?string)`))
}

func idleWorkerExitsWithZero(s *shell) {
	s.add("a")
	require.Contains(s, s.ok("work", jobs, "--exit-when-idle", "100ms", "--", "true"), "1 job finished")
	s.fails(3, "no job came", "work", jobs, "--timeout", "2s", "--", "true")
}

func statusOfOneSpace(s *shell) {
	other := newShell(s.T, s.cluster)
	s.ok("out", `("mine", 1)`)
	other.ok("out", `("theirs", 1)`)
	s.untilPrints("theirs", "status")
	s.until(func() bool {
		own := s.ok("status", "--space", s.space)
		require.NotContains(s, own, "theirs")
		return strings.Contains(own, "mine")
	})
}
