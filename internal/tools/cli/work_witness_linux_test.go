package cli_test

import (
	"crypto/rand"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestASignalToAProgramsGroup(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"SIGTERM":                        groupSignalHandsBack(),
		"SIGTERM, ahead":                 groupSignalHandsBack("--ahead"),
		"SIGTERM, to a persistent child": groupSignalReplacesAChild,
		"SIGTERM, under a tight limit on processes": func(s *shell) {
			s.add("a")
			program := s.script(trapsAndWaits)
			// The limit is wide enough for one program, but not for all the slots.
			worker := s.command("bash", "-c", `ulimit -u 7000 && exec shardline "$@"`, "bash", "work", jobs, "--until-done", "--jobs", "1000", "--", program).start()
			s.signalGroup("TERM")
			require.Contains(s, worker.exits(0), "1 job finished, 0 failed (0 parked), 1 handed back")
		},
		"another signal is harmless": func(s *shell) {
			s.add("a")
			worker := s.start("work", jobs, "--until-done", "--", s.script(`trap 'exit 0' USR1; echo $$ > group; while :; do sleep 0.02; done`))
			s.signalGroup("USR1")
			require.Contains(s, worker.exits(0), finishedAtOnce)
		},
		"its own is harmless": finishesAtOnce(`trap '' TERM; kill 0`),
		"that of its own child is harmless": finishesAtOnce(`trap '' TERM; (kill 0; echo > sent; exec sleep 600) > /dev/null &
until [ -e sent ]; do sleep 0.02; done`),
		"the hangup of its own terminal is harmless": func(s *shell) {
			finishesAtOnce("true < " + s.spareTerminal() + " && true < /dev/tty")(s)
		},
		"it leads its group, and has no input": finishesAtOnce(`kill -0 -$$ && [ /proc/$$/fd/0 -ef /dev/null ]`),
		"no other process looks like it": func(s *shell) {
			s.add(rand.Text())
			program := s.script(`echo $3 > name; grep -lsFf name /proc/[0-9]*/cmdline > alike; [ $(wc -l < alike) = 1 ]`)
			require.Contains(s, s.ok("work", jobs, "--until-done", "--", program), finishedAtOnce)
		},
		"no witness is left": func(s *shell) {
			s.add("a", "b", "c")
			program := s.script(`[ $(grep -ls "^PPid:.$PPID\$" /proc/[0-9]*/status | xargs grep -ls job-witness | wc -l) = 1 ]`)
			require.Contains(s, s.ok("work", jobs, "--until-done", "--ahead", "--", program), "3 jobs finished, 0 failed")
		},
	})
}

const finishedAtOnce = "1 job finished, 0 failed (0 parked), 0 handed back"

func finishesAtOnce(script string) func(*shell) {
	return func(s *shell) {
		s.add("a")
		require.Contains(s, s.ok("work", jobs, "--until-done", "--", s.script(script)), finishedAtOnce)
	}
}

// spareTerminal returns the path of a terminal that belongs to no session.
func (s *shell) spareTerminal() string {
	master, err := unix.Open("/dev/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_CLOEXEC, 0)
	require.NoError(s, err)
	s.Cleanup(func() { _ = unix.Close(master) })
	require.NoError(s, unix.IoctlSetPointerInt(master, unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(master, unix.TIOCGPTN)
	require.NoError(s, err)
	return fmt.Sprint("/dev/pts/", number)
}

// signalGroup signals the group that is named in the file "group", from a process that is gone when it returns.
func (s *shell) signalGroup(name string) {
	s.until(func() bool { return strings.HasSuffix(s.read("group"), "\n") })
	require.NoError(s, exec.Command("sh", "-c", "kill -"+name+" -"+s.read("group")).Run())
}

// groupSignalReplacesAChild has a first child that answers with half a job, and stays. Each child also signals its group itself.
func groupSignalReplacesAChild(s *shell) {
	s.add("a")
	program := s.script(`trap 'part=1' TERM; kill 0; part=2; echo '{"type": "ready", "version": 1}' >&3; read job <&3
[ -e group ] || { echo $$ > group; until [ $part = 1 ]; do sleep 0.02; done; }
echo '{"type": "done", "n": 1, "outs": [["result", '$part']]}' >&3; read job <&3`)
	worker := s.start("work", jobs, "--persistent", "--until-done", "--tries", "1", "--", program)
	s.signalGroup("TERM")
	require.Contains(s, worker.exits(0), "1 job finished, 0 failed (0 parked), 1 handed back")
	s.prints(`("result", 2)`, "scan", childResults)
}

// trapsAndWaits ends with half its results if its first run is stopped.
const trapsAndWaits = `trap 'exit 0' TERM; echo '("result", 1)'
[ -e group ] || { echo $$ > group; while :; do sleep 0.02; done; }; echo '("result", 2)'`

// groupSignalHandsBack never signals the worker, so only the job's second run may count.
func groupSignalHandsBack(flags ...string) func(*shell) {
	return func(s *shell) {
		s.add("a")
		program := s.script(trapsAndWaits)
		worker := s.start(append(append([]string{"work", jobs, "--until-done", "--tries", "1"}, flags...), "--", program)...)
		s.signalGroup("TERM")
		require.Contains(s, worker.exits(0), "1 job finished, 0 failed (0 parked), 1 handed back")
		s.sameLines(numbered("(\"result\", %d)\n", 1, 3), s.ok("scan", childResults))
	}
}
