package cli_test

import (
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// startWithOneTry starts a worker whose job notes each run, and is parked by the first that costs a try.
func (s *shell) startWithOneTry(program string, flags ...string) *process {
	return s.start(slices.Concat([]string{"work", jobs, "--until-done", "--tries", "1", "--signal-grace", "0"}, flags,
		[]string{"--", s.script("set -e; echo run >> runs; " + program)})...)
}

// awaitSecondRun ends early if the job is parked instead.
func (s *shell) awaitSecondRun() {
	s.until(func() bool {
		return strings.Count(s.read("runs"), "run") > 1 || strings.Contains(s.ok("count", jobs, "--json"), `"parked":1`)
	})
}

func TestAQuotaCostsAScriptNoTry(t *testing.T) {
	outlasts := func(program string, flags ...string) func(*shell) {
		return func(s *shell) {
			s.add("a")
			s.ok("out", `("filler", "`+strings.Repeat("x", 10_000)+`")`)
			s.ok("space", "set", s.space, "--max-bytes", "10000")
			s.write("state", strings.Repeat("x", 10_000))
			worker := s.startWithOneTry(program, flags...)
			s.awaitSecondRun()
			s.ok("space", "set", s.space, "--max-bytes", "1MiB")
			require.Contains(s, worker.exits(0), "1 job finished, 0 failed")
		}
	}
	runAll(t, map[string]func(*shell){
		"an out":                       outlasts(`shardline out "('progress', '$(cat state)')"`),
		"a save":                       outlasts(`shardline save --wait state`),
		"a wait for room, and a limit": outlasts(`until shardline save --wait state; do sleep 0.5; done`, "--time-limit", "2s"),
	})
}

func TestAnOutageCostsNoTryUnderATimeLimit(t *testing.T) {
	for name, call := range map[string]string{"a call": `shardline out '("progress", 1)'`, "a save": `shardline save --wait runs`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newShell(t, clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1}))
			s.add("a")
			worker := s.startWithOneTry(`trap 'touch stopped' EXIT; trap 'exit 1' TERM; until [ -e down ]; do sleep 0.02; done; `+call, "--time-limit", "3s")
			s.awaitFile("runs")
			s.cluster.Kill(0)
			s.write("down", "")
			s.awaitFile("stopped")
			require.NoError(t, s.cluster.Restart(t.Context(), 0))
			require.Contains(t, worker.exits(0), "1 job finished, 0 failed")
		})
	}
}

func TestTroubleExcusesOnlyTheRunThatMetIt(t *testing.T) {
	runAll(t, map[string]func(*shell){"a quota": func(s *shell) {
		s.add("a")
		s.ok("space", "set", s.space, "--max-bytes", "1000")
		s.write("large", strings.Repeat("x", 10_000))
		s.startWithOneTry(`[ $(wc -l < runs) -gt 1 ] || shardline save --wait large; exit 1`).exits(5)
		require.Equal(s, "run\nrun\n", s.read("runs"))
	}})
}

func TestAChildThatCannotStartAtAQuotaEndsNoWorker(t *testing.T) {
	runAll(t, map[string]func(*shell){"it exits": func(s *shell) {
		s.add("a")
		s.ok("out", `("filler", "`+strings.Repeat("x", 10_000)+`")`)
		s.ok("space", "set", s.space, "--max-bytes", "10000")
		worker := s.startWithOneTry(`shardline out "('started', '`+strings.Repeat("x", 10_000)+`')" || { touch refused; exit 1; }
			exec <&3 >&3; echo '{"type":"ready","version":1}'; read -r job; echo '{"type":"done","n":1}'; read -r end`, "--persistent")
		s.awaitFile("refused")
		s.ok("space", "set", s.space, "--max-bytes", "1MiB")
		require.Contains(s, worker.exits(0), "1 job finished, 0 failed")
	}})
}

func TestAWrongAddressInAJobCostsATry(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = silent.Close() })
	runAll(t, map[string]func(*shell){"it never answers": func(s *shell) {
		s.add("a")
		s.startWithOneTry(`[ $(wc -l < runs) -gt 1 ] || shardline count '("job", ?int)' --timeout 1s --addr ` + silent.Addr().String()).exits(5)
		require.Equal(s, "run\n", s.read("runs"))
	}})
}
