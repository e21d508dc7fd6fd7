package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/protocol/workmsg"
	"github.com/shardline/shardline/internal/tools/worker/process"
	"github.com/shardline/shardline/internal/tools/worker/witness"
)

// The ways in which a wait for a child's message ends without one.
var (
	errLate = errors.New("the child has not answered in time")
	errGone = errors.New("the child has exited, or closed its socket")
	// errUnread is errGone for a child that has left some of its input unread.
	errUnread = fmt.Errorf("%w, without reading its input", errGone)
)

// Waking the worker for each answer would cost a child a third of a very short job. So while the child
// has deepQueue jobs to go on with, its socket is not watched, and is read every pollEvery.
const deepQueue, pollEvery = 32, time.Millisecond

// child is a persistent program and its socket. Only its slot uses it, except for awaitAnswersRead.
//
// The slot reads the socket itself, which saves a hand-off for each job. Whatever else the slot must
// notice meanwhile changes its own state first, and then wakes the slot by the socket's deadline.
type child struct {
	socket *socket
	reader workmsg.Reader
	writer workmsg.Writer
	// writing is closed once the socket has taken all that was sent. It is nil if that happened at once.
	writing chan struct{}
	// wasRefused is set if the socket was closed before the last jobs were sent.
	wasRefused bool
	output     *process.ErrorOutput
	pid        int
	terminate  context.CancelFunc
	// exited is closed once the process has ended, and state says how. gone follows once all that it started has too.
	exited, gone chan struct{}
	state        *os.ProcessState

	witness witness.Witness
	// dismissWitness may be called many times. isWitnessAsked holds for all that has been read from the socket.
	dismissWitness func() string
	isWitnessAsked bool

	// mayQueue is the child's word that it follows start_by_ms, and isLeaving that it takes no more jobs.
	mayQueue, isLeaving bool
	// hasJustFailed is set if the child's last run has failed. A retired child only answers the jobs that it has been sent; see blame.go.
	hasJustFailed, isRetired bool
	// sent and answered are the numbers of the last such jobs. queued counts those that the loop has yet to call the handler for.
	sent, answered, queued int64
	// lastUnqueued is the number of the last job that was sent without a time to start by.
	lastUnqueued int64
	// startBy is when the last queued job expires.
	startBy time.Time
	readyAt time.Time
	// programsPeak is the child's word on the most memory of any program that it has waited for.
	programsPeak int64

	mu sync.Mutex
	// isAhead is set while the child may run a job before the slot has taken in its last answer. The listeners wait for that.
	isAhead   bool
	listeners []chan struct{}
}

func (w *worker) startChild(slot int) (*child, error) {
	own, other, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer other.Close()
	life, terminate := context.WithCancel(context.Background())
	c := &child{socket: own, terminate: terminate, exited: make(chan struct{}), gone: make(chan struct{})}
	cmd, scratch := w.command(life, slot, nil)
	log := w.Log
	if w.Loop.Record {
		cmd.Env = append(cmd.Env, "SHARDLINE_RECORDING=1")
	} else if w.Launcher != nil {
		log = io.Discard
	}
	var started *process.Session
	if c.output, err = process.NewErrorOutput(log); err == nil {
		cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = c.output.Pipe, c.output.Pipe, []*os.File{other}
		if w.Launcher != nil {
			cmd.Stdout, cmd.ExtraFiles = os.Stdout, append([]*os.File{other, c.output.Pipe}, w.Launcher.files...)
		}
		if log == io.Discard {
			cmd.Stderr = os.Stderr
		}
		stopping := process.Stopping{WithDescendants: true, Grace: w.slots[slot].running.killGrace, Around: func(send func()) { send() }}
		started, c.witness, err = w.startProgram(cmd, c.output, stopping)
	}
	if err != nil {
		terminate()
		c.socket.close()
		process.RemoveScratch(scratch)
		return nil, err
	}
	c.pid, c.dismissWitness = cmd.Process.Pid, sync.OnceValue(c.witness.Dismiss)
	wasNoticed := w.signalAtNotice(started)
	go func() {
		_ = cmd.Wait() // its state says it all
		wasNoticed()
		c.state = cmd.ProcessState
		close(c.exited)
		c.socket.wake()
		c.dismissWitness()
		started.End(life.Err() != nil || !c.state.Success())
		process.RemoveScratch(scratch)
		close(c.gone)
	}()
	return c, nil
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// takesJobs reports whether the child is still there for another job.
func (c *child) takesJobs() bool { return !c.isLeaving && !c.isRetired && !isClosed(c.exited) }

// isWriting reports whether the socket has yet to take some of what was sent.
func (c *child) isWriting() bool { return c.writing != nil && !isClosed(c.writing) }

// addJob adds a job to what flush will send. StartBy is zero for a job that waits behind no other.
// Saved is the path of its state, if it has one.
func (c *child) addJob(job *claimed.Job, startBy time.Time, saved string) {
	if c.sent++; startBy.IsZero() {
		c.lastUnqueued = c.sent
	}
	writeJob(&c.writer, c.sent, job, startBy, saved)
}

func writeJob(w *workmsg.Writer, n int64, job *claimed.Job, startBy time.Time, saved string) {
	m := w.Begin("job").Int("n", n).Tuple("tuple", job.Tuple).Tuples("reads", job.Reads).
		Int("failures", int64(job.Failures)).Int("priority", int64(job.Priority)).Text("claim", job.Handle().String()).Text("space", job.Terms.SpaceName).
		Text("saved", saved)
	if !startBy.IsZero() {
		m.Int("start_by_ms", startBy.UnixMilli())
	}
	m.End()
}

// sendBatch encodes jobs only as fast as the child reads them, since each has its own copy of the reads that they share.
func (c *child) sendBatch(jobs []*claimed.Job) {
	const chunkBytes = 1 << 20
	c.sent++
	c.writer.Begin("batch").Int("n", c.sent).Int("count", int64(len(jobs))).End()
	for ; len(jobs) > 0 && len(c.writer.Bytes) < chunkBytes; jobs = jobs[1:] {
		c.addJob(jobs[0], time.Time{}, "")
	}
	if c.flush(); len(jobs) == 0 {
		return
	}
	// The loop may change the jobs as soon as the child has answered.
	rest, n, w := make([]claimed.Job, len(jobs)), c.sent, workmsg.Writer{IsJSON: c.writer.IsJSON}
	for i, job := range jobs {
		rest[i] = *job
		rest[i].Reads = slices.Clone(job.Reads)
	}
	c.sent += int64(len(rest))
	c.lastUnqueued = c.sent
	c.writeInBackground(func(file *os.File) {
		for i := range rest {
			if writeJob(&w, n+1+int64(i), &rest[i], time.Time{}, ""); len(w.Bytes) >= chunkBytes || i == len(rest)-1 {
				if _, err := file.Write(w.Bytes); err != nil {
					return
				}
				w.Bytes = w.Bytes[:0]
			}
		}
	})
}

// flush never waits, since the child may read no more until its own answers have been read, or at all.
func (c *child) flush() {
	unsent := c.writer.Bytes
	if len(unsent) == 0 {
		return
	}
	if !c.isWriting() {
		n, err := syscall.Write(int(c.socket.atOnce), unsent)
		c.writing, c.wasRefused = nil, errors.Is(err, syscall.EPIPE)
		if unsent = unsent[max(n, 0):]; len(unsent) == 0 || c.wasRefused {
			c.writer.Bytes = c.writer.Bytes[:0]
			return
		}
	}
	c.writer.Bytes = nil
	c.writeInBackground(func(file *os.File) { _, _ = file.Write(unsent) })
}

// writeInBackground calls write after the earlier writes. That may ignore errors, since receive notices a child that is gone.
func (c *child) writeInBackground(write func(*os.File)) {
	file, earlier, written := c.socket.watch(), c.writing, make(chan struct{})
	c.writing = written
	go func() {
		defer close(written)
		if earlier != nil {
			<-earlier
		}
		write(file)
	}()
}

// receive returns the child's next message, which is valid until the next call. A zero deadline is none. Whatever the
// child has written by then comes before errLate, errGone or the cause of ctx's end. Any other error is a breach of the protocol.
func (c *child) receive(ctx context.Context, deadline time.Time) (*workmsg.Message, error) {
	if m, err := c.next(); m != nil || err != nil {
		return m, err
	}
	defer context.AfterFunc(ctx, c.socket.wake)()
	c.isWitnessAsked = false
	for {
		if err := c.fill(ctx, deadline); err != nil {
			return nil, err
		}
		if m, err := c.next(); m != nil || err != nil {
			return m, err
		}
	}
}

// receiveWithin is receive for a limit that a suspension of the worker extends.
func (c *child) receiveWithin(ctx context.Context, limit countdown) (*workmsg.Message, error) {
	for {
		if m, err := c.receive(ctx, limit.deadline()); !errors.Is(err, errLate) || limit.isUp() {
			return m, err
		}
	}
}

func (c *child) next() (*workmsg.Message, error) {
	m, err := c.reader.Next()
	if m != nil {
		c.programsPeak = max(c.programsPeak, m.ProgramsPeakBytes)
	}
	return m, err
}

// fill waits until there may be more to read.
func (c *child) fill(ctx context.Context, deadline time.Time) (ending error) {
	if c.queued >= deepQueue && ctx.Err() == nil && c.poll() {
		return nil
	}
	file := c.socket.watch()
	_ = file.SetReadDeadline(deadline) // it is open
	switch {
	case ctx.Err() != nil:
		ending = context.Cause(ctx)
	case isClosed(c.exited): // its own programs may keep the socket open
		ending = errGone
	case !deadline.IsZero() && !time.Now().Before(deadline):
		ending = errLate
	}
	listeners := c.countListeners()
	from := io.Reader(file)
	if ending != nil || listeners > 0 {
		from = c.socket.atOnce
	}
	switch err := c.reader.Fill(from); {
	case err == nil || errors.Is(err, os.ErrDeadlineExceeded):
		return nil
	case errors.Is(err, syscall.EAGAIN):
		c.mu.Lock()
		defer c.mu.Unlock()
		c.tellListeners(listeners)
		return ending
	case errors.Is(err, syscall.ECONNRESET):
		return errUnread
	default:
		return errGone
	}
}

// poll reports whether the child has written more, by now or after pollEvery. Fill meets any error again.
func (c *child) poll() bool {
	if c.countListeners() > 0 || c.isWriting() {
		return false
	}
	c.socket.unwatch()
	if c.reader.Fill(c.socket.atOnce) == nil {
		return true
	}
	time.Sleep(pollEvery)
	return c.reader.Fill(c.socket.atOnce) == nil
}

func (c *child) countListeners() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.listeners)
}

// awaitAnswersRead waits until the loop knows of every job that the child has answered so far.
func (c *child) awaitAnswersRead() {
	c.mu.Lock()
	if !c.isAhead {
		c.mu.Unlock()
		return
	}
	read := make(chan struct{})
	c.listeners = append(c.listeners, read)
	c.mu.Unlock()
	c.socket.wake()
	<-read
}

// hasQueue reports whether the child has been sent jobs for which the loop has yet to call the handler.
func (c *child) hasQueue() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.isAhead
}

func (c *child) setQueued(jobs int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.queued, c.isAhead = jobs, jobs > 0; !c.isAhead {
		c.tellListeners(len(c.listeners))
	}
}

// tellListeners lets the first of them go on. The caller has the lock.
func (c *child) tellListeners(count int) {
	for _, read := range c.listeners[:count] {
		close(read)
	}
	c.listeners = c.listeners[count:]
}

// dismiss ends the child's input, and stops it if it has not exited after this long. It returns once the child is gone.
func (c *child) dismiss(patience time.Duration) {
	c.setQueued(0)
	if patience > 0 {
		_ = syscall.Shutdown(int(c.socket.atOnce), syscall.SHUT_WR) // it may have exited
	}
	defer time.AfterFunc(patience, c.terminate).Stop()
	<-c.gone
	c.terminate()
	c.socket.close()
}
