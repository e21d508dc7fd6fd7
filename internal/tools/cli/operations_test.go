package cli_test

import (
	"encoding/json"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

const jobs = `("job", ?int, ?string)`

func TestOperations(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"out and take": outAndTake, "request IDs": requestIDs, "blocked take": blockedTake, "closed output": closedOutput,
		"update": update, "claims": claims, "parking": parking, "cancel": cancelJobs, "spaces": manageSpaces,
		"ranges": rangesAndTop, "held": heldJobs, "saved": savedJobs, "status": status, "bad input": badInput,
	})
}

func outAndTake(s *shell) {
	const odd = `("odd", -9223372036854775808, -0.0, nan, 0x00ff, "é\n", true)`
	s.prints("", "out", `('job', 17, 'CCO')`, `["job", 18, "CCN"]`, odd)
	s.start("out", "-").feed("(\"job\", 19, \"C\")\n\n").exits(0)
	s.prints("3", "count", jobs)
	s.prints(odd, "rd", `("odd", ?, ?, ?, ?, ?, ?)`)
	s.prints(`["job",18,"CCN"]`, "rdp", `["job", 18, {"any":"string"}]`, "--json")
	s.prints(`("job", 17, "CCO")`+"\n"+`("job", 18, "CCN")`, "scan", jobs, "--max", "2")
	s.fails(1, "", "rdp", `("job", 17.0, ?string)`)
	s.prints(`("job", 18, "CCN")`, "in", `(?, 18, ?)`)
	s.prints(`("job", 17, "CCO")`+"\n"+`("job", 19, "C")`, "inp", jobs, "--max", "5")
	s.fails(1, "", "inp", jobs)
	s.fails(3, "timed out", "in", jobs, "--timeout", "1s")
	s.fails(3, "timed out", "rd", jobs, "--timeout", "1s")
}

func rangesAndTop(s *shell) {
	const scores = `("r", ?int, ?float)`
	s.ok("out", `("r", 1, -9.5)`, `("r", 2, nan)`, `("r", 3, -11.0)`, `("r", 4, 2.0)`, `("r", 5, -10)`, `("r", 6, -9)`)
	s.prints(`("r", 3, -11.0)`+"\n"+`("r", 5, -10)`, "top", scores, "--field", "2", "--max", "2", "--lowest")
	s.prints(`["r",4,2.0]`, "top", scores, "-n", "1", "--json")
	s.prints(`("r", 6, -9)`, "top", scores, "--by", "1", "-n", "1")
	s.fails(2, "only an int or a float", "top", scores, "--by", "0")
	s.fails(2, "is above", "count", `("r", ?int>5<1, ?float)`)
	s.sameLines("r,1,-9.5\nr,3,-11.0\nr,5,-10", s.ok("export", `("r", ?int, ?float<-9)`))
	s.prints("1", "cancel", `("r", ?int>=2<4, ?float<=0)`)
	s.counts(scores, 3, 0, 0)
}

func requestIDs(s *shell) {
	for range 2 {
		s.ok("out", `("job", 1, "a")`, `("job", 2, "b")`, "--id", "put")
		s.prints(`("job", 1, "a")`, "in", jobs, "--id", "take")
	}
	s.fails(2, "", "out", `("job", 3, "c")`, "--id", "put")
	s.counts(jobs, 1, 0, 0)
}

func blockedTake(s *shell) {
	blockedOn := func(name string) *process {
		p := s.start("in", `("`+name+`", ?int)`)
		s.untilPrints(`{"space":"`+s.space+`","pattern":["`+name+`"`, "status", "--json")
		return p
	}
	woken := blockedOn("wake")
	s.ok("out", `("wake", 1)`)
	require.Equal(s, `("wake", 1)`, woken.exits(0))

	require.Empty(s, blockedOn("stop").signal(syscall.SIGINT).exits(3))
	s.ok("out", `("stop", 1)`)
	s.prints(`("stop", 1)`, "inp", `("stop", ?int)`)
}

func closedOutput(s *shell) {
	s.ok("out", `("job", 1, "a")`)
	reader, writer, err := os.Pipe()
	require.NoError(s, err)
	require.NoError(s, reader.Close())
	p := s.command(clustertest.Binary(s), "in", jobs)
	p.Stdout = writer
	p.start().exits(2)
	require.NoError(s, writer.Close())
	s.counts(jobs, 1, 0, 0)
}

func update(s *shell) {
	const counter = `("n", ?int)`
	s.fails(3, "timed out", "update", counter, "--add", "1", "--timeout", "1s")
	s.prints(`("n", 5)`, "update", counter, "--add", "5", "--initial", `("n", 0)`)
	s.prints(`("n", 3)`, "update", counter, "--add", "-2")
	s.prints(`{"changed":false,"tuple":["n",3]}`, "update", counter, "--keep-max", `("n", 2)`, "--json")
	s.prints(`("n", 2)`, "update", counter, "--keep-min", `("n", 2)`)
	require.Equal(s, `("n", 2)`, s.start("update", counter, "--expect", `("n", 7)`, "--swap", `("n", 8)`).exits(1))
	s.prints(`("n", 8)`, "update", counter, "--expect", `("n", 2)`, "--swap", `("n", 8)`)
	s.prints(`("cutoff", 1)`, "update", `("cutoff", ?int)`, "--set", `("cutoff", 1)`)
	s.prints(`("cutoff", 2)`, "update", `("cutoff", ?int)`, "--set", `("cutoff", 2)`)
	s.prints(`("cutoff", 2)`, "scan", `("cutoff", ?)`)
	s.fails(2, "the new tuple must have the pattern's types", "update", `("cutoff", ?int)`, "--set", `("cutoff", 2.5)`)
	s.fails(2, "", "update", counter, "--add", "9223372036854775807")
	s.fails(2, "", "update", counter, "--add", "1.5")
	s.prints(`("n", 8)`, "scan", counter)
}

func (s *shell) claim(flags ...string) string {
	id, _, _ := strings.Cut(s.ok(append([]string{"claim", jobs}, flags...)...), "\t")
	return id
}

func claims(s *shell) {
	s.ok("out", `("job", 1, "a")`)
	first := s.claim()
	s.counts(jobs, 0, 1, 0)
	s.fails(3, "timed out", "wait", jobs, "--timeout", "1s")
	s.ok("renew", first)
	s.ok("release", first)
	s.fails(2, "claim", "finish", first, `("result", 0)`)

	s.claim("--lease", "1s")
	last := s.claim() // waits for that lease to run out
	s.fails(2, "wildcard", "finish", last, `("result", ?int)`)
	for range 2 {
		s.ok("finish", last, `("result", 1)`, `("best", 2.5, 1)`, `("sum", "a", 4)`, "--keep-max", "best:1", "--add", "sum:2", "--id", "done")
	}
	s.ok("wait", jobs)
	s.prints(`("result", 1)`, "scan", `("result", ?)`)
	s.sameLines(`("best", 2.5, 1)`+"\n"+`("sum", "a", 4)`, s.ok("scan", `(?, ?, ?)`))
}

func parking(s *shell) {
	s.ok("out", `("job", 1, "a")`)
	s.prints("", "fail", s.claim("--tries", "2"))
	s.prints("parked", "fail", s.claim("--tries", "2"), "no\n\x1bway")
	s.fails(5, "parked", "wait", jobs)
	s.prints(`("job", 1, "a") failed 2 times:`+"\n    no\n    \ufffdway", "parked", "list", jobs)
	s.prints("1", "parked", "requeue", jobs)
	s.counts(jobs, 1, 0, 0)
	s.prints(`{"parked":true}`, "fail", s.claim("--tries", "1"), "--json")
	s.prints("1", "parked", "drop", jobs)
	s.counts(jobs, 0, 0, 0)
}

func cancelJobs(s *shell) {
	s.ok("out", `("job", 1, "a")`, `("job", 2, "b")`, `("job", 3, "a")`)
	s.prints("2", "cancel", `("job", ?int, "a")`)
	s.prints(`("job", 2, "b")`, "scan", jobs)
}

func manageSpaces(s *shell) {
	for range 2 {
		s.ok("space", "create", "screen", "--key", "job:1", "--key", "result:1")
	}
	s.fails(2, "screen", "space", "create", "screen", "--key", "job:2")
	require.Contains(s, s.ok("space", "list"), "screen\tjob:1 result:1")
	s.ok("out", `("job", 1, "a")`, "--space", "screen")
	s.prints("0", "count", jobs)
	s.prints("1", "count", jobs, "--space", "screen")
	s.ok("space", "empty", "screen")
	s.prints("0", "count", jobs, "--space", "screen")
	s.ok("space", "drop", "screen")
	s.fails(2, "screen", "count", jobs, "--space", "screen")
	s.fails(2, "screen", "space", "drop", "screen")
}

func status(s *shell) {
	var got admin.Status
	require.NoError(s, json.Unmarshal([]byte(s.ok("status", "--json")), &got))
	require.Len(s, got.Nodes, 3)
	require.Len(s, got.Shards, 8)
	require.ElementsMatch(s, s.cluster.Addrs(), got.Shards[0].Replicas)

	s.ok("out", `("typed", 1.5)`)
	waiter := s.start("in", `("typed", ?int)`)
	s.untilPrints(`Nothing matches ("typed", ?int) in `+s.space+`, because the tuples there are ("typed", ?float)`, "status")
	waiter.kill()
	worker := s.start("work", `("typed", ?int)`, "--until-done", "--", "true")
	worker.exits(4)
	require.Contains(s, worker.stderr.String(), `such as ("typed", 1.5)`)
	s.fails(4, `such as ("typed", 1.5)`, "wait", `("typed", ?int)`)
	require.Contains(s, s.ok("status", "--space", "absent"), "3 of 3 nodes are up")

	watcher := s.command("sh", "-c", "exec shardline status --watch --interval 100ms > watch.txt").start()
	s.until(func() bool { return strings.Count(s.read("watch.txt"), "TIME LEFT") >= 2 })
	watcher.signal(syscall.SIGINT).exits(0)
}

func badInput(s *shell) {
	for cause, args := range map[string][]string{
		"field 1 is a wildcard": {"out", `("job", 1, "a")`, `("job", ?int)`},
		"a string needs quotes": {"in", `(job, ?int)`},
		"limit of 64":           {"out", "(" + strings.Repeat("1,", 65) + ")"},
		"256":                   {"out", `("job", 1, "a")`, "--id", strings.Repeat("x", 257)},
		"the usage is":          {"count"},
		"unknown command":       {"space", "make", "x"},
		"unknown flag":          {"status", "--verbose"},
		"not a claim ID":        {"finish", "17"},
		"such as job:1":         {"space", "create", "x", "--key", "job"},
		"host:port":             {"count", jobs, "--addr", "localhost"},
		"cannot be negative":    {"count", jobs, "--timeout", "-1s"},
		"swap":                  {"update", jobs},
	} {
		s.fails(2, cause, args...)
	}
	s.start("out", "-").feed(numbered("(\"job\", %d, \"a long enough name\")\n", 0, 200_000)).exits(2)
	s.counts(jobs, 0, 0, 0)

	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s, err)
	s.fails(3, "no node could be reached", "count", jobs, "--addr", silent.Addr().String(), "--timeout", "300ms")
	require.NoError(s, silent.Close())
	require.Contains(s, s.ok("--version"), "shardline version")
	require.Contains(s, s.ok("completion", "bash"), "__start_shardline")
}
