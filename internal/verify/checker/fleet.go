package main

import (
	_ "embed"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

//go:embed fleet.py
var fleetSource string

// fleet: plain and persistent `work` and Python's `space.work` run campaigns with the default tries, and are killed,
// frozen, stopped and drained. Each run of a job has its own mark, so what a worker reports can be held against the space.
var fleetWorkload = &Workload{name: "fleet", drive: driveFleet, check: checkFleet, forgery: []Forgery{
	{"counts-once", func(e *Ev) bool { e.A.Tuples = head(e.A.Tuples); return e.Q.Op == "scan" }},
	{"true-report", func(e *Ev) bool { e.A.N++; return e.Q.Op == "report" && e.ok() }},
}}

func driveFleet(w *Work) {
	script := filepath.Join(w.dir, w.space+".py")
	must(os.WriteFile(script, []byte(fleetSource), 0o600))
	var group sync.WaitGroup
	w.crowd(&group, 1, 200*time.Millisecond, func() {
		space, n := fmt.Sprint(w.space, w.serial.Add(1)), 1000+rand.N(1500)
		w.create(space, "job", "res")
		var jobs []Tup
		for i := range n {
			jobs = append(jobs, tup("job", i, fmt.Sprint("mol", i)))
		}
		w.log(w.brisk(Req{Op: "out", Space: space, Tuples: jobs}))
		work := func(args ...string) []string {
			return append([]string{binary, "work", `("job", ?int, ?string)`, "--space", space, "--jobs", "3", "--until-done", "--lease", "2s"}, args...)
		}
		programs := map[string][]string{
			"plain":  work("--add", "total:1", "--", "sh", "-c", `sleep 0.1; echo "(\"res\", $1, \"$2\", $$)"; echo '("total", 1)'`),
			"python": {python, script, space},
		}
		if upgradeTo == "" {
			programs["persistent"] = work("--persistent", "--", python, "-S", script, "child")
		}
		var workers sync.WaitGroup
		for name, program := range programs {
			workers.Go(func() {
				for w.ctx.Err() == nil {
					e := w.runWorker(name, space, program)
					if e.ok() {
						w.tagged("total", w.brisk(Req{Op: "rdp", Space: space, Pat: tup("total", anyInt)})).Q.Max = n
					}
					if e.ok() || e.Tag == "" {
						return
					}
				}
			})
		}
		workers.Wait()
		w.log(w.brisk(Req{Op: "scan", Space: space, Pat: tup("res", anyInt, anyText, anyInt)})).Q.Max = n
	})
	group.Wait()
}

// runWorker tags its event if the worker got a signal.
func (w *Work) runWorker(name, space string, program []string) *Ev {
	cmd := command(program[0], program[1:]...)
	var reports, complaints strings.Builder
	cmd.Env, cmd.Stdout, cmd.Stderr, cmd.WaitDelay = append(w.cl.env(), "SHARDLINE_BIN="+binary), &reports, &complaints, time.Second
	e := &Ev{Who: name, Q: Req{Op: "worker", Space: space}, T0: now()}
	must(cmd.Start())
	signal := pick([]syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM, syscall.SIGUSR1})
	var isSignalled atomic.Bool
	killer := time.AfterFunc(time.Second+rand.N(12*time.Second), func() {
		if isSignalled.Store(true); rand.N(3) == 0 {
			_ = cmd.Process.Signal(syscall.SIGSTOP)
			time.Sleep(rand.N(4 * time.Second))
			_ = cmd.Process.Signal(syscall.SIGCONT)
			time.Sleep(rand.N(time.Second))
		}
		_ = cmd.Process.Signal(signal)
	})
	_ = cmd.Wait()
	if killer.Stop(); isSignalled.Load() {
		e.Tag = signal.String()
	}
	if e.T1, e.A.Msg = now(), complaints.String(); !cmd.ProcessState.Success() {
		e.A.Code = fmt.Sprint("exit", cmd.ProcessState.ExitCode())
	}
	for line := range strings.Lines(reports.String()) {
		if name != "python" {
			break
		}
		report := &Ev{Who: name, Q: Req{Op: "report", Space: space}, T0: e.T0, T1: e.T1}
		_, _ = fmt.Sscan(line, &report.Q.Max, &report.A.N, &report.A.Code)
		report.A.Code = strings.TrimPrefix(report.A.Code, "stored")
		w.log(report)
	}
	return w.log(e)
}

func checkFleet(record []*Ev) (v verdict) {
	marks := map[string]map[int]int{}
	for _, e := range record {
		if e.Q.Op == "scan" {
			marks[e.Q.Space] = map[int]int{}
			for _, t := range e.A.Tuples {
				if t[2] == fmt.Sprint("mol", t.n(1)) {
					marks[e.Q.Space][int(t.n(1))] = int(t.n(3))
				}
			}
		}
	}
	for _, e := range record {
		switch isSignalled := e.Q.Op == "worker" && e.Tag != ""; {
		case e.Q.Op == "report":
			if isStored := marks[e.Q.Space][e.Q.Max] == e.A.N; e.A.Code != "outcome_unknown" && isStored != e.ok() {
				v.add("true-report", "stored is %v: %v", isStored, e)
			}
		case isSignalled && (e.A.Code == "exit-1" || e.A.Code == "exit3" || e.A.Code == "exit143"):
		case !e.ok():
			v.add("no-failed-request", "%v", e)
		case e.Q.Op == "scan" && (len(e.A.Tuples) != e.Q.Max || len(marks[e.Q.Space]) != e.Q.Max),
			e.Tag == "total" && (e.A.Tuples == nil || e.A.Tuples[0].n(1) != int64(e.Q.Max)):
			v.add("counts-once", "want Max: %v", e)
		}
	}
	return v
}
