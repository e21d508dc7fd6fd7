package cli_test

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
	"github.com/shardline/shardline/internal/tools/worker/cloud"
)

func TestNoticeOfPreemption(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"a job ends within its grace":   jobEndsWithinItsGrace,
		"a job outlasts its grace":      jobOutlastsItsGrace,
		"the allocation ends":           allocationEnds,
		"a signal during the grace":     signalDuringTheGrace,
		"late signal":                   lateSignal("--grace", "1h"),
		"the cloud's deadline":          cloudsDeadline,
		"a job finds the file":          jobFindsTheNoticeFile,
		"a program exits on its signal": programExitsOnItsNoticeSignal,
		"a child dies of its signal":    childDiesOfItsNoticeSignal,
		"notice during the start":       noticeDuringTheStart,
		"bad flags":                     badNoticeFlags,
	})
}

// patientScript ends once there is a file "go". When it is stopped, it passes half its results off as all.
const patientScript = `trap "exit 0" TERM; echo "('result', $2)"; echo > started.$3; until [ -e go ]; do sleep 0.05; done; echo "('rest', $2)"`

func (s *shell) startPatientWorker(flags ...string) *process {
	s.add("a", "b", "c")
	worker := s.start(append(append([]string{"work", jobs, "-j", "2"}, flags...), "--", s.script(patientScript))...)
	s.awaitFile("started.a")
	s.awaitFile("started.b")
	return worker
}

func jobEndsWithinItsGrace(s *shell) {
	// The third job waits for its read, so its return shows that the notice has come.
	s.ok("out", `("param", 0)`, `("param", 1)`)
	worker := s.startPatientWorker("--grace", "1h", "-j", "3", "--read", `("param", @1)`)
	s.untilPrints(`"claimed":3`, "count", jobs, "--json")
	worker.signal(syscall.SIGUSR1)
	s.untilPrints(`"waiting":1`, "count", jobs, "--json")
	s.write("go", "")
	require.Contains(s, worker.exits(0), "2 jobs finished")
	s.counts(jobs, 1, 0, 0)
	s.counts(`("rest", ?int)`, 2, 0, 0)
}

func noticeDuringTheStart(s *shell) {
	worker := s.command(clustertest.Binary(s), "work", jobs, "--timeout", "20s", "--", "true")
	trace, writer, err := os.Pipe()
	require.NoError(s, err)
	defer trace.Close()
	worker.Env, worker.Stderr = append(worker.Env, "GODEBUG=inittrace=1"), writer
	worker.start()
	require.NoError(s, writer.Close())
	for lines := bufio.NewScanner(trace); lines.Scan() && !strings.Contains(lines.Text(), "topology/catalog"); {
	}
	worker.signal(syscall.SIGUSR1).exits(0)
}

func jobOutlastsItsGrace(s *shell) {
	worker := s.startPatientWorker("--grace", "100ms")
	require.Contains(s, worker.signal(syscall.SIGUSR1).exits(0), "0 jobs finished, 0 failed (0 parked), 2 handed back")
	s.isUntouched(3)
}

func allocationEnds(s *shell) {
	s.add("a", "b", "c")
	worker := s.start("work", jobs, "--until-done", "--stop-after", "1s", "--grace", "100ms", "--", s.script(patientScript))
	worker.exits(3)
	require.Contains(s, worker.stderr.String(), "stopped before the campaign was done")
	s.isUntouched(3)
}

func signalDuringTheGrace(s *shell) {
	worker := s.startPatientWorker("--grace", "1h").signal(syscall.SIGUSR1)
	require.Contains(s, worker.signal(syscall.SIGTERM).exits(0), "0 jobs finished, 0 failed (0 parked), 2 handed back")
	s.isUntouched(3)
}

// startOnCloud starts a worker whose only metadata service is a mock. That gives two seconds of notice once there is a file "started.a".
func (s *shell) startOnCloud(name string, args ...string) *process {
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPut:
			_, _ = fmt.Fprint(w, "token")
		case s.has("started.a"):
			_, _ = fmt.Fprintf(w, `{"action": "terminate", "time": %q}`, time.Now().UTC().Add(2*time.Second).Format(time.RFC3339))
		default:
			http.NotFound(w, r)
		}
	}))
	s.Cleanup(mock.Close)
	worker := s.command(clustertest.Binary(s), append([]string{"work", jobs, "--notice", name}, args...)...)
	worker.Env = append(worker.Env, cloud.AddressVariable+"="+mock.URL)
	return worker.start()
}

func cloudsDeadline(s *shell) {
	s.add("a", "b")
	worker := s.startOnCloud("aws", "--grace", "1h", "--", s.script(patientScript))
	require.Contains(s, worker.exits(0), "0 jobs finished, 0 failed (0 parked), 1 handed back")
	require.Contains(s, worker.stderr.String(), "the cloud has given notice")
	s.isUntouched(2)
}

func jobFindsTheNoticeFile(s *shell) {
	s.add("a", "b")
	worker := s.start("work", jobs, "--", s.script(`[ -e "$SHARDLINE_NOTICE" ] && exit 1; touch started; until [ -e "$SHARDLINE_NOTICE" ]; do sleep 0.05; done`))
	s.awaitFile("started")
	require.Contains(s, worker.signal(syscall.SIGUSR1).exits(0), "1 job finished, 0 failed")
}

func programExitsOnItsNoticeSignal(s *shell) {
	s.add("a")
	worker := s.start("work", jobs, "--notice-signal", "usr2", "--", s.script(`trap "touch heard; exit 0" USR2; `+patientScript))
	s.awaitFile("started.a")
	require.Contains(s, worker.signal(syscall.SIGUSR1).exits(0), "0 jobs finished, 0 failed (0 parked), 1 handed back")
	require.True(s, s.has("heard"))
	s.isUntouched(1)
}

func childDiesOfItsNoticeSignal(s *shell) {
	s.add("a")
	child := s.script(`echo '{"type":"ready","version":1}' >&3; read job <&3; touch started; read next <&3`)
	worker := s.start("work", jobs, "--persistent", "--notice-signal", "USR2", "--", child)
	s.awaitFile("started")
	require.Contains(s, worker.signal(syscall.SIGUSR1).exits(0), "0 jobs finished, 0 failed (0 parked), 1 handed back")
	s.isUntouched(1)
}

func badNoticeFlags(s *shell) {
	worker := s.startOnCloud("ec2", "--", "true")
	worker.exits(2)
	require.Contains(s, worker.stderr.String(), "aws, gcp or azure")
	s.fails(2, "such as USR1", "work", jobs, "--notice-signal", "KILL", "--", "true")
}

func TestAWorkerLeavesAnUnreachableCluster(t *testing.T) {
	t.Parallel()
	s := newShell(t, startCluster(t))
	worker := s.startPatientWorker("--exit-when-unreachable", "1s")
	s.cluster.Stop()
	worker.exits(3)
	require.Contains(t, worker.stderr.String(), "out of reach for 1s")
	s.fails(3, "the worker has left", "work", jobs, "--exit-when-unreachable", "100ms", "--", "true")
}
