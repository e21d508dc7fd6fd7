package cli_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fragileChild is broken for good by the job "bad", and then does to every job what its argument says. It takes batches too.
const fragileChild = `exec <&3 >&3; echo '{"type":"ready","version":1,"batch":true}'
number() { [[ $1 =~ \"$2\":([0-9]+) ]] && echo ${BASH_REMATCH[1]}; }
while read -r message; do
	wasBroken=$broken all=$message
	for ((i = $(number "$message" count || echo 0); i > 0; i--)); do read -r job; all+=$job; done
	[[ $all = *'"bad"'* ]] && broken=1
	[[ $wasBroken && $0 = crash ]] && exit 1
	type=done; [[ $broken ]] && type=fail
	echo '{"type":"'$type'","n":'$(number "$message" n)'}'
done`

// oneByOneChild is broken for good by the job "bad", and then fails each job of a batch by itself.
const oneByOneChild = `exec <&3 >&3; echo '{"type":"ready","version":1,"batch":true}'
number() { [[ $1 =~ \"$2\":([0-9]+) ]] && echo ${BASH_REMATCH[1]}; }
while read -r batch; do
	for ((i = $(number "$batch" count); i > 0; i--)); do
		read -r job; [[ $job = *'"bad"'* ]] && broken=1
		[[ $broken ]] && echo '{"type":"fail","n":'$(number "$job" n)'}'
	done
	echo '{"type":"done","n":'$(number "$batch" n)'}'
done`

func TestOnlyASoundProcessBlamesAJob(t *testing.T) {
	parksOnlyBadJobs := func(program, symptom string, flags ...string) func(*shell) {
		return func(s *shell) {
			s.add(slices.Repeat([]string{"ok", "bad", "ok", "ok", "ok", "ok", "ok", "ok"}, 2)...)
			s.ok(slices.Concat([]string{"work", jobs, "--persistent", "--until-done", "--allow-parked", "--signal-grace", "50ms"},
				flags, []string{"--", "bash", "-c", program, symptom})...)
			s.counts(`("job", ?int, "ok")`, 0, 0, 0)
			s.counts(`("job", ?int, "bad")`, 0, 0, 2)
		}
	}
	runAll(t, map[string]func(*shell){
		"one try":    parksOnlyBadJobs(fragileChild, "fail", "--tries", "1"),
		"five tries": parksOnlyBadJobs(fragileChild, "fail"),
		"a crash":    parksOnlyBadJobs(fragileChild, "crash", "--tries", "1"),
		"batches":    parksOnlyBadJobs(fragileChild, "fail", "--tries", "1", "--batch", "8"),
		"one by one": parksOnlyBadJobs(oneByOneChild, "fail", "--tries", "1", "--batch", "8"),
		"queued jobs": func(s *shell) {
			s.add(slices.Concat(amid("fail")[:1001], []string{"fail", "fail"}, slices.Repeat([]string{"ok"}, 500))...)
			child{s, "msgpack-queue"}.work("--until-done", "--allow-parked", "--tries", "1").exits(0)
			s.counts(jobs, 0, 0, 3)
			s.prints(`("count", 1500)`, "rd", `("count", ?int)`)
		},
	})
}

func TestARetryGoesToAnotherWorker(t *testing.T) {
	// The other worker is busy until this one has had time for all the job's tries.
	run := func(s *shell, whenBusy string) {
		s.add("long")
		other := s.start("work", jobs, "--until-done", "--allow-parked", "--tries", "2", "--signal-grace", "0", "--",
			"sh", "-c", `touch busy; until [ -e go ]; do sleep 0.02; done`)
		s.awaitFile("busy")
		s.ok("out", `("job", 1, "ok")`, `("job", 2, "large")`)
		small := s.start("work", jobs, "--until-done", "--allow-parked", "--tries", "2", "--signal-grace", "0", "--",
			s.script(`[ $3 = ok ] || { echo $SHARDLINE_FAILURES >> tries; exit 1; }`))
		s.awaitFile("tries")
		if whenBusy == "ends" {
			time.Sleep(2 * time.Second)
		} else {
			s.untilPrints(`"parked":1`, "count", jobs, "--json")
		}
		s.write("go", "")
		other.exits(0)
		small.exits(0)
	}
	runAll(t, map[string]func(*shell){
		"once that is free": func(s *shell) {
			run(s, "ends")
			s.counts(jobs, 0, 0, 0)
			require.Equal(s, "0\n", s.read("tries"))
		},
		"but not if that hangs": func(s *shell) { run(s, "hangs") },
	})
}

func TestASuspensionDoesNotCountAgainstTheTimeLimit(t *testing.T) {
	const job = `echo $$ > group; until [ -e go ]; do sleep 0.02; done; `
	outlasts := func(start func(s *shell, flags ...string) *process) func(*shell) {
		return func(s *shell) {
			s.add("a")
			worker := start(s, "--time-limit", "3s")
			s.until(func() bool { return strings.HasSuffix(s.read("group"), "\n") })
			worker.signal(syscall.SIGSTOP)
			time.Sleep(3500 * time.Millisecond)
			worker.signal(syscall.SIGCONT)
			time.Sleep(200 * time.Millisecond)
			s.write("go", "")
			require.Contains(s, worker.exits(0), "1 job finished, 0 failed")
		}
	}
	answer := func(n int) string { return fmt.Sprintf(`echo '{"type":"done","n":%d}'; read -r end`, n) }
	runAll(t, map[string]func(*shell){
		"a program": outlasts(func(s *shell, flags ...string) *process {
			return s.start(slices.Concat([]string{"work", jobs, "--until-done", "--tries", "1"}, flags, []string{"--", s.script(job)})...)
		}),
		"a child": outlasts(func(s *shell, flags ...string) *process { return s.startBash("read -r job; "+job+answer(1), flags...) }),
		"a batch": outlasts(func(s *shell, flags ...string) *process {
			return s.startBash("read -r batch; read -r job; "+job+answer(1), append(flags, "--batch", "1")...)
		}),
	})
}
