package loop

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/history"
	"github.com/shardline/shardline/internal/client/progress"
	"github.com/shardline/shardline/internal/client/session"
)

// Handler does one job. An error fails the job, and comes without results.
type Handler func(ctx context.Context, job []any) (Results, error)

// Results is what a handler has made of a job.
type Results interface {
	// Encoded returns the effects for the job's finish, or why they cannot be encoded.
	Encoded() (claimed.Effects, error)
	// Release tells the handler that the loop no longer needs the effects' memory.
	Release()
}

// Report says what became of a job that the loop claimed.
type Report struct {
	Job      []any
	Failures int
	Outcome  Outcome
	Err      error
	Space    string
	// IsSecondCopy is set if another worker had the job when this run began.
	IsSecondCopy bool
}

// Outcome is what became of a job.
type Outcome int

// The outcomes, which the library documents under the same names.
const (
	JobFinished Outcome = iota
	JobFailed
	JobParked
	JobReleased
	JobLost
	JobHeldUp
)

func (o Outcome) String() string {
	return [...]string{JobFinished: "finished", JobFailed: "failed", JobParked: "parked", JobReleased: "released", JobLost: "lost", JobHeldUp: "held_up"}[o]
}

// Abort marks a handler's error as the worker's fault and not the job's.
func Abort(err error) error { return abortError{err} }

type abortError struct{ error }

func (e abortError) Unwrap() error { return e.error }

// Excuse marks a handler's error as the fault of neither the job nor the worker. The job goes back at no cost, and its slot pauses.
func Excuse(err error) error { return excusedError{err} }

type excusedError struct{ error }

// Interruption is the error of a handler that was stopped for a reason which the job may meet every time, such as a caller's time limit.
type Interruption string

func (i Interruption) Error() string { return string(i) }

// Slot runs one job after another. Its methods are for its own handler, unless they say otherwise.
type Slot struct {
	// Index counts a loop's slots from 0.
	Index int
	loop  *loop
	// given gets the job that the slot is waiting for.
	given chan *claimed.Job
	// queue has the jobs that follow the running one; see queue.go.
	queue []*claimed.Job
	// isOwed is set while the slot must start no further job before it has been offered to the worker's other spaces.
	isOwed bool
	// meanLength is that of the jobs which have run with others queued behind them.
	meanLength time.Duration
	// queuedAt is when the queue last grew.
	queuedAt time.Duration
	// defers is set by Defer, and deferrals has a key for each of the slot's deferred endings; see grace.go.
	defers    bool
	deferrals sync.Map
	// lastFinish is the latest finish that was deferred.
	lastFinish *deferral
	// hasFedReads is set from a result that the slot's jobs' reads could find, until readsFrom, when it is known to be stored.
	hasFedReads bool
	readsFrom   time.Duration
	usage       history.Usage
	// running is the context of the slot's runs, or nil; see lost.go.
	running context.Context
	stopRun context.CancelCauseFunc
	// wasQueued is set if the running job came from the queue.
	wasQueued bool
	// trouble is the last that the slot's programs have told of; see trouble.go.
	trouble atomic.Pointer[session.Trouble]
	// waits counts those of its job for the worker; see inquiry.go.
	waits atomic.Int32
	// queued is the last queue of states that has held up such a wait.
	queued atomic.Pointer[session.Trouble]
}

// handling is a handler's context.
type handling struct {
	context.Context
	loop  *loop
	claim *claimed.Job
	slot  *Slot
	// heldUp counts the handler's calls that wait for the pipeline.
	heldUp atomic.Int32
	// claims counts those that the run still has, and stop ends it.
	claims atomic.Int32
	stop   context.CancelCauseFunc
	// aging stops the run at its maximum age, or is nil.
	aging *time.Timer
	// owed is set if the cluster owed the run an answer when that was to be stopped.
	owed atomic.Pointer[error]
	// early is set by whichever of the slot and a timer is first to see to the end of such a run.
	early atomic.Pointer[earlyVerdict]
	// started is when the run began. progress is nil until the handler asks for it.
	started  time.Duration
	progress atomic.Pointer[progress.Run]
}

type handlingKey struct{}

func (h *handling) Value(key any) any {
	if key == (handlingKey{}) {
		return h
	}
	return h.Context.Value(key)
}

func handlingOf(ctx context.Context) *handling {
	h, _ := ctx.Value(handlingKey{}).(*handling)
	return h
}

// JobOf returns the job and the slot that a [Handler] was given ctx for. Without a handler, the job is nil.
func JobOf(ctx context.Context) (job *claimed.Job, slot int) {
	if h := handlingOf(ctx); h != nil {
		return h.claim, h.slot.Index
	}
	return nil, 0
}

// IsBatch reports whether ctx was given to the handler of a batch, for which [JobOf] returns the first job.
func IsBatch(ctx context.Context) bool {
	h := handlingOf(ctx)
	return h != nil && h.loop.Batches.Size > 0
}
