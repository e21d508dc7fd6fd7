package cli_test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/gate"
)

func TestCaptures(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"a program in the background is saved":              backgroundIsSaved,
		"a failed run takes back a write in place":          failureTakesBackAWrite,
		"a save just before a stop is dropped":              saveBeforeAStop(`printf half > half; shardline save half`),
		"so is a restart file":                              saveBeforeAStop(`printf half > new; mv new state`, "--state-file", "state"),
		"a cloud without notice leaves the grace unlimited": graceStaysUnlimited,
		"but not if a later write has begun":                laterWriteTakesNothingBack,
		"nor after the cluster's trouble":                   troubleTakesNothingBack,
		"a program that reads a pipe may save":              programBehindAFullPipeSaves,
		"so may one that keeps up with its feeder":          programThatKeepsUpSaves,
		"a filter counts whatever it is doing":              busyFilterCounts,
		"no save behind a filter":                           noSaveBehindAFilter,
		"a state's link does not lead out":                  linkDoesNotLeadOut,
	})
}

// awaitSave waits until the one running job has a save.
const awaitSave = `until shardline held '("job", ?int, ?string)' --json | grep -q '"saved"'; do sleep 0.05; done`

func backgroundIsSaved(s *shell) {
	s.add("a")
	s.ok("work", jobs, "--until-done", "--state-file", "state", "--background", "wait", "--",
		s.script(`(while kill -0 $$ 2>/dev/null; do sleep 0.05; done; printf 1 > new; mv new state; `+awaitSave+`) &`))
}

func failureTakesBackAWrite(s *shell) {
	s.add("a")
	work := func(script string) {
		s.ok("work", jobs, "--limit", "1", "--tries", "9", "--signal-grace", "0", "--state-file", "state", "--", s.script(script))
	}
	const awaitTorn = `until shardline held '("job", ?int, ?string)' --json | grep -q '"size":4'; do sleep 0.05; done; exit 1`
	work(`printf whole > new; mv new state; ` + awaitSave + `; printf half > state; ` + awaitTorn)
	work(`[ "$(cat state)" = whole ] || exit 0; printf torn > state; ` + awaitTorn)
	s.resumesFrom("whole")
}

func noSaveBehindAFilter(s *shell) {
	const save = `printf "$1" > state; until pgrep -s 0 -r S -x "$2" > /dev/null; do sleep 0.05; done; shardline save state`
	s.add("a")
	step := s.write("step.sh", save)
	for _, script := range []string{
		`{ echo 1; until [ -e ended ]; do sleep 0.05; done; } | while read n; do sh ` + step + ` loop sleep; touch ended; done`,
		`sh ` + step + ` tee tee | tee log`,
	} {
		worker := s.start("work", jobs, "--limit", "1", "--signal-grace", "0", "--", s.script(script+"; exit 1"))
		worker.exits(0)
		require.NotContains(s, worker.stderr.String(), "filter")
	}
	for _, filter := range []string{"sed s/a/b/", "{ sed s/a/b/; true; }"} {
		worker := s.start("work", jobs, "--limit", "1", "--tries", "9", "--signal-grace", "0", "--", s.script(`sh `+step+` filtered sed | `+filter+`; exit 1`))
		worker.exits(0)
		require.Contains(s, worker.stderr.String(), "through a filter")
	}
	s.resumesFrom("tee")
}

func programThatKeepsUpSaves(s *shell) {
	s.add("a")
	program := s.write("dock.sh", `while read line; do echo "docking $line" >&2; printf "$line" > state; done`)
	for _, reader := range []string{"sh " + program, "{ sh " + program + "; true; }"} {
		state := fmt.Sprint("step", len(reader))
		isSaved := `until [ "$(cat state 2> /dev/null)" = ` + state + ` ] && pgrep -s 0 -r S -f 'dock[.]sh' > /dev/null; do sleep 0.05; done; shardline save state`
		worker := s.start("work", jobs, "--limit", "1", "--tries", "9", "--signal-grace", "0", "--",
			s.script(`{ echo `+state+`; `+isSaved+`; } | `+reader+`; exit 1`))
		worker.exits(0)
		require.NotContains(s, worker.stderr.String(), "filter")
	}
	s.resumesFrom(fmt.Sprint("step", len("{ sh "+program+"; true; }")))
}

func busyFilterCounts(s *shell) {
	s.add("a")
	logger := s.write("logger.sh", `exec 3> raw.log; while read line; do echo "$line" >&2; echo "$line" >&3; done`)
	noter := s.write("noter.sh", `while read line; do echo > note; done`)
	for filter, isReady := range map[string]string{
		`{ sleep 3600; sed s/a/b/; }`: `pgrep -s 0 -r S -f '^sleep 3600' > /dev/null`,
		"sh " + logger:                `[ -s raw.log ] && pgrep -s 0 -r S -f 'logger[.]sh' > /dev/null`,
		`sed "s/a/$(seq -s '' 99)/"`:  `pgrep -s 0 -r S -x sed > /dev/null`,
		"sh " + noter:                 `[ -s note ] && pgrep -s 0 -r S -f 'noter[.]sh' > /dev/null`,
	} {
		compute := `echo result; until ` + isReady + `; do sleep 0.05; done; printf lacking > state; shardline save state; pkill -s 0 -f '^sleep 3600'`
		worker := s.start("work", jobs, "--limit", "1", "--tries", "9", "--signal-grace", "0", "--", s.script(`set +e; { `+compute+`; } | `+filter+`; exit 1`))
		worker.exits(0)
		require.Contains(s, worker.stderr.String(), "through a filter", filter)
	}
}

func linkDoesNotLeadOut(s *shell) {
	s.add("a")
	s.write("private", "private")
	s.ok("work", jobs, "--limit", "1", "--signal-grace", "0", "--", s.script(`mkdir run; echo 1 > run/state; ln -s "$PWD/private" run/log; shardline save run; exit 1`))
	worker := s.start("work", jobs, "--limit", "1", "--signal-grace", "0", "--state-file", "state,log", "--", s.script(`echo step >> log`))
	worker.exits(0)
	require.Contains(s, worker.stderr.String(), "log leads out")
	require.Equal(s, "private", s.read("private"))
}

func saveBeforeAStop(save string, flags ...string) func(*shell) {
	return func(s *shell) {
		s.add("a")
		script := s.script(save + `; sleep 0.5; touch "${SHARDLINE_START_DIR:-.}/saved"; exec sleep 3600`)
		worker := s.start(append(append([]string{"work", jobs, "--signal-grace", "1h"}, flags...), "--", script)...)
		s.awaitFile("saved")
		require.Contains(s, worker.signal(syscall.SIGTERM).exits(0), "1 handed back")
		s.resumesFrom("")
	}
}

// The mock gives notice only once there is a file "started.a".
func graceStaysUnlimited(s *shell) {
	s.add("a")
	worker := s.startOnCloud("aws", "--signal-grace", "0", "--", s.script(`touch started; until [ -e "$SHARDLINE_NOTICE" ]; do sleep 0.05; done
		for step in 1 2 3; do echo $step > state; shardline save --wait state; sleep 0.1; done`))
	s.awaitFile("started")
	require.Contains(s, worker.signal(syscall.SIGUSR1).exits(0), "1 job finished")
}

// twoVersions waits until a renamed version and then one in place are stored.
const twoVersions = `stored() { until shardline held '("job", ?int, ?string)' --json | grep -q "\"size\":$1"; do sleep 0.05; done; }
	printf 1 > new; mv new state; stored 1; printf 22 > state; stored 2; `

func laterWriteTakesNothingBack(s *shell) {
	s.add("a")
	s.ok("work", jobs, "--limit", "1", "--signal-grace", "0", "--state-file", "state", "--", s.script(twoVersions+`printf 333 > state; exit 1`))
	s.resumesFrom("22")
}

func troubleTakesNothingBack(s *shell) {
	s.add("a")
	worker := s.start("work", jobs, "--limit", "1", "--signal-grace", "0", "--state-file", "state", "--", s.script(twoVersions+
		`cd "$SHARDLINE_START_DIR"; echo "$SHARDLINE_GATE" > new; mv new gate; until [ -e go ]; do sleep 0.05; done; exit 1`))
	s.awaitFile("gate")
	gate.NewClient(strings.TrimSpace(s.read("gate"))).TellOfTrouble(errors.New("the space has reached its quota"))
	s.write("go", "")
	worker.exits(0)
	s.resumesFrom("22")
}

func programBehindAFullPipeSaves(s *shell) {
	s.add("a")
	s.ok("work", jobs, "--limit", "1", "--signal-grace", "0", "--", s.script(`yes | sleep 3600 &
		until pgrep -s 0 -r S -x yes > /dev/null; do sleep 0.05; done; printf fed > state; shardline save state; exit 1`))
	s.resumesFrom("fed")
}
