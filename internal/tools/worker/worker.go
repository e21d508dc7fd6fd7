// Package worker is `shardline work`: the handlers by which the worker loop runs jobs in other processes.
// program.go starts a program for each job, and persistent.go sends jobs to a child that stays.
package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/gate"
	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/cores"
	"github.com/shardline/shardline/internal/tools/worker/process"
	"github.com/shardline/shardline/internal/tools/worker/restart"
	"github.com/shardline/shardline/internal/tools/worker/results"
)

const (
	// lastCallWait bounds the checks of its results with which a worker ends.
	lastCallWait = 10 * time.Second
	// spaceVariable lists all the spaces for a persistent child, so that its calls fail if they do not name one.
	spaceVariable = "SHARDLINE_SPACE="
	// hintWait bounds the requests that only serve a warning.
	hintWait = 2 * time.Second
)

// Config says which jobs to claim and what to run.
type Config struct {
	// Loop lacks its functions, which Run provides. It names at least one space.
	Loop loop.Config
	// Command is the program and its arguments. The job's fields follow them, unless it is Persistent.
	Command    []string
	Persistent bool
	Env        []string
	// GPUs are shared out among the slots in turn.
	GPUs []string
	// GuardCommand starts a process that calls [process.RunGuard] on its standard input.
	GuardCommand []string
	Results      results.Spec
	// Schedule is that of the results which have none of their own.
	Schedule wire.Schedule
	// TimeLimit bounds one job, and StartLimit the start of a persistent child. 0 is no limit.
	TimeLimit, StartLimit time.Duration
	Background            Background
	// StateFiles, if there are any, name the program's restart file, and then the outputs that are saved with it.
	StateFiles []string
	// NoticeSignal is sent to the programs when the worker has notice, unless it is 0.
	NoticeSignal syscall.Signal
	// Log gets the programs' error output and a line for each job that did not finish, unless there is a Launcher.
	Log      io.Writer
	Launcher *Launcher
}

type worker struct {
	Config
	// path is where the program was found.
	path string
	// clients has one for each space.
	clients []*shardline.Client
	guard   *process.Guard
	gate    *gate.Server
	// restarts is nil without StateFiles.
	restarts *restart.Watcher
	// noticed ends once the worker has notice, and has made the file that says so.
	noticed context.Context
	slots   []slot
	sums    results.SumWatch
	shapes  results.ShapeWatch
	// finishes has a *finish for each job whose results a launcher is to be told. Equal jobs differ by their first field's address.
	finishes sync.Map
	// hasAnswer is set once a child has answered a job. Until then, unreadJobs counts those that two children in a row left unread.
	hasAnswer  atomic.Bool
	unreadJobs atomic.Int64
	excused    excusedJobs

	// gpuEnvs has the variables for each of the GPUs.
	gpuEnvs       [][]string
	clock         awakeClock
	noScratchOnce sync.Once

	mu     sync.Mutex
	totals Totals
}

// slot is the worker's side of one of the loop's slots.
type slot struct {
	// inLoop is set before the slot's first process starts.
	inLoop atomic.Pointer[loop.Slot]
	// child is nil unless the slot has a persistent one.
	child atomic.Pointer[child]
	// leavers counts the children in a row that have gone without reading the slot's job.
	leavers int
	running running
}

// Run works until ctx ends, when it stops its programs and hands their jobs back, or
// until the loop ends by itself.
func Run(ctx context.Context, client *shardline.Client, c Config) (totals Totals, err error) {
	connection, space := session.Of(client)
	c.Env = append(withoutSaved(c.Env), client.ClusterEnv(), spaceVariable+strings.Join(c.Loop.Spaces, ","))
	c.Loop.RunsPrograms = !c.Persistent
	c.Env = append(c.Env, threadEnv(cores.Count(), c.Loop.Slots)...)
	w := &worker{Config: c, slots: make([]slot, c.Loop.Slots)}
	for _, name := range c.Loop.Spaces {
		w.clients = append(w.clients, client.Space(name))
	}
	hasLoop := false
	defer func() {
		if !hasLoop && err != nil && !errors.Is(err, loop.ErrUnreachable) {
			loop.ReportFailedStart(ctx, loop.NewSpace(connection, space), c.Loop, err)
		}
	}()
	if w.path, err = exec.LookPath(c.Command[0]); err != nil {
		return totals, err
	}
	if len(c.StateFiles) > 0 {
		if err := w.prepareRestarts(); err != nil {
			return totals, err
		}
		defer w.restarts.Close()
	}
	if w.gpuEnvs, err = gpuEnvs(c.GPUs); err != nil {
		return totals, err
	}
	ticking, stopClock := context.WithCancel(context.Background())
	defer stopClock()
	go w.clock.run(ticking)
	if w.guard, err = process.StartGuard(c.GuardCommand); err != nil {
		return totals, err
	}
	defer w.guard.Stop()
	defer w.passOnNotice()()
	fitting, stopFitting := context.WithTimeout(ctx, cmp.Or(c.Loop.UnreachableLimit, math.MaxInt64))
	defer stopFitting()
	if err := w.inEachSpace(fitting, w.Results.FitSpace); ctx.Err() != nil {
		return totals, c.Loop.Stopped(ctx)
	} else if err != nil && fitting.Err() != nil {
		return totals, fmt.Errorf("%w: %w", loop.ErrUnreachable, err)
	} else if err != nil {
		return totals, err
	}
	if w.gate, err = gate.Listen(w.awaitVisible, w.save, w.hearOfTrouble); err != nil {
		return totals, err
	}
	defer w.gate.Close()

	c.Loop.Prepare, c.Loop.Handle, c.Loop.Observe = w.prepare, w.runProgram, w.observe
	if c.Loop.AskPrograms = w.gate.Inquire; c.Persistent {
		c.Loop.Handle, c.Loop.Batches.Handle = w.runInChild, w.runBatchInChild
	}
	stopProgress := w.reportProgress()
	hasLoop = true
	// The loop has a space of its own, so that the worker's other requests do not wait for its finishes.
	err = loop.Run(ctx, loop.NewSpace(connection, space), c.Loop)
	w.dismissChildren()
	w.reportUnconfirmed()
	stopProgress()
	checking, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastCallWait)
	defer cancel()
	w.compareShapes(checking, client)
	sumsErr := w.inEachSpace(checking, w.sums.Check)
	if _, isIdle := errors.AsType[loop.IdleError](err); isIdle || errors.Is(err, loop.ErrLimit) || errors.Is(err, loop.ErrDrained) || errors.Is(err, shardline.ErrParked) {
		return w.totals, cmp.Or(sumsErr, err)
	}
	return w.totals, cmp.Or(err, sumsErr)
}

// inEachSpace stops at the first error.
func (w *worker) inEachSpace(ctx context.Context, do func(context.Context, *shardline.Client) error) error {
	for _, client := range w.clients {
		if err := do(ctx, client); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) prepare(ctx context.Context, inLoop *loop.Slot) error {
	s := &w.slots[inLoop.Index]
	if s.inLoop.Store(inLoop); w.Persistent {
		return w.provideChild(ctx, s)
	}
	return nil
}

// awaitVisible answers a program's question at the gate.
func (w *worker) awaitVisible(ctx context.Context, q gate.Question) error {
	if q.Slot >= len(w.slots) || q.Space != "" && !slices.Contains(w.Loop.Spaces, q.Space) {
		return nil
	}
	s := &w.slots[q.Slot]
	if c := s.child.Load(); c != nil {
		c.awaitAnswersRead()
	}
	if inLoop := s.inLoop.Load(); inLoop != nil {
		defer inLoop.NoteWait()()
		return inLoop.AwaitVisible(ctx, q.Space, q.Patterns, q.Counting)
	}
	return nil
}

// hearOfTrouble follows a program's word at the gate.
func (w *worker) hearOfTrouble(slot int, trouble error) {
	if slot >= len(w.slots) {
		return
	}
	if inLoop := w.slots[slot].inLoop.Load(); inLoop != nil {
		inLoop.NoteTrouble(trouble)
	}
}

// command returns the program of a slot, which is stopped when ctx ends. The caller removes its scratch folder.
func (w *worker) command(ctx context.Context, slot int, arguments []string) (cmd *exec.Cmd, scratch string) {
	scratch, err := w.guard.NewScratch()
	if err != nil { // Many programs need none.
		w.noScratchOnce.Do(func() {
			_, _ = fmt.Fprintf(w.Log, "shardline: $%s does not exist; set TMPDIR to a folder with room: %v\n", process.ScratchVariable, err)
		})
	}
	cmd = exec.CommandContext(ctx, w.path, slices.Concat(w.Command[1:], arguments)...)
	cmd.Args[0] = w.Command[0]
	cmd.Env = append(slices.Clip(w.Env), fmt.Sprint("SHARDLINE_SLOT=", slot), w.gate.Env(slot), process.ScratchVariable+"="+scratch)
	if len(w.gpuEnvs) > 0 {
		cmd.Env = append(cmd.Env, w.gpuEnvs[slot%len(w.gpuEnvs)]...)
	}
	return cmd, scratch
}

// compareShapes logs the results of other workers that have another shape. It is only a hint, so it keeps its own errors.
func (w *worker) compareShapes(ctx context.Context, client *shardline.Client) {
	if w.shapes.IsEmpty() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, hintWait)
	defer cancel()
	connection, name := session.Of(client)
	own, err := connection.SpaceID(ctx, name)
	if err != nil {
		return
	}
	bags, _ := client.Bags(ctx)
	for _, warning := range w.shapes.Compare(bags, own, tuple.MustParsePattern(encode(w.Loop.Pattern))) {
		_, _ = fmt.Fprintln(w.Log, "shardline:", warning)
	}
}

// encode encodes a tuple that came from a cluster or a parser, and so is valid.
func encode(values []any) []byte {
	encoded, _ := tuple.Append(nil, values...)
	return encoded
}
