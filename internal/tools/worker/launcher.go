package worker

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/campaign"
	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/workmsg"
	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// mostUnsentEvents is how far the worker gets ahead of its launcher's socket.
	mostUnsentEvents = 64
	// lastEventsWait is how long a worker that was stopped waits for a launcher that does not read.
	lastEventsWait = time.Minute
	// parentPoll is how often the worker looks whether its parent has died, since a fork of that may keep the socket open.
	parentPoll = 200 * time.Millisecond
)

func outcomeName(r loop.Report) string {
	if r.Outcome == loop.JobLost && errors.Is(r.Err, shardline.ErrOutcomeUnknown) {
		return "unknown"
	}
	return r.Outcome.String()
}

// Launcher is the program that has started a worker, and that follows and steers it through a socket.
type Launcher struct {
	socket                       *os.File
	reader                       workmsg.Reader
	isJSON                       bool
	wantsFinishes, wantsProgress bool
	// files are passed on to each child.
	files []*os.File
	// sent is closed once events has been, and all of them are written.
	events chan []byte
	sent   chan struct{}
}

// launcherError is a launcher's breach of the protocol.
type launcherError struct{ error }

func (e launcherError) Error() string { return "the launcher: " + e.error.Error() }
func (e launcherError) Unwrap() error { return e.error }

// inherit returns the file of a descriptor that this process was given, and keeps it from its programs.
func inherit(number int) (*os.File, error) {
	if _, err := unix.FcntlInt(uintptr(number), unix.F_SETFD, unix.FD_CLOEXEC); err != nil {
		return nil, fmt.Errorf("descriptor %d: %w", number, err)
	}
	return os.NewFile(uintptr(number), fmt.Sprint("descriptor ", number)), nil
}

// NewLauncher takes over an inherited socket. The caller must call End.
func NewLauncher(descriptor int) (*Launcher, error) {
	if kind, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TYPE); kind != unix.SOCK_STREAM {
		return nil, fmt.Errorf("--launcher: descriptor %d is no stream socket", descriptor)
	}
	_ = syscall.SetNonblock(descriptor, true) // it is open
	socket, err := inherit(descriptor)
	if err != nil {
		return nil, err
	}
	l := &Launcher{socket: socket, events: make(chan []byte, mostUnsentEvents), sent: make(chan struct{})}
	go func() {
		defer close(l.sent)
		out := bufio.NewWriter(socket)
		for event := range l.events {
			if _, _ = out.Write(event); len(l.events) == 0 { // the reader notices a launcher that is gone
				_ = out.Flush()
			}
		}
	}()
	return l, nil
}

// Start waits for the launcher's first message, and follows its later ones. The context that it returns ends when the launcher says stop.
func (l *Launcher) Start(ctx context.Context, drain func()) (context.Context, error) {
	parent := os.Getppid()
	ctx, stop := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() {
		_ = l.socket.SetReadDeadline(time.Now()) // the socket stays open
		_ = l.socket.SetWriteDeadline(time.Now().Add(lastEventsWait))
	})
	go func() {
		for pace.Sleep(ctx, parentPoll) && os.Getppid() == parent {
		}
		stop(nil)
	}()
	if err := l.readStart(); err != nil {
		return ctx, launcherError{err}
	}
	go func() { stop(l.readControls(drain)) }()
	return ctx, nil
}

func (l *Launcher) readStart() error {
	m, err := l.reader.Read(l.socket)
	if l.isJSON = l.reader.IsJSON; err != nil {
		return err
	}
	if m.Type != "start" {
		return fmt.Errorf("its first message has the type %.40q, and not start", m.Type)
	}
	l.wantsFinishes, l.wantsProgress = m.Finishes, m.Progress
	for _, number := range m.Files {
		file, err := inherit(number)
		if err != nil {
			return err
		}
		l.files = append(l.files, file)
	}
	return nil
}

// readControls returns when the worker must stop, with the cause if there is more to say.
func (l *Launcher) readControls(drain func()) error {
	for {
		switch m, err := l.reader.Next(); {
		case err != nil:
			return launcherError{err}
		case m == nil:
			if l.reader.Fill(l.socket) != nil {
				return nil
			}
		case m.Type == "drain":
			drain()
		case m.Type != "stop":
			return launcherError{fmt.Errorf("%.40q is no type of control; use drain or stop", m.Type)}
		case m.Error != "":
			return loop.Interruption(m.Error)
		default:
			return nil
		}
	}
}

func (l *Launcher) begin(kind string) *workmsg.Writer {
	return (&workmsg.Writer{IsJSON: l.isJSON}).Begin(kind)
}

// sendJob reports a job. F is nil unless its child has finished it.
func (l *Launcher) sendJob(outcome string, r loop.Report, f *finish) {
	if outcome == "finished" && !l.wantsFinishes {
		return
	}
	m := l.begin("job").Text("outcome", outcome).Tuple("tuple", r.Job).Int("failures", int64(r.Failures))
	if outcome == "unknown" {
		r.Err = errcode.New(errcode.OutcomeUnknown, "%v", r.Err)
	}
	if r.Err != nil {
		m.Text("error", r.Err.Error()).Text("code", shardline.ErrorCode(r.Err))
	}
	if f != nil && l.wantsFinishes {
		m.Outs(f.effects.Tuples)
	}
	l.events <- m.End()
}

func (l *Launcher) sendProgress(counts shardline.Counts, finished int) {
	l.events <- l.begin("progress").Int("waiting", counts.Waiting).Int("claimed", counts.Claimed).Int("parked", counts.Parked).
		Int("finished", int64(finished)).End()
}

// End tells the launcher that the worker has ended with err. Ctx is the one from Start.
func (l *Launcher) End(ctx context.Context, totals Totals, err error) {
	if breach, ok := errors.AsType[launcherError](context.Cause(ctx)); ok {
		err = breach
	}
	m := l.begin("end").Text("reason", reasonOf(ctx, err))
	if aborted, ok := errors.AsType[abort](err); ok {
		m.Text("error", aborted.message).Text("code", aborted.code)
	} else if failure, ok := errors.AsType[*campaign.Failure](err); ok {
		m.Text("error", campaign.Describe(err)).Text("code", failure.Ending) // the launcher knows its own remedies
	} else if err != nil {
		m.Text("error", err.Error()).Text("code", shardline.ErrorCode(err))
	}
	l.events <- m.Int("finished", int64(totals.Finished)).Int("failed", int64(totals.Failed)).Int("parked", int64(totals.Parked)).
		Int("released", int64(totals.Released)).Int("lost", int64(totals.Lost)).End()
	close(l.events)
	<-l.sent
}

func reasonOf(ctx context.Context, err error) string {
	_, aborted := errors.AsType[abort](err)
	switch {
	case aborted:
		return "aborted"
	case errors.Is(err, loop.ErrUnreachable):
		return "unreachable"
	case errors.Is(err, loop.ErrWorkerBroken):
		return "worker_failing"
	case errors.Is(err, shardline.ErrParked):
		return "parked"
	case errors.Is(err, shardline.ErrJobsLeft):
		return "jobs_left"
	case errors.Is(err, shardline.ErrNoJobs):
		return "no_jobs"
	case errors.As(err, new(loop.EmptiedError)):
		return "emptied"
	case errors.Is(err, loop.ErrLimit):
		return "limit"
	case errors.Is(err, shardline.ErrOutcomeUnknown):
		return "error"
	case errors.Is(err, loop.ErrDrained):
		return "drained"
	case ctx.Err() != nil && (err == nil || errors.Is(err, context.Canceled)):
		return "stopped"
	case err == nil:
		return "done"
	case errors.Is(err, shardline.ErrTimeout) && ctx.Err() == nil:
		return "idle"
	default:
		return "error"
	}
}
