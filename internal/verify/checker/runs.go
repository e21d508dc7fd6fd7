package main

import (
	"bytes"
	"context"
	"crypto/sha3"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	sl "github.com/shardline/shardline"
	"golang.org/x/sys/unix"
)

// This file has the jobs of the workloads `saves` and `copies`, and saver.py has the same in Python. A job is ("job", number, steps).
// Its runs are in processes that get killed, so they write their part of the record to a file, the diary, a line at a time.

// Mark names a state: the run that made it, and how many of the job's steps it embodies. Step 0 is no state, and step -1 a broken one.
type Mark struct{ Job, Run, Step int64 }

// state gives the bytes for a mark. Sizes lie on both sides of the limit for a state that travels inside its save.
func (m Mark) state() []byte {
	head := fmt.Appendf(nil, "%d %d %d\n", m.Job, m.Run, m.Step)
	size := []int{0, 0, 0, 100, 100, 2000, 16<<10 - len(head), 16<<10 - len(head) + 1, 100_000}[(m.Run+m.Step)%9]
	if (m.Run+m.Step)%97 == 0 {
		size = 2_500_000
	}
	return append(head, sha3.SumSHAKE128(head, size)...)
}

func markOf(state []byte) (m Mark) {
	if state == nil {
		return m
	}
	if _, err := fmt.Fscan(bytes.NewReader(state), &m.Job, &m.Run, &m.Step); err != nil || m.Run < 0 || m.Step < 1 || !bytes.Equal(state, m.state()) {
		m.Step = -1
	}
	return m
}

// ticks is a clock that all processes share.
func ticks() T {
	var t unix.Timespec
	must(unix.ClockGettime(unix.CLOCK_MONOTONIC, &t))
	return T(t.Nano())
}

// JobRun is one run of a job. Each way to run jobs fills in the calls that it has.
type JobRun struct {
	diary, who string
	// since is a time before the run's claim was asked for.
	since      T
	job, steps int64
	mayHang    bool
	saved      func() ([]byte, error)
	// save reports whether the cluster has confirmed the state.
	save func(state []byte, wait bool) (isConfirmed bool, err error)
	put  func(value []byte) (ref string, err error)
	// at is the last state that the run has saved.
	at Mark
}

func (r *JobRun) note(op string, m Mark, more ...any) {
	file, err := os.OpenFile(r.diary, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(err)
	defer file.Close()
	_, err = fmt.Fprintln(file, append([]any{r.who, op, int64(r.since), int64(ticks()), m.Job, m.Run, m.Step}, more...)...)
	must(err)
}

// readDiary turns a diary into events. The answer of a `resume` is the state that it got.
func readDiary(path string) (record []*Ev) {
	text, err := os.ReadFile(path)
	must(err)
	offset := ticks() - now()
	for line := range strings.Lines(string(text)) {
		e := &Ev{}
		fields := []any{&e.Who, &e.Q.Op, &e.T0, &e.T1, &e.Q.Mark.Job, &e.Q.Mark.Run, &e.Q.Mark.Step}
		switch strings.Fields(line)[1] {
		case "resume":
			fields = append(fields, &e.A.Mark.Job, &e.A.Mark.Run, &e.A.Mark.Step)
		case "put":
			fields = append(fields, &e.Q.Ref)
		}
		_, err := fmt.Sscan(line, fields...)
		must(err)
		e.T0, e.T1 = e.T0-offset, e.T1-offset
		record = append(record, e)
	}
	return record
}

var errPlanned = errors.New("a planned failure")

// do runs the job's remaining steps, and returns its result.
func (r *JobRun) do(ctx context.Context) (Tup, error) {
	state, err := r.saved()
	if err != nil {
		return nil, err
	}
	from := markOf(state)
	at := Mark{r.job, 1 + rand.N(int64(1)<<40), max(from.Step, 0)}
	r.note("resume", at, from.Job, from.Run, from.Step)
	for at.Step < r.steps {
		pause := rand.N(80 * time.Millisecond)
		switch luck := rand.N(100); {
		case luck == 0:
			return nil, errPlanned
		case luck == 1 && r.mayHang:
			pause = time.Second + rand.N(2*time.Second)
		case luck == 2 && r.mayHang:
			for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
				r.note("hang", at)
			}
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(pause):
		}
		if at.Step++; r.put != nil && rand.N(8) == 0 {
			ref, err := r.put(fmt.Append(nil, at))
			if err != nil {
				return nil, err
			}
			r.note("put", at, ref)
		}
		r.note("save", at)
		isConfirmed, err := r.save(at.state(), rand.N(3) == 0)
		if err != nil {
			return nil, err
		}
		if r.at = at; isConfirmed {
			r.note("confirmed", at)
		}
	}
	r.note("end", at)
	return tup("res", r.job, at.Run), nil
}

// useClaim gives the run the calls of the Go library.
func (r *JobRun) useClaim(ctx context.Context, claim *sl.Claim) {
	r.job, r.steps = claim.Tuple.Int(1), claim.Tuple.Int(2)
	r.saved = func() ([]byte, error) { return claim.Saved(ctx) }
	r.put = func(value []byte) (string, error) { return claim.Put(ctx, bytes.NewReader(value)) }
	r.save = func(state []byte, wait bool) (bool, error) {
		if wait {
			return true, claim.SaveAndWait(ctx, state)
		}
		return false, claim.Save(ctx, state)
	}
}

// runSaver is this program as a Go worker, or as the script of `shardline work`. Its arguments are those of saver.py, and then a script's job.
func runSaver(args []string) {
	since, err := strconv.ParseInt(args[3], 10, 64)
	must(err)
	space, model := args[1], JobRun{who: args[0], diary: args[2], since: T(since), mayHang: strings.HasPrefix(args[1], "copies")}
	if model.who != "go-work" {
		model.runScript(args[len(args)-2:])
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGUSR1)
	defer stop()
	connecting, cancel := context.WithTimeout(context.Background(), 2*time.Minute) // It may start during a blackout.
	defer cancel()
	client, err := sl.Connect(connecting, nil)
	must(err)
	opts := []sl.Option{sl.WithSlots(3), sl.WithLease(saverLease), sl.WithTries(manyTries), sl.WithGrace(time.Second)}
	if model.mayHang {
		opts = append(opts, sl.WithSecondCopies())
	}
	must(client.Space(space).Work(ctx, savingJobs.pattern(), func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
		run := model
		run.useClaim(ctx, sl.ClaimOf(ctx))
		result, err := run.do(ctx)
		return (&Req{Tuples: []Tup{result}}).effects(), err
	}, opts...))
	must(client.Close())
}

func (r *JobRun) runScript(job []string) {
	_, err := fmt.Sscan(strings.Join(job, " "), &r.job, &r.steps)
	must(err)
	from, next := os.Getenv("SHARDLINE_SAVED"), filepath.Join(os.Getenv("SHARDLINE_SCRATCH"), "next")
	if r.who == "state-file" {
		from = "state"
	}
	r.saved = func() ([]byte, error) {
		state, err := os.ReadFile(from)
		if os.IsNotExist(err) && (from == "" || r.who == "state-file") {
			return nil, nil
		}
		return state, err
	}
	r.save = func(state []byte, wait bool) (bool, error) {
		if err := os.WriteFile(next, state, 0o600); err != nil {
			return false, err
		}
		if r.who == "state-file" {
			return false, os.Rename(next, from)
		}
		cmd := exec.Command(binary, "save", next, fmt.Sprint("--wait=", wait))
		cmd.Stderr = os.Stderr
		return wait, cmd.Run()
	}
	result, err := r.do(context.Background())
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	fmt.Printf("(\"res\", %d, %d)\n", result[1], result[2])
}
