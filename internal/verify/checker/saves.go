package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	sl "github.com/shardline/shardline"
)

//go:embed saver.py
var saverSource string

const saverLease = 2 * time.Second

var savingJobs, savedResults = tup("job", anyInt, anyInt), tup("res", anyInt, anyInt)

// saves: every kind of worker shares waves of jobs that save after each step. Workers are killed, frozen, stopped and given notice,
// and jobs fail, are taken back and get other priorities.
var savesWorkload = &Workload{name: "saves", drive: driveSaves, check: func(record []*Ev) verdict { return checkSaves(record, false) },
	forgery: append(slices.Clip(savesForgeries),
		Forgery{"late-save-refused", func(e *Ev) bool { e.A.Code = ""; return e.Tag == "late" }})}

// copies: the same with second copies, and with runs that are slow or hang until they are stopped.
var copiesWorkload = &Workload{name: "copies", drive: driveSaves, check: func(record []*Ev) verdict { return checkSaves(record, true) },
	forgery: append(slices.Clip(savesForgeries),
		Forgery{"loser-is-stopped", func(e *Ev) bool { e.T1 = now(); return e.Q.Op == "hang" }})}

var savesForgeries = append([]Forgery{
	{"whole-state", func(e *Ev) bool { e.A.Mark.Step = -1; return e.Q.Op == "resume" }},
	{"whole-state", func(e *Ev) bool { e.A.Mark.Job++; return e.Q.Op == "resume" && e.A.Mark.Step > 0 }},
	{"one-history", func(e *Ev) bool { e.A.Mark.Step--; return e.Q.Op == "resume" && e.A.Mark.Step > 1 }},
	{"one-history", func(e *Ev) bool { e.Q.Mark.Step += 20; return e.Q.Op == "confirmed" }}, // a later run did not start from it
	{"no-step-back", func(e *Ev) bool { e.T0 = now(); return e.Q.Op == "resume" }},          // it was claimed after every save
	{"counts-once", func(e *Ev) bool { e.A.Tuples = head(e.A.Tuples); return e.Q.Op == "scan" }},
	{"counts-once", func(e *Ev) bool {
		e.A.Tuples = append(slices.Clip(e.A.Tuples), head(e.A.Tuples)...)
		return e.Q.Op == "scan"
	}},
	{"counted-as-one", func(e *Ev) bool { e.A.Counts.Claimed++; return e.Tag == "open" }},
	{"values-kept", func(e *Ev) bool { e.A.Refs = nil; return e.Q.Op == "values" }},
	{"values-of-lost-runs", func(e *Ev) bool { e.Q.Mark.Run++; return e.Q.Op == "put" }},
}, billForgeries...)

func driveSaves(w *Work) {
	hasCopies := w.kind.name == "copies"
	w.create(w.space, "job", "res")
	diary, script := filepath.Join(w.dir, w.space+".diary"), filepath.Join(w.dir, w.space+".py")
	must(os.WriteFile(script, []byte(saverSource), 0o600))
	must(os.WriteFile(diary, nil, 0o600))
	working, dismiss := context.WithCancel(w.ctx)
	defer dismiss()
	var workers, group sync.WaitGroup
	loops := []string{"go-work", "go-work", "script", "state-file"}
	if python != "" {
		if loops = append(loops, "py-work"); !hasCopies {
			loops = append(loops, "py-jobs")
		}
	}
	repeat := func(step func()) {
		workers.Go(func() {
			for working.Err() == nil {
				step()
			}
		})
	}
	for _, who := range loops {
		repeat(func() { w.runSaver(working, who, diary, script) })
	}
	if !hasCopies {
		repeat(func() { w.saveByClaim(working, diary) })
		repeat(func() { w.saveByHTTP(working, diary) })
	}
	w.crowd(&group, 1, time.Second, func() {
		if rand.N(4) == 0 {
			w.log(w.brisk(Req{Op: "move", Space: w.space, Pat: savingJobs, Priority: new(rand.N(3))}))
		} else if held := w.log(w.brisk(Req{Op: "held", Space: w.space, Pat: savingJobs})).A.Tuples; held != nil {
			w.log(w.brisk(Req{Op: "take_back", Space: w.space, Pat: pick(held)}))
		}
	})

	// The last wave begins after the faults, when no worker gets a signal any more. So only second copies can end its hung runs.
	for total, isLast := 0, false; !isLast && w.ctx.Err() == nil; {
		isLast = w.load.Err() != nil
		var jobs []Tup
		for range 24 {
			jobs, total = append(jobs, tup("job", total, 5+rand.N(10))), total+1
		}
		w.log(w.despiteFullDisks(w.brisk, Req{Op: "out", Space: w.space, Tuples: jobs, ID: fmt.Sprint("wave", total)}))
		for isOver := false; !isOver && w.ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			done := w.log(w.brisk(Req{Op: "count", Space: w.space, Pat: savedResults})).A.Counts.Waiting
			open := w.tagged("open", w.brisk(Req{Op: "count", Space: w.space, Pat: savingJobs}))
			open.Q.Max, isOver = total-int(done), open.ok() && open.A.Counts.Waiting+open.A.Counts.Claimed == 0
		}
	}
	group.Wait()
	w.log(w.plain(w.roamer(), Req{Op: "wait", Space: w.space, Pat: savingJobs}))
	time.Sleep(bound)
	w.log(&Ev{Q: Req{Op: "quiet"}, T0: now(), T1: now()})
	time.Sleep(time.Second)
	dismiss()
	workers.Wait()
	bill := w.log(w.askForBill())
	var lives float64
	for _, e := range w.record {
		if e.Q.Op == "worker" {
			lives += billedSlots[e.Who] * (e.T1 - e.T0).Seconds()
		}
	}
	say("  the workers of %s lived for %.0f slot-seconds, and its bill is %+v", w.space, lives, bill.A.Bill)
	w.log(w.brisk(Req{Op: "scan", Space: w.space, Pat: savedResults}))
	w.log(w.brisk(Req{Op: "values", Space: w.space}))
	for _, e := range readDiary(diary) {
		w.log(e)
	}
}

// runSaver runs one worker process until it gets a signal. Its event is tagged with that signal.
func (w *Work) runSaver(working context.Context, who, diary, script string) {
	self, err := os.Executable()
	must(err)
	args := []string{who, w.space, diary, fmt.Sprint(int64(ticks()))}
	program, signals := append([]string{self, "saver"}, args...), []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM, syscall.SIGUSR1}
	switch who {
	case "py-work", "py-jobs":
		program, signals = append([]string{python, script}, args...), signals[:3]
	case "script", "state-file":
		work := []string{binary, "work", `("job", ?int, ?int)`, "--space", w.space, "--jobs", "2", "--lease", saverLease.String(), "--tries", fmt.Sprint(manyTries),
			"--grace", "1s", fmt.Sprint("--second-copies=", w.kind.name == "copies")}
		if who == "state-file" {
			work = append(work, "--state-file", "state")
		}
		program = slices.Concat(work, []string{"--"}, program)
	}
	cmd := command(program[0], program[1:]...)
	var complaints strings.Builder
	cmd.Env, cmd.Stderr, cmd.WaitDelay = append(w.cl.env(), "SHARDLINE_BIN="+binary, "GOMAXPROCS=2"), &complaints, time.Second
	e := &Ev{Who: who, Q: Req{Op: "worker", Space: w.space}, T0: now()}
	must(cmd.Start())
	exited := make(chan struct{})
	go func() { _ = cmd.Wait(); close(exited) }()
	timer := time.After(2*time.Second + rand.N(20*time.Second))
	for isOver := false; !isOver; {
		select {
		case <-exited:
			isOver = true
		case <-working.Done():
			e.Tag, isOver = "dismissed", true
			_ = cmd.Process.Kill()
			<-exited
		case <-timer:
			if w.load.Err() != nil {
				continue
			}
			if rand.N(2) == 0 {
				_ = cmd.Process.Signal(syscall.SIGSTOP)
				time.Sleep(rand.N(4 * time.Second))
				_ = cmd.Process.Signal(syscall.SIGCONT)
				time.Sleep(rand.N(2 * time.Second))
			}
			signal := pick(signals)
			if cmd.Process.Signal(signal) == nil {
				e.Tag = signal.String()
			}
		}
	}
	text := complaints.String()
	e.T1, e.A.N, e.A.Msg = now(), cmd.ProcessState.ExitCode(), text[max(0, len(text)-1500):]
	w.log(e)
}

// saveByClaim runs one job under a claim of the Go library. A release or failure confirms the run's last save, unless disks may be full.
func (w *Work) saveByClaim(working context.Context, diary string) {
	c := w.roamer()
	run := JobRun{diary: diary, who: "go-claim", since: ticks()}
	claim, err := c.client.Space(w.space).Claim(working, savingJobs.pattern(), sl.WithLease(saverLease), sl.WithTries(manyTries))
	if err != nil {
		w.logUnless(working.Err() != nil, &Ev{Who: c.name, Q: Req{Op: "claim"}, A: failure(err)})
		return
	}
	// A third of the runs are given up halfway.
	ctx, cancel := context.WithTimeout(working, pick([]T{time.Hour, time.Hour, rand.N(400 * time.Millisecond)}))
	defer cancel()
	run.useClaim(ctx, claim)
	result, err := run.do(ctx)
	end := &Ev{Who: c.name, Q: Req{Op: "finish", Mark: run.at}, T0: now()}
	switch {
	case err == nil:
		w.despiteFullDisks(func(q Req) *Ev {
			err = claim.Finish(w.ctx, q.effects())
			return &Ev{A: failure(err)}
		}, Req{Tuples: []Tup{result}})
	case errors.Is(err, errPlanned):
		end.Q.Op = "fail"
		_, err = claim.Fail(w.ctx, "no")
	default:
		end.Q.Op, err = "release", claim.Release(w.ctx)
	}
	end.T1, end.A = now(), failure(err)
	if w.log(end).ok() && end.Q.Op != "finish" && run.at.Step > 0 && !*smallDisks {
		run.note("confirmed", run.at)
	}
}

// despiteFullDisks repeats a write while the faults of -disks have all or part of it refused.
func (w *Work) despiteFullDisks(ask func(Req) *Ev, q Req) *Ev {
	e := ask(q)
	for ; *smallDisks && (e.A.Code == "disk_full" || e.A.Code == "outcome_unknown") && w.ctx.Err() == nil; e = ask(q) {
		time.Sleep(200 * time.Millisecond)
	}
	return e
}

func (w *Work) logUnless(isExcused bool, e *Ev) {
	if !isExcused {
		w.log(e)
	}
}

// saveByHTTP runs one job over HTTP, where each request is given up and repeated on other nodes. Once its claim has ended, it saves again.
func (w *Work) saveByHTTP(working context.Context, diary string) {
	run := JobRun{diary: diary, who: "http", since: ticks()}
	ctx, cancel := context.WithTimeout(working, 2*time.Second)
	claim := w.until(ctx, pick(w.webs), Req{Op: "claim", Space: w.space, Pat: savingJobs, Lease: saverLease, Tries: manyTries})
	if cancel(); !claim.ok() {
		w.logUnless(undecided(claim.A.Code), claim)
		time.Sleep(50 * time.Millisecond)
		return
	}
	ask := func(q Req) *Ev { q.Space, q.Claim = w.space, claim.A.Claims[0]; return w.insist(q) }
	errorOf := func(e *Ev) error {
		if e.ok() {
			return nil
		}
		return errors.New(w.tagged("refused", e).A.Code)
	}
	run.job, run.steps = claim.A.Tuples[0].n(1), claim.A.Tuples[0].n(2)
	run.saved = func() ([]byte, error) {
		e := ask(Req{Op: "saved"})
		if e.A.Code == "no_value" {
			return nil, nil
		} else if e.A.Mark.Step < 0 {
			return []byte("broken"), nil
		}
		return e.A.Mark.state(), errorOf(e)
	}
	serial := 0
	run.save = func(state []byte, _ bool) (bool, error) {
		ask(Req{Op: "renew"})
		serial++
		return true, errorOf(ask(Req{Op: "save", Max: serial, Mark: markOf(state)}))
	}
	ctx, cancel = context.WithTimeout(working, pick([]T{time.Hour, rand.N(600 * time.Millisecond)}))
	defer cancel()
	end := Req{Op: "release", ID: fmt.Sprint("end", w.serial.Add(1))}
	if result, err := run.do(ctx); err == nil {
		end.Op, end.Tuples = "finish", []Tup{result}
	} else if rand.N(2) == 0 {
		return // The claim runs out.
	}
	w.log(w.despiteFullDisks(ask, end))
	w.tagged("late", ask(Req{Op: "save", Max: serial + 1, Mark: Mark{run.job, 0, 1}})) // No run has the number 0.
}
