package cli_test

import (
	"bufio"
	"fmt"
	"net"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestSavedProgress(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"a file follows its job through failures": fileFollowsItsJob,
		"a large folder outlives a killed worker": folderOutlivesItsWorker,
		"a save on SIGTERM":                       saveOnSIGTERM,
		"a save after notice ends the run":        saveAfterNotice,
		"no save after results":                   noSaveAfterResults,
		"a persistent child":                      childSaves,
		"the gate":                                savesAtTheGate,
		"a state that the cluster has lost":       stateIsLost,
		"notice while the state is fetched":       noticeDuringAFetch,
		"no save from a Python that buffers":      noSaveBehindABuffer,
		"refusals":                                refusedSaves,
	})
}

// resumesFrom runs the one job again, and requires its state to have this text.
func (s *shell) resumesFrom(want string, flags ...string) {
	s.Helper()
	report := s.write("report.sh", fmt.Sprintf(`cat "${SHARDLINE_SAVED:-/dev/null}" > %q`, s.path("resumed")))
	s.ok(append(append([]string{"work", jobs, "--until-done", "--signal-grace", "0"}, flags...), "--", "sh", s.path(report))...)
	require.Equal(s, want, s.read("resumed"))
}

func fileFollowsItsJob(s *shell) {
	s.add("a", "b", "c")
	script := s.script(`printf $3 >> runs-$3; cd "$SHARDLINE_SCRATCH"; state=$(cat "${SHARDLINE_SAVED-/dev/null}")$3
		[ "$SHARDLINE_FAILURES" = 2 ] && exec echo "(\"result\", \"$state\")"
		printf $state > state; shardline save state; echo changed > state; exit 1`)
	worker := s.command(clustertest.Binary(s), "work", jobs, "--until-done", "-j", "3", "--signal-grace", "0", "--", script)
	worker.Env = append(worker.Env, "SHARDLINE_SAVED="+s.path(s.write("outer", "of an outer job")))
	worker.start().exits(0)
	var results []string
	for _, job := range []string{"a", "b", "c"} { // A worker that has finished nothing may hand a failed job back for no try.
		runs := s.read("runs-" + job)
		require.GreaterOrEqual(s, len(runs), 3)
		results = append(results, fmt.Sprintf(`("result", %q)`, runs))
	}
	s.sameLines(strings.Join(results, "\n"), s.ok("scan", `("result", ?string)`))
}

func folderOutlivesItsWorker(s *shell) {
	s.add("a")
	script := s.script(`set -e
		if [ -n "$SHARDLINE_SAVED" ]; then diff -r run "$SHARDLINE_SAVED" >&2; shardline value get "$(cat run/ref)" > put; exit; fi
		mkdir -p run/deep; head -c 3000000 /dev/urandom > run/deep/frames; echo poses | shardline value put - > run/ref
		shardline save --wait run; touch saved; exec sleep 3600`)
	worker := s.start("work", jobs, "--lease", "1s", "--", script)
	s.awaitFile("saved")
	worker.kill()
	s.ok("work", jobs, "--until-done", "--", script)
	require.Equal(s, "poses\n", s.read("put"))
	s.prints("poses", "value", "get", strings.TrimSpace(s.read("run/ref")))
}

func saveOnSIGTERM(s *shell) {
	s.add("a")
	worker := s.start("work", jobs, "--", s.script(`trap 'printf last > state; shardline save state; exit' TERM; touch started; sleep 3600 & wait`))
	s.awaitFile("started")
	require.Contains(s, worker.signal(syscall.SIGTERM).exits(0), "1 handed back")
	s.resumesFrom("last")
}

func saveAfterNotice(s *shell) {
	s.add("a")
	script := s.script(`trap 'printf noticed > state; shardline save state' USR1; touch started; while :; do sleep 0.05; done`)
	worker := s.start("work", jobs, "--grace", "1h", "--notice-signal", "USR1", "--", script)
	s.awaitFile("started")
	require.Contains(s, worker.signal(syscall.SIGUSR1).exits(0), "0 failed (0 parked), 1 handed back")
	s.resumesFrom("noticed")
}

func noSaveAfterResults(s *shell) {
	s.add("a")
	script := s.script(`set -e; printf 0 > state; shardline save state; echo '("result", 1)'; printf 1 > state; shardline save state`)
	worker := s.start("work", jobs, "--limit", "1", "--", script)
	require.Contains(s, worker.exits(0), "1 failed")
	require.Contains(s, worker.stderr.String(), "already printed results")
	s.resumesFrom("0")
}

func noSaveBehindABuffer(s *shell) {
	if _, err := exec.LookPath("python3"); err != nil || runtime.GOOS != "linux" {
		s.Skip("this needs python3 and Linux")
	}
	s.add("a")
	const program = `import subprocess, sys; open("state", "w").write(sys.argv[1]); subprocess.run(["shardline", "save", "state"]); sys.exit(1)`
	for _, flag := range []string{"-uS", "-S"} {
		worker := s.command(clustertest.Binary(s), "work", jobs, "--limit", "1", "--signal-grace", "0", "--", "python3", flag, "-c", program, "with "+flag)
		worker.Env = append(worker.Env, "PYTHONUNBUFFERED=")
		worker.start().exits(0)
		require.Equal(s, flag == "-S", strings.Contains(worker.stderr.String(), "python -u"))
	}
	s.resumesFrom("with -uS")
}

// childThatSaves fails each job once, after it has saved the job's own string.
const childThatSaves = `echo '{"type":"ready","version":1}' >&3
while read -r job <&3; do
	key() { echo "$job" | sed -n "s/.*\"$1\":\"*\([^\",}]*\).*/\1/p"; }
	if [ -n "$(key saved)" ]; then
		echo "{\"type\":\"done\",\"n\":$(key n),\"outs\":[[\"result\",$(cat "$(key saved)")]]}" >&3
	else
		echo "$job" | sed 's/.*"tuple":\[\([^]]*\)\].*/\1/' > "$SHARDLINE_SCRATCH/state"
		shardline save --claim "$(key claim)" "$SHARDLINE_SCRATCH/state"
		echo "{\"type\":\"fail\",\"n\":$(key n)}" >&3
	fi
done`

func childSaves(s *shell) {
	s.add("a", "b")
	s.ok("work", jobs, "--until-done", "--persistent", "--", s.script(childThatSaves))
	s.sameLines("(\"result\", \"job\", 0, \"a\")\n(\"result\", \"job\", 1, \"b\")", s.ok("scan", `("result", "job", ?int, ?string)`))
}

func savesAtTheGate(s *shell) {
	s.add("a")
	worker := s.start("work", jobs, "--", s.script(`echo "$SHARDLINE_CLAIM:$SHARDLINE_GATE" > new; mv new gate; exec sleep 3600`))
	s.awaitFile("gate")
	setting := strings.SplitN(strings.TrimSpace(s.read("gate")), ":", 3)
	save := func(claim, keys, rest string) string {
		conn, err := net.Dial("unix", setting[2])
		require.NoError(s, err)
		defer conn.Close()
		_, _ = fmt.Fprintf(conn, `{"type":"save","key":%q,"claim":%q,%s}`+"\n%s", setting[1], claim, keys, rest)
		_ = conn.(*net.UnixConn).CloseWrite()
		answer, _ := bufio.NewReader(conn).ReadString('\n')
		return answer
	}
	require.JSONEq(s, `{"type":"saved"}`, save(setting[0], `"size":2,"more":true,"wait":true`, "wh"+`{"type":"save","size":3}`+"\nole"))
	require.Contains(s, save(setting[0], `"size":9`, "torn"), "before its last part")
	require.Contains(s, save(setting[0], `"size":4,"more":true`, "torn"), "before its last part")
	require.Contains(s, save(setting[0], `"size":-1`, ""), "negative")
	require.Contains(s, save("of an earlier job", `"size":5`, "other"), `"code":"claim_lost"`)
	worker.signal(syscall.SIGTERM).exits(0)
	s.resumesFrom("whole")
}

// resumeThroughRelay leaves a job with a large state, and runs a script on it in a worker whose messages may be changed.
func (s *shell) resumeThroughRelay(script string, onRequest func(*process, *wire.Request), onReply func(*wire.Reply)) *process {
	s.add("a")
	s.ok("work", jobs, "--limit", "1", "--signal-grace", "0", "--", s.script(`head -c 100000 /dev/zero > state; shardline save state; exit 1`))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s, err)
	s.Cleanup(func() { _ = listener.Close() })
	worker := s.start("work", jobs, "--limit", "1", "--signal-grace", "0", "--addr", listener.Addr().String(), "--", s.script(script))
	client, err := listener.Accept()
	require.NoError(s, err)
	node, err := net.Dial("tcp", s.cluster.Addrs()[0])
	require.NoError(s, err)
	clustertest.Relay(client, node, func(r *wire.Request) { onRequest(worker, r) }, func(r *wire.Reply) { r.Addrs = nil; onReply(r) })
	return worker
}

func isPiece(r *wire.Reply) bool { return len(r.Tuples) > 0 && len(r.Claims) == 0 }

func stateIsLost(s *shell) {
	const script = `printf "from ${SHARDLINE_SAVED-the start}" > state; shardline save --wait state; exit 1`
	worker := s.resumeThroughRelay(script, func(*process, *wire.Request) {}, func(r *wire.Reply) {
		if isPiece(r) { // as after a recovery
			r.Code, r.Tuples = string(errcode.NoValue), nil
		}
	})
	worker.exits(0)
	require.Contains(s, worker.stderr.String(), "starts from the beginning")
	s.resumesFrom("from the start")
}

func noticeDuringAFetch(s *shell) {
	worker := s.resumeThroughRelay("true", func(worker *process, r *wire.Request) {
		if r.Op == wire.OpGetState {
			_ = worker.Process.Signal(syscall.SIGUSR1)
		}
	}, func(r *wire.Reply) {
		if isPiece(r) {
			r.Code, r.Tuples = string(errcode.Overloaded), nil
		}
	})
	worker.exits(0)
	s.counts(jobs, 1, 0, 0)
}

func refusedSaves(s *shell) {
	s.fails(2, "only a job of", "save", s.write("state", "1"))
	s.add("a")
	child := s.script(`echo '{"type":"ready","version":1,"batch":true}' >&3; read m <&3; read m <&3
		shardline save --claim any state 2> refusal; echo '{"type":"done","n":1}' >&3; read m <&3`)
	s.ok("work", jobs, "--until-done", "--persistent", "--batch", "2", "--batch-wait", "1ms", "--", child)
	require.Contains(s, s.read("refusal"), "a job in a batch cannot save")
}

func TestRestartFiles(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("--state-file needs Linux")
	}
	const idles = "\ntouch $SHARDLINE_START_DIR/started; sleep 3600 & wait"
	runAll(t, map[string]func(*shell){
		"each job has its own": eachJobHasItsOwnFile,
		"bad names":            badStateFiles,
		"a writer is killed":   writerIsKilled,
		"renamed on SIGTERM, after the usual grace": stoppedProgramLeaves("last",
			`trap 'sleep 2.5; printf last > new; mv new state; exit 1' TERM`+idles),
		"written in place on SIGTERM": stoppedProgramLeaves("last", `trap 'printf last > state; exit 0' TERM`+idles),
		"written in place behind a script that has died": stoppedProgramLeaves("last",
			`sh -c 'trap "sleep 0.2; printf last > state; exit" TERM`+idles+`'; echo unreached`),
		"a crash behind a script that has died": stoppedProgramLeaves("",
			`sh -c 'trap "printf half > state; kill -PIPE \$\$" TERM`+idles+`'; echo unreached`),
		"a first part behind a script that has died": stoppedProgramLeaves("",
			`trap 'until [ -s state ]; do sleep 0.01; done; exit 143' TERM
			sh -c 'trap "printf half > state; sleep 1; exit 1" TERM`+idles+`' & wait`),
		"results in Python's buffer": resultsInABuffer,
		"cut short by SIGTERM": stoppedProgramLeaves("",
			`trap 'exit 0' TERM; exec 3> state; printf half >&3`+idles),
		"a crash in the handler": stoppedProgramLeaves("", `trap 'printf half > state; exit 1' TERM`+idles),
		"written after results": stoppedProgramLeaves("",
			`echo '("result", 1)'; printf later > new; mv new state`+idles),
	})
}

func stoppedProgramLeaves(want, script string) func(*shell) {
	return func(s *shell) {
		s.add("a")
		worker := s.start("work", jobs, "--state-file", "state", "--", s.script(script))
		s.awaitFile("started")
		require.Contains(s, worker.signal(syscall.SIGTERM).exits(0), "0 failed (0 parked), 1 handed back")
		s.resumesFrom(want, "--state-file", "state")
	}
}

func eachJobHasItsOwnFile(s *shell) {
	s.add("a", "b", "c")
	script := s.script(`printf $3 >> log; printf "$(cat run/state 2> /dev/null)$3" > new; mv new run/state
		[ "$SHARDLINE_FAILURES" = 1 ] && echo "(\"result\", \"$(cat run/state log)\")"`)
	s.ok("work", jobs, "--until-done", "-j", "3", "--signal-grace", "0", "--state-file", "run/state,log", "--", script)
	s.sameLines("(\"result\", \"aaaa\")\n(\"result\", \"bbbb\")\n(\"result\", \"cccc\")", s.ok("scan", `("result", ?string)`))
}

func resultsInABuffer(s *shell) {
	if _, err := exec.LookPath("python3"); err != nil {
		s.Skip("this needs python3")
	}
	s.add("a")
	const program = `import os; print(("result", 1)); open("new", "w").write("after 1"); os.rename("new", "state"); os._exit(1)`
	worker := s.command(clustertest.Binary(s), "work", jobs, "--limit", "1", "--state-file", "state", "--", "python3", "-c", program)
	worker.Env = append(worker.Env, "PYTHONUNBUFFERED=")
	require.Contains(s, worker.start().exits(0), "1 failed")
	s.resumesFrom("", "--state-file", "state")
}

func writerIsKilled(s *shell) {
	s.add("a")
	script := s.script(`printf whole > state; until [ -e "$SHARDLINE_START_DIR/go" ]; do sleep 0.05; done; exec 3> state; printf half >&3; kill -9 $$`)
	worker := s.start("work", jobs, "--limit", "1", "--state-file", "state", "--", script)
	s.untilPrints(`"saved":{`, "held", jobs, "--json")
	s.write("go", "")
	require.Contains(s, worker.exits(0), "1 failed")
	s.resumesFrom("whole", "--state-file", "state")
}

func badStateFiles(s *shell) {
	for _, name := range []string{"/tmp/state", "../state", "."} {
		s.fails(2, "within the job's scratch folder", "work", jobs, "--state-file", name, "--", "true")
	}
	s.fails(2, "does not go with --persistent", "work", jobs, "--state-file", "state", "--persistent", "--", "true")
	s.fails(2, `"$PWD/./md.py"`, "work", jobs, "--state-file", "state", "--", "sh", s.write("md.py", ""))
}
