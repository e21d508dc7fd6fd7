package cli_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestFiles(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"load twice": loadTwice, "grown and edited": grownAndEdited, "broken file": brokenFile, "several files": severalFiles,
		"slow pipe": slowPipe, "load during a wait": loadDuringWait, "killed pipe": killedPipe, "export": export, "top": top, "drain": drain,
		"drain after a full disk": drainAfterFullDisk, "drain replays old answers": drainReplaysOldAnswers,
		"files agree": filesAgree, "concurrent loads share no number": concurrentLoadsShareNoNumber, "interrupted again": interruptedAgain,
		"paused pipe": pausedPipe, "pipe without a name": pipeWithoutName, "silent pipe": silentPipe,
		"ints beside floats": intsBesideFloats, "signals to a take": signalsToATake, "abandon": abandonSparesARunningLoad,
	})
}

func rows(first, end int) string     { return numbered("%d,CCO\n", first, end) }
func exported(first, end int) string { return numbered("job,%d,CCO\n", first, end) }

func loadTwice(s *shell) {
	file := s.write("jobs.csv", "id,smiles\n"+rows(0, 3))
	s.prints(`("job", 0, "CCO")`+"\n"+`("job", 1, "CCO")`+"\n"+`("job", 2, "CCO")`, "load", file, "--as", "job", "--dry-run")
	s.counts(jobs, 0, 0, 0)
	s.prints(jobs, "load", file, "--as", "job")
	s.ok("inp", jobs)
	s.prints(jobs, "load", file, "--as", "job")
	require.Contains(s, s.start("load", "--as", "job", "--json").feed("0;CCO\r\n1;CCO\r\n2;CCO").exits(0), `"already_loaded":3`)
	s.sameLines(exported(1, 3), s.ok("export", jobs))
	for copies := range 2 {
		s.ok("load", file, "--as", "job", "--again")
		s.counts(jobs, 5+3*copies, 0, 0)
	}
	s.prints(`("job", ?int, ?string, ?string)`, "load", file, "--as", "job", "--number", "--types", "string,any")
	s.prints(`("job", 2, "2", "CCO")`, "rd", `("job", 2, ?, ?)`)
	s.ok("space", "empty", s.space)
	s.ok("load", file, "--as", "job")
	s.counts(jobs, 3, 0, 0)
}

func grownAndEdited(s *shell) {
	load := func(content string) []string { return []string{"load", s.write("jobs.csv", content), "--as", "job"} }
	for _, end := range []int{30_000, 30_001, 60_000, 30_000} {
		s.ok(load(rows(0, end))...)
	}
	s.fails(2, "earlier version", load(rows(1, 60_001))...)
	s.fails(2, "earlier version", load(rows(0, 59_000)+rows(59_001, 60_001))...)
	s.fails(2, `this one is ("job", ?float, ?string)`, load(rows(0, 60_000)+"0.5,CCO\n")...)
	s.ok(load(rows(60_000, 60_010))...) // the same name, but another file
	s.sameLines(exported(0, 60_010), s.ok("export", jobs))

	s.ok("cancel", jobs)
	s.ok(append(load(rows(60_001, 60_010)), "--again")...)
	s.ok(load(rows(60_001, 60_020))...)
	s.sameLines(exported(60_001, 60_020), s.ok("export", jobs))
}

func brokenFile(s *shell) {
	s.fails(2, "jobs.csv: line 100001: the row has 1 of", "load", s.write("jobs.csv", rows(0, 100_000)+"7"), "--as", "job")
	s.start("load", "--as", "job").feed(rows(0, 100_000) + "7").exits(2)
	s.fails(2, "--as job", "load", s.write("plain.csv", rows(0, 3)))
	s.fails(2, "no such file", "load", "absent.csv", "--as", "job")
	s.fails(2, "is a folder with no file", "load", s.TempDir(), "--as", "job")
	s.fails(2, "--columns", "load", s.write("wide.csv", strings.Repeat("1,", 63)+"1"), "--as", "job")
	s.prints("", "load", s.write("empty.csv", ""), "--as", "job")
	s.counts(jobs, 0, 0, 0)
	s.finishAndWait(`("job", 1, "C")`)
}

func severalFiles(s *shell) {
	args := []string{"load", s.write("a.csv", rows(0, 3)), s.write("b.csv", rows(3, 6)+"x"), "--as", "job"}
	s.fails(2, "b.csv: line 4", args...)
	s.counts(jobs, 0, 0, 0)
	s.write("b.csv", rows(3, 6))
	s.prints(jobs, append(args, "a.csv")...)
	s.sameLines(exported(0, 6), s.ok("export", jobs))
	s.ok("cancel", jobs)
	s.ok("wait", jobs)
}

func filesAgree(s *shell) {
	const pattern = `("job", ?int, ?string, ?float)`
	load := func(paths ...string) []string { return append([]string{"load", "--as", "job", "--number"}, paths...) }
	s.prints(pattern, load(s.write("a.csv", "smiles,mw\nCCO,46\n"), s.write("b.csv", "MW,SMILES\n44.1,CCC\n"))...)
	s.prints(pattern, load(s.write("c.csv", "mw,smiles\n45,CCN\n"))...)
	s.prints(pattern, load(s.write("a.csv", "smiles,mw\nCCO,46\nCO,32\n"), "b.csv", "c.csv")...)
	s.fails(2, `this one has ["smiles" "logp"]`, load(s.write("d.csv", "smiles,logp\nCCCC,2.9\n"))...)
	s.fails(2, `this one is ("job", ?int, ?string, ?string)`, load(s.write("e.csv", "smiles,mw\nCCCC,heavy\n"))...)
	s.fails(2, "has its molecules in column 1", load(s.write("f.csv", "58,CCCC\n"))...)
	s.fails(2, "--number", "load", "c.csv", "--as", "job")
	s.prints(pattern, load("d.csv", "--columns", "smiles,logp")...)
	s.sameLines("job,0,CCO,46.0\njob,1,CCC,44.1\njob,2,CCN,45.0\njob,3,CO,32.0\njob,4,CCCC,2.9", s.ok("export", pattern))
}

func concurrentLoadsShareNoNumber(s *shell) {
	var loads []*process
	for i := range 6 {
		loads = append(loads, s.startPipedLoad("--number").feed(rows(3*i, 3*i+3)))
	}
	for _, p := range loads {
		require.NoError(s, p.stdin.Close())
	}
	for _, p := range loads {
		p.exits(0)
	}
	var numbers []string
	for line := range strings.Lines(s.ok("export", `("job", ?int, ?int, ?string)`)) {
		numbers = append(numbers, strings.Split(line, ",")[1])
	}
	s.sameLines(numbered("%d\n", 0, 18), strings.Join(numbers, "\n"))
}

// killAfterTwoBatches runs a load through a relay, which keeps all its later batches from the cluster.
func (s *shell) killAfterTwoBatches(args ...string) {
	s.relayed(func(p *process, batch int) {
		if batch > 2 {
			_ = p.Process.Kill()
			<-s.Context().Done()
		}
	}, args...).exits(-1)
}

// relayed starts a load, and calls before with the number of each batch, from 1, before that is passed on.
func (s *shell) relayed(before func(p *process, batch int), args ...string) *process {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s, err)
	s.Cleanup(func() { _ = listener.Close() })
	p := s.start(append(args, "--addr", listener.Addr().String())...)
	var batches atomic.Int64
	go func() { // A load whose batch is held for long connects again.
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			node, err := net.Dial("tcp", s.cluster.Addrs()[0])
			if err != nil {
				_ = client.Close()
				continue
			}
			clustertest.Relay(client, node, func(r *wire.Request) {
				if r.Op == wire.OpOut && r.Area == wire.Waiting {
					before(p, int(batches.Add(1)))
				}
			}, func(r *wire.Reply) { r.Addrs = nil }) // Advice would lead around the relay.
		}
	}()
	return p
}

func abandonSparesARunningLoad(s *shell) {
	s.startPipedLoad().kill()
	writing, abandoned := make(chan bool, 1), make(chan bool)
	load := s.relayed(func(_ *process, batch int) {
		if batch == 1 {
			writing <- true
		}
		<-abandoned
	}, "load", s.write("a.csv", rows(0, 3)), "--as", "job")
	s.until(func() bool { return len(writing) > 0 })
	s.ok("load", "--abandon", "--as", "job")
	status := s.ok("status", "--json")
	close(abandoned)
	load.exits(0)
	require.Contains(s, status, `a.csv"}]`)
	require.NotContains(s, status, `"unfinished_loads":[{"as":"job","file":"stdin"}`)
	s.prints("3", "cancel", jobs)
	s.ok("wait", jobs)
}

func interruptedAgain(s *shell) {
	const total = 4 + limits.RequestTuples // No one request can hold the second file.
	args := []string{"load", s.write("a.csv", rows(0, 3)), s.write("b.csv", rows(3, total)), "--as", "job"}
	s.ok(args...)
	s.ok("cancel", jobs)
	s.killAfterTwoBatches(append(args, "--again")...)
	s.ok("rd", `("job", 3, "CCO")`)
	require.Contains(s, s.ok("status", "--json"), "unfinished_loads")
	require.NoError(s, os.Mkdir(filepath.Join(s.dir, "moved"), 0o700))
	s.ok("load", s.write("moved/b.csv", s.read("b.csv")), s.write("moved/a.csv", s.read("a.csv")), "--as", "job", "--again")
	s.sameLines(exported(0, total), s.ok("export", jobs))
	s.ok("cancel", jobs)
	s.ok("wait", jobs)

	// The marker of a loader that was killed earlier makes the next one pause after its last row.
	s.startPipedLoad().kill()
	p := s.start("load", "--as", "job", "--again").feed(rows(0, 2))
	require.NoError(s, p.stdin.Close())
	s.untilPrints(`"waiting":2`, "count", jobs, "--json")
	p.kill()
	s.start("load", "--as", "job", "--again").feed(rows(0, 2)).exits(0)
	s.prints("2", "cancel", jobs)
	s.ok("wait", jobs)
}

func (s *shell) startPipedLoad(flags ...string) *process {
	p := s.start(append([]string{"load", "--as", "job"}, flags...)...)
	s.untilPrints(`"unfinished_loads":[{"as":"job","file":"stdin"}]`, "status", "--json")
	return p
}

func slowPipe(s *shell) {
	slow := s.startPipedLoad().feed(rows(0, 2))
	worker := s.start("work", jobs, "--until-done", "--json", "--", "true")
	s.start("load", "--as", "job").feed(rows(10, 13)).exits(0)
	s.finishAndWait(`("other", 1)`)
	s.fails(3, "timed out", "wait", jobs, "--timeout", "1s")
	slow.feed(rows(2, 4)).exits(0)
	require.Contains(s, worker.exits(0), `"finished":7`)

	// A load that is stopped is unfinished, as a killed one is.
	stopped := s.startPipedLoad().signal(syscall.SIGINT)
	_ = stopped.Wait() // with its input still open
	require.Equal(s, 3, stopped.ProcessState.ExitCode())
	s.fails(3, "timed out", "wait", jobs, "--timeout", "1s")
	s.ok("load", "--abandon", "--as", "job")
	s.ok("wait", jobs)
}

func loadDuringWait(s *shell) {
	s.ok("out", `("job", 0, "CCO")`)
	worker := s.start("work", jobs, "--until-done", "--json", "--", s.script(`shardline rd '("go", 1)'`))
	s.untilPrints(`"claimed":1`, "count", jobs, "--json")
	load := s.startPipedLoad()
	s.ok("out", `("go", 1)`)
	s.untilPrints(`"claimed":0`, "count", jobs, "--json")
	s.fails(3, "timed out", "wait", jobs, "--timeout", "1s")
	load.feed(rows(1, 3)).exits(0)
	require.Contains(s, worker.exits(0), `"finished":3`)
}

func pausedPipe(s *shell) {
	paused := s.startPipedLoad().signal(syscall.SIGSTOP)
	s.start("load", "--as", "job").feed(rows(0, 3)).exits(0)
	s.ok("cancel", jobs)
	s.fails(3, "timed out", "wait", jobs, "--timeout", "1s")
	paused.signal(syscall.SIGCONT).exits(0)
	s.ok("wait", jobs)
}

func pipeWithoutName(s *shell) {
	slow := s.start("load").feed("kind,id,smiles\n" + exported(0, 3))
	s.untilPrints(`"unfinished_loads":[{"as":"job","file":"stdin"}]`, "status", "--json")
	s.fails(3, "timed out", "wait", jobs, "--timeout", "1s")
	slow.exits(0)
	s.prints("3", "cancel", jobs)
	require.NotContains(s, s.ok("status", "--json"), "unfinished_loads")
}

func silentPipe(s *shell) {
	const nameless = `"unfinished_loads":[{"as":"","file":"stdin"}]`
	slow := s.start("load")
	s.untilPrints(nameless, "status", "--json")
	s.fails(3, "timed out", "wait", jobs, "--timeout", "200ms")
	slow.feed(exported(0, 3))
	s.untilPrints(`"unfinished_loads":[{"as":"job","file":"stdin"}]`, "status", "--json")
	s.finishAndWait(`("other", 1)`)
	slow.exits(0)
	s.prints("3", "cancel", jobs)

	for _, end := range []func(){func() { s.ok("load", "--abandon") }, func() { s.start("load").feed(exported(0, 3)).exits(0) }} {
		killed := s.start("load")
		s.untilPrints(nameless, "status", "--json")
		killed.kill()
		s.fails(3, "timed out", "wait", jobs, "--timeout", "200ms")
		end()
		s.ok("wait", jobs)
	}
}

func killedPipe(s *shell) {
	s.startPipedLoad().kill()
	s.fails(3, "timed out", "wait", jobs, "--timeout", "1s")
	s.start("load", "--as", "job").feed(rows(-3, 0)).exits(0)
	s.prints("3", "cancel", jobs)
	s.ok("wait", jobs)

	// This loader is killed while it checks its file, and the file is then moved.
	s.write("big.csv", rows(0, manyRows))
	checking := s.start("load", "big.csv", "--as", "job")
	s.until(func() bool { return strings.Contains(s.ok("status"), "big.csv") || s.ok("count", jobs) != "0" })
	_ = checking.Process.Kill() // it may have got further
	_ = checking.Wait()
	require.NoError(s, os.Rename(filepath.Join(s.dir, "big.csv"), filepath.Join(s.dir, "moved.csv")))
	s.ok("load", "moved.csv", "--as", "job")
	s.prints(fmt.Sprint(manyRows), "cancel", jobs)
	s.ok("wait", jobs)

	require.NoError(s, syscall.Mkfifo(filepath.Join(s.dir, "fifo"), 0o600))
	unopened := s.start("load", "fifo", "--as", "job")
	s.untilPrints(`fifo" as "job" is unfinished`, "status")
	s.untilPrints(`In the space "`+s.space+`": The load of`, "status", "--space", "default")
	unopened.kill()
	s.ok("load", "--abandon", "--as", "job")
	s.ok("wait", jobs)
}

func export(s *shell) {
	const results = `("r", ?int, ?string, ?float)`
	s.ok("out", `("r", 1, "=cmd", -7.0)`, `("r", 2, "007", nan)`)
	s.prints("r,1,\"'=cmd\",-7.0\nr,2,\"007\",NaN", "export", results)
	s.prints(`["r",1,"=cmd",-7.0]`+"\n"+`["r",2,"007",{"float":"nan"}]`, "export", results, "--json")
	s.prints("wrote 2 tuples to r.jsonl.gz", "export", results, "-o", "r.jsonl.gz", "--names", "kind,id,text,score")
	before := s.ok("scan", results)
	s.ok("cancel", results)
	s.prints(results, "load", "r.jsonl.gz")
	s.prints(before, "scan", results)

	s.fails(2, "needs --output", "export", results, "--drain")
	s.fails(2, "2 names for the pattern's 4", "export", results, "--names", "a,b")
	s.fails(2, "no such file", "export", results, "--drain", "-o", "absent/r.csv")
	s.fails(2, "not a plain file", "export", results, "--drain", "-o", os.DevNull)
	s.fails(2, "cannot write the format", "export", results, "--format", "xlsx")
	s.counts(results, 2, 0, 0)
}

func top(s *shell) {
	const results = `("r", ?int, ?float)`
	s.start("out", "-").feed(`("r", -1, nan)` + "\n" + numbered("(\"r\", %[1]d, -%[1]d.5)\n", 0, 100) + `("r", 100, 3.0)`).exits(0)
	s.prints("r,100,3.0\nr,0,-0.5\nr,1,-1.5", "export", results, "--top", "3")
	s.prints("r,99,-99.5\nr,98,-98.5", "export", results, "--top", "2", "--lowest")
	s.prints("r,-1,NaN\nr,0,-0.5", "export", results, "--top", "2", "--by", "1", "--lowest")
	require.True(s, strings.HasSuffix(s.ok("export", results, "--top", "500"), "r,99,-99.5\nr,-1,NaN"))
	s.fails(2, "must be ?int or ?float", "export", results, "--top", "1", "--by", "0")
}

func drain(s *shell) {
	for round := range 2 {
		s.start("load", "--as", "job").feed(rows(3*round, 3*round+3)).exits(0)
		s.prints("wrote 3 tuples to out.csv", "export", jobs, "--drain", "-o", "out.csv", "--names", "kind,id,smiles")
		s.counts(jobs, 0, 0, 0)
	}
	require.Equal(s, "kind,id,smiles\n"+exported(0, 6), s.read("out.csv"))
	s.fails(2, "cannot be added to", "export", jobs, "--drain", "-o", s.write("old.parquet", "PAR1"))
}

// The takes that were in flight at the failure found nothing, and say so again when they are repeated.
func drainAfterFullDisk(s *shell) {
	s.start("load", "--as", "job").feed(rows(0, 1000)).exits(0)
	s.command("sh", "-c", `trap '' XFSZ; ulimit -f 4; exec shardline export "$0" --drain -o out.csv`, jobs).start().exits(4)
	s.start("load", "--as", "job").feed(rows(1000, 100_000)).exits(0)
	s.prints("wrote 100000 tuples to out.csv", "export", jobs, "--drain", "-o", "out.csv")
	s.sameLines(exported(0, 100_000), s.read("out.csv"))
	s.counts(jobs, 0, 0, 0)
}

// A saved state that is put back makes every take of the first round a replay.
func drainReplaysOldAnswers(s *shell) {
	s.start("load", "--as", "job").feed(rows(0, 1000)).exits(0)
	s.command("sh", "-c", `trap '' XFSZ; ulimit -f 4; exec shardline export "$0" --drain -o out.csv`, jobs).start().exits(4)
	var state map[string]any
	require.NoError(s, json.Unmarshal([]byte(s.read("out.csv.drain")), &state))
	s.ok("out", `("job", 1000.5, "CCO")`)
	s.prints("wrote 1001 tuples to out.csv", "export", jobs, "--drain", "-o", "out.csv")

	state["id"] = "another"
	saved, err := json.Marshal(state)
	require.NoError(s, err)
	s.write("out.csv", "") // as it was when the state was saved
	s.write("out.csv.drain", string(saved))
	s.prints("wrote 0 tuples to out.csv", "export", jobs, "--drain", "-o", "out.csv")
	// Takes that found nothing are repeated from here, as after a kill before the last save.
	state["take"], state["acknowledged"] = 5, 5
	saved, err = json.Marshal(state)
	require.NoError(s, err)
	s.write("out.csv", "") // as it was when the state was saved
	s.write("out.csv.drain", string(saved))
	s.ok("out", `("job", 1, "CCN")`)
	s.prints("wrote 1 tuple to out.csv", "export", jobs, "--drain", "-o", "out.csv")
	s.counts(jobs, 0, 0, 0)
}

func intsBesideFloats(s *shell) {
	const all = "r,0,-7.5\nr,1,-11\nr,2,-8.25"
	s.ok("out", `("r", 0, -7.5)`, `("r", 1, -11)`, `("r", 2, -8.25)`, `("r", 3, "-9,5")`, `("r", 4)`)
	for _, pattern := range []string{`("r", ?int, ?float)`, `("r", ?int, ?int)`} {
		s.prints("r,1,-11\nr,2,-8.25", "export", pattern, "--top", "2", "--lowest")
		p := s.start("export", pattern)
		s.sameLines(all, p.exits(0))
		require.Contains(s, p.stderr.String(), `("r", 3, "-9,5") are left out`)
		require.Contains(s, p.stderr.String(), `left out 1 tuple of the form ("r", ?int)`)
	}
	s.prints("r,1,-11", "export", `("r", ?int, ?int)`, "--strict-types")
	s.ok("export", `("r", ?int, ?int)`, "--drain", "-o", "r.parquet")
	s.counts(`("r", ?, ?)`, 1, 0, 0)
	scores, err := parquet.ReadFile[struct {
		Score float64 `parquet:"field2"`
	}](filepath.Join(s.dir, "r.parquet"))
	require.NoError(s, err)
	require.Equal(s, "[{-7.5} {-8.25} {-11}]", fmt.Sprint(scores))

	s.ok("out", `("n", 9007199254740993)`, `("n", 9007199254740992.0)`, `("n", 9223372036854775807)`, `("n", 9223372036854775806)`)
	s.prints("n,9223372036854775807\nn,9223372036854775806\nn,9007199254740993", "export", `("n", ?int)`, "--top", "3")
	s.fails(2, "would round", "export", `("n", ?int)`, "-o", "n.parquet")
	s.prints("wrote 4 tuples to n.parquet", "export", `("n", ?int)`, "--drain", "-o", "n.parquet")
}

// A take that a signal killed outright would have no exit code, and no chance to print what it had won.
func signalsToATake(s *shell) {
	// Under nohup, children would inherit an ignored SIGHUP. A signal that is caught here has its default action in them.
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	defer signal.Stop(hangUps)
	for _, ending := range []syscall.Signal{syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGTERM} {
		pattern := fmt.Sprintf(`("signal%d", ?int)`, ending)
		p := s.start("in", pattern)
		s.untilPrints(fmt.Sprint("signal", int(ending)), "status")
		p.signal(ending).signal(ending).exits(3)
	}
}

// manyRows take long enough to load or drain for a kill to land in the middle.
const manyRows = 1_000_000

func (s *shell) size(name string) int64 {
	info, err := os.Stat(filepath.Join(s.dir, name))
	if err != nil {
		return 0
	}
	return info.Size()
}

func TestKilledLoadsAndDrainsLoseAndRepeatNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for output, spaceFlags := range map[string][]string{"out.csv": {"--key", "job:1"}, "out.parquet": nil} {
		s := newShell(t, cluster, spaceFlags...)
		load := []string{"load", s.write("jobs.csv", rows(0, manyRows)), "--as", "job"}
		p := s.start(load...)
		s.until(func() bool { return s.ok("count", jobs) != "0" })
		_ = p.Process.Kill() // it may have won the race
		_ = p.Wait()
		s.write("jobs.csv", rows(0, manyRows+10))
		s.ok(load...)

		drain, growing := []string{"export", jobs, "--drain", "-o", output}, output
		if output == "out.parquet" {
			growing += ".drain-tuples"
		}
		for _, size := range []int64{1, 3 << 20} {
			p = s.start(drain...)
			s.until(func() bool { return s.size(growing) >= size || s.size("out.parquet") > 0 })
			_ = p.Process.Kill()
			_ = p.Wait()
		}
		if s.size(output+".drain") > 0 {
			s.fails(2, "unfinished drain", "export", jobs, "-o", output)
			s.fails(2, "unfinished drain", "export", `("job", 1, ?string)`, "--drain", "-o", output)
			s.ok(drain...)
		}
		s.sameLines(exported(0, manyRows+10), s.readAsCSV(output))
		s.counts(jobs, 0, 0, 0)
		s.ok("wait", jobs)
	}
}

func (s *shell) readAsCSV(name string) string {
	content := s.read(name)
	if !strings.HasSuffix(name, ".parquet") {
		return content
	}
	rows, err := parquet.Read[struct {
		Kind   string `parquet:"field0"`
		ID     int64  `parquet:"field1"`
		SMILES string `parquet:"field2"`
	}](bytes.NewReader([]byte(content)), int64(len(content)))
	require.NoError(s, err)
	var text []byte
	for _, row := range rows {
		text = fmt.Appendf(text, "%s,%d,%s\n", row.Kind, row.ID, row.SMILES)
	}
	return string(text)
}
