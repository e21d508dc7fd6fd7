package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const childResults = `("result", ?int)`

// dialects are the ways in which a child may speak the protocol.
var dialects = []string{"json", "msgpack", "json-queue", "msgpack-queue"}

// child is a shell whose workers run the test's child in one dialect.
type child struct {
	*shell
	dialect string
}

func (c child) arguments(start string, flags ...string) []string {
	program, err := os.Executable()
	require.NoError(c, err)
	return slices.Concat([]string{"work", jobs, "--persistent", "--signal-grace", "50ms"}, flags, []string{"--", program, childArgument, c.dialect, start})
}

func (c child) work(flags ...string) *process { return c.start(c.arguments("", flags...)...) }

// workAhead is work for a slot that goes on at once, though it may be the only one.
func (c child) workAhead(flags ...string) *process { return c.work(append(flags, "--ahead")...) }

// add writes a job for each deed, numbered from 0.
func (s *shell) add(deeds ...string) {
	var lines strings.Builder
	for id, deed := range deeds {
		fmt.Fprintf(&lines, "(\"job\", %d, %q)\n", id, deed)
	}
	s.start("out", "-").feed(lines.String()).exits(0)
}

func (s *shell) has(name string) bool {
	_, err := os.Stat(filepath.Join(s.dir, name))
	return err == nil
}

func (s *shell) awaitFile(name string) { s.until(func() bool { return s.has(name) }) }

// isUntouched requires that this many jobs are waiting, and that none has cost a try or left a result.
func (s *shell) isUntouched(waiting int) {
	s.Helper()
	s.counts(jobs, waiting, 0, 0)
	s.counts(childResults, 0, 0, 0)
	for range waiting {
		require.Contains(s, s.ok("claim", jobs, "--json"), `"failures":0`)
	}
}

// amid puts a deed among enough quick jobs for it to be queued.
func amid(deed string) []string {
	return slices.Concat(slices.Repeat([]string{"ok"}, 1000), []string{deed}, slices.Repeat([]string{"ok"}, 2000))
}

func runInEachDialect(t *testing.T, tests map[string]func(child)) {
	all := map[string]func(*shell){}
	for name, test := range tests {
		for _, dialect := range dialects {
			all[name+"/"+dialect] = func(s *shell) { test(child{s, dialect}) }
		}
	}
	runAll(t, all)
}

func TestPersistentChildren(t *testing.T) {
	runInEachDialect(t, map[string]func(child){
		"done":    finishesAll("ok"),
		"retry":   finishesAll("retry", "--tries", "2"),
		"release": finishesAll("release"),
		"last":    finishesAll("last"),
		"hold":    finishesAll("hold"),

		"fail":                  failsOnlyItsJob("fail", `bad ring\s+on host .*\s+in line 7`),
		"exit":                  failsOnlyItsJob("exit", `(?s)exited with code 0.*last words`),
		"crash":                 failsOnlyItsJob("crash", "killed by SIGKILL"),
		"crash beside a helper": failsOnlyItsJob("crash beside a helper", "exited with code 9"),
		"half an answer":        failsOnlyItsJob("half an answer", "exited with code 0"),
		"hang up":               failsOnlyItsJob("hang up", "killed by SIGTERM"),
		"wildcard":              failsOnlyItsJob("wildcard", "its results were refused"),
		"priority 10":           failsOnlyItsJob("priority 10", "a priority is from 0 to 9"),
		"bad update":            failsOnlyItsJob("bad update", "its results were refused: updates"),
		"not UTF-8":             failsOnlyItsJob("not UTF-8", "its results were refused.*UTF-8"),
		"large tuple":           failsOnlyItsJob("large tuple", "its results were refused"),
		"large message":         failsOnlyItsJob("large message", "larger than the limit"),

		"abort":             endsTheWorker("", "abort", 2, "no licence"),
		"noise":             failsItsLoneJob("noise", "docking"),
		"wrong job":         endsTheWorker("", "wrong job", 2, "answered job 2 when job 1 was next"),
		"misspelt key":      endsTheWorker("", "misspelt key", 2, `unknown key "out"`),
		"wrong type":        endsTheWorker("", "wrong type", 2, `"finish" is no type of answer`),
		"needless skip":     endsTheWorker("", "skip", 2, "has no start_by_ms"),
		"abort at start":    endsTheWorker("abort", "ok", 2, "no licence"),
		"another version":   endsTheWorker("newer", "ok", 2, "ready has version 2"),
		"no ready":          endsTheWorker("not ready", "ok", 2, "and not ready"),
		"exit at start":     endsTheWorker("exit", "ok", 4, "exited with code 3 before it said that it was ready\nno model"),
		"hang at start":     endsTheWorker("hang", "ok", 4, "has not said in 100ms", "--start-limit", "100ms"),
		"never takes a job": endsTheWorker("deaf", "ok", 4, "without taking a job, 3 times in a row"),

		"reads and schedules": readsAndSchedules, "flags for results": flagsForResults, "large job": largeJob, "large results": largeResults,
		"leaves between jobs": leavesBetweenJobs, "lingers": lingers, "time limit": childsTimeLimit, "limit": limitOfJobs,
		"stop": stopsChild, "killed worker": killedWorkerLeavesNoChild, "drain": drains, "held endings": heldEndingsGoBack,
		"own results as reads": childsReadsSeeEarlierResults,
		"slow job":             slowJobKeepsNoOthers, "own calls": childSeesEarlierResults, "queued jobs": childFindsQueuedJobs, "new session": newSessionEndsToo,
	})
}

// startBash starts a worker whose child says that it is ready, and then runs these lines.
func (s *shell) startBash(lines string, flags ...string) *process {
	return s.start(slices.Concat([]string{"work", jobs, "--persistent", "--until-done", "--signal-grace", "50ms", "--tries", "1"}, flags,
		[]string{"--", "bash", "-c", `exec <&3 >&3; echo '{"type":"ready","version":1,"batch":true}'; ` + lines})...)
}

func TestAChildsOwnFaultParksNoJob(t *testing.T) {
	// With a time-out of 0, read only looks whether there is input.
	const neverReads = "until read -t 0; do sleep 0.01; done; exit 1"
	isBroken := func(flags ...string) func(*shell) {
		return func(s *shell) {
			s.add("a", "b")
			worker := s.startBash(neverReads, flags...)
			worker.exits(4)
			require.Contains(s, worker.stderr.String(), "exited with code 1 without reading its job")
			s.isUntouched(2)
		}
	}
	runAll(t, map[string]func(*shell){
		"never reads": isBroken(), "in two slots": isBroken("-j", "2"), "in batches": isBroken("--batch", "2"),
		"a job that no worker reads is parked in the end": func(s *shell) {
			s.add("a")
			s.startBash(neverReads).exits(4)
			s.counts(jobs, 1, 0, 0)
			s.startBash(neverReads, "--allow-parked").exits(0)
			s.counts(jobs, 0, 0, 1)
		},
		"repeated key": func(s *shell) {
			s.add("a")
			s.startBash(`read -r job; echo '{"type":"done","n":1,"n":1}'; read -r job`).exits(2)
			s.isUntouched(1)
		},
	})
}

// finishesAll expects every job to count once, at no cost of a try unless the flags allow one.
func finishesAll(deed string, flags ...string) func(child) {
	return func(c child) {
		c.add(amid(deed)...)
		c.work(append([]string{"--until-done", "-j", "2", "--tries", "1", "--ahead"}, flags...)...).exits(0)
		c.sameLines(numbered("(\"result\", %d)\n", 0, 3001), c.ok("scan", childResults))
		c.prints(`("count", 3001)`, "scan", `("count", ?int)`)
	}
}

func failsOnlyItsJob(deed, cause string) func(child) {
	return func(c child) {
		c.add(amid(deed)...)
		c.work("--until-done", "--allow-parked", "--tries", "1", "--ahead").exits(0)
		c.counts(jobs, 0, 0, 1)
		require.Regexp(c, cause, c.ok("parked", "list", `("job", 1000, ?string)`))
		c.sameLines(numbered("(\"result\", %d)\n", 0, 1000)+numbered("(\"result\", %d)\n", 1001, 3001), c.ok("scan", childResults))
		c.prints(`("count", 3000)`, "scan", `("count", ?int)`)
	}
}

func failsItsLoneJob(deed, cause string) func(child) {
	return func(c child) {
		c.add("ok", deed, "ok")
		c.work("--until-done", "--tries", "1").exits(5)
		require.Contains(c, c.ok("parked", "list", `("job", 1, ?string)`), cause)
		c.counts(childResults, 2, 0, 0)
	}
}

func endsTheWorker(start, deed string, code int, cause string, flags ...string) func(child) {
	return func(c child) {
		c.add(deed)
		worker := c.start(c.arguments(start, flags...)...)
		worker.exits(code)
		require.Contains(c, worker.stderr.String(), cause)
		c.isUntouched(1)
	}
}

func readsAndSchedules(c child) {
	c.ok("out", `("param", 0, 9007199254740993)`, `("param", 1, 2.0)`, `("param", 2, 0x00)`, `("job", 2, "schedules")`, `("next", 0)`)
	c.ok("out", `("job", 0, "reads")`, `("job", 1, "reads")`, "--priority", "3")
	c.work("--until-done", "--read", `["param", {"field":1}, {"any":"any"}]`).exits(0)
	c.sameLines(`("seen", 9007199254740993, 3)`+"\n"+`("seen", 2.0, 3)`, c.ok("scan", `("seen", ?, ?)`))
	c.prints(`("next", 1)`, "inp", `("next", ?int)`)
	require.JSONEq(c, `{"waiting":2,"claimed":1,"parked":0,"delayed":1}`, c.ok("count", `("next", ?int)`, "--json"))
}

func flagsForResults(c child) {
	c.add("best", "best", "schedules")
	c.work("--until-done", "--allow-parked", "--tries", "1", "--keep-max", "best:1", "--results", `("result", ?float)`, "--priority", "4").exits(0)
	c.prints(`("best", 1)`, "scan", `("best", ?)`)
	c.prints(`("count", 2)`, "scan", `("count", ?int)`)
	require.Contains(c, c.ok("claim", `("result", 1.0)`, "--json"), `"priority":4`)
	require.Contains(c, c.ok("parked", "list", jobs), "does not match --results")
}

func childsReadsSeeEarlierResults(c child) {
	c.ok("out", `("steps", 0)`)
	c.add(slices.Concat(amid("ok"), slices.Repeat([]string{"step"}, 20), amid("ok"))...)
	c.workAhead("--until-done", "--read", `("steps", ?int)`, "--keep-max", "steps:1").exits(0)
	c.prints(`("steps", 20)`, "scan", `("steps", ?)`)
}

func largeJob(c child) {
	c.add(slices.Concat(amid(strings.Repeat("C", 1_000_000)), amid(strings.Repeat("N", 1_000_000)))...)
	require.Contains(c, c.workAhead("--until-done").exits(0), "6002 jobs finished, 0 failed")
}

func largeResults(c child) {
	c.add("ok", "large results", "ok")
	require.Contains(c, c.work("--until-done").exits(0), "3 jobs finished, 0 failed")
	want := numbered(`("pose", %d, "`+strings.Repeat(`é\n`, 300_000)+"\")\n", 0, 4)
	require.True(c, want == c.ok("scan", `("pose", ?int, ?string)`)+"\n", "the poses have changed") //nolint:testifylint // too large to print
}

func leavesBetweenJobs(c child) {
	c.add("leave", "leave", "leave", "leave", "leave")
	require.Contains(c, c.work("--until-done", "--ahead=0").exits(0), "5 jobs finished, 0 failed (0 parked), 0 handed back")
}

func lingers(c child) {
	c.add("ok")
	require.Contains(c, c.ok(c.arguments("linger", "--until-done")...), "1 job finished")
}

func (c child) addStubborn(deed string) (watcher *process) {
	watcher = c.watchStubborn()
	c.ok("in", jobs)
	c.add(deed)
	return watcher
}

func childsTimeLimit(c child) {
	watcher := c.addStubborn("stubborn")
	c.work("--until-done", "--allow-parked", "--tries", "1", "--time-limit", "2s").exits(0)
	require.Contains(c, c.ok("parked", "list", jobs), "time limit of 2s")
	watcher.exits(0)
}

func stopsChild(c child) {
	watcher, worker := c.addStubborn("stubborn"), c.work("--lease", "1h")
	c.awaitFile("started")
	require.Contains(c, worker.signal(syscall.SIGTERM).exits(0), "1 handed back")
	watcher.exits(0)
	c.isUntouched(1)
}

func newSessionEndsToo(c child) {
	watcher, worker := c.addStubborn("new session"), c.work()
	c.awaitFile("started")
	worker.signal(syscall.SIGTERM).exits(0)
	watcher.exits(0)
}

func killedWorkerLeavesNoChild(c child) {
	watcher, worker := c.addStubborn("stubborn"), c.work()
	c.awaitFile("started")
	worker.kill()
	watcher.exits(0)
}

func limitOfJobs(c child) {
	c.add("ok", "fail", "ok")
	require.Contains(c, c.work("--limit", "2", "--tries", "1").exits(0), "1 job finished, 1 failed")
	c.add(amid("ok")...)
	require.Contains(c, c.work("--limit", "100", "-j", "3").exits(0), "100 jobs finished, 0 failed (0 parked), 0 handed back")
	require.Contains(c, c.work("--limit", "1", "-j", "3", "--ahead=0").exits(0), "1 job finished, 0 failed (0 parked), 0 handed back")
	c.counts(childResults, 102, 0, 0)
	require.Contains(c, c.ok("count", jobs, "--json"), `"claimed":0`)
}

// drains has one job running and one waiting for its read. The second's return shows that the worker has had the signal.
func drains(c child) {
	c.add("wait", "ok")
	c.ok("out", `("param", 0)`)
	worker := c.work("-j", "2", "--read", `("param", @1)`)
	c.awaitFile("waiting")
	c.untilPrints(`"claimed":2`, "count", jobs, "--json")
	worker.signal(syscall.SIGUSR1)
	c.untilPrints(`"waiting":1`, "count", jobs, "--json")
	c.write("go", "")
	require.Contains(c, worker.exits(0), "1 job finished")
	c.counts(jobs, 1, 0, 0)
}

func heldEndingsGoBack(c child) {
	c.add("hold", "hold and fail", "hold", "wait")
	worker := c.workAhead("--signal-grace", "1h")
	c.awaitFile("waiting")
	require.Contains(c, worker.signal(syscall.SIGTERM).exits(0), "4 handed back")
	c.isUntouched(4)
}

func slowJobKeepsNoOthers(c child) {
	c.add(amid("wait")...)
	worker := c.workAhead("--until-done")
	c.awaitFile("waiting")
	c.untilPrints(`"claimed":1,`, "count", jobs, "--json")
	c.write("go", "")
	require.Contains(c, worker.exits(0), "3001 jobs finished, 0 failed (0 parked), 0 handed back")
	c.prints(`("count", 3001)`, "scan", `("count", ?int)`)
	if !strings.HasSuffix(c.dialect, "queue") {
		require.False(c, c.has("queued"))
	}
}

func childFindsQueuedJobs(c child) {
	c.add(amid("take the next")...)
	require.Contains(c, c.workAhead("--until-done").exits(0), "3000 jobs finished, 0 failed")
	c.counts(`("result", 1001)`, 0, 0, 0)
}

func childSeesEarlierResults(c child) {
	c.add(slices.Concat(amid("look"), []string{"look and hold", "look and hold"}, amid("look"))...)
	c.workAhead("--until-done", "--signal-grace", "500ms").exits(0)
	c.prints(strings.TrimSpace(strings.Repeat("(\"missed\", 0)\n", 4)), "scan", `("missed", ?int)`)
}

func TestPersistentCampaignSurvivesTheLossOfANodeAndWorkers(t *testing.T) {
	t.Parallel()
	s := newShell(t, startCluster(t))
	stored := func() int { count, _ := strconv.Atoi(s.ok("count", childResults)); return count }
	work := func(dialect string) *process {
		return child{s, dialect}.work("-j", "3", "--lease", "1s", "--until-done", "--signal-grace", "500ms")
	}
	// The job that waits keeps the campaign from ending before the faults.
	deeds := append(slices.Repeat([]string{"hold", "ok"}, 15_000), "wait")
	s.add(deeds...)
	killed, stopped, survivor := work("json-queue"), work("msgpack-queue"), work("json")
	s.until(func() bool { return stored() >= 1000 })
	s.cluster.Kill(s.busiestNode())
	killed.kill()
	stopped.signal(syscall.SIGTERM)
	s.write("go", "")
	survivor.exits(0)
	_ = stopped.Wait() // its code depends on whether it had finished a job
	require.Equal(t, len(deeds), stored())
	s.prints(fmt.Sprintf(`("count", %d)`, len(deeds)), "scan", `("count", ?int)`)
	s.sameLines(numbered("(\"result\", %d)\n", 0, len(deeds)), s.ok("scan", childResults))
}
