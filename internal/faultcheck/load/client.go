package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/faultcheck/verdict"
)

// client is a connection whose requests are recorded.
type client struct {
	*shardline.Client
	run    *Run
	number int
	space  string
}

// connect makes a client that lasts as long as the run. With pinnedTo, it never
// leaves that node.
func (r *Run) connect(ctx context.Context, number int, pinnedTo string) (*client, error) {
	addrs, options := r.Addrs, slices.Clone(r.Options)
	if pinnedTo != "" {
		addrs, options = []string{pinnedTo}, append(options, shardline.WithFixedAddrs())
	}
	if r.Dial != nil {
		options = append(options, shardline.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) { return r.Dial(ctx, number, addr) }))
	}
	c, err := shardline.Connect(ctx, addrs, options...)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(r.ctx, func() { _ = c.Close() })
	return &client{Client: c, run: r, number: number}, nil
}

func (c *client) in(space string) *client { return &client{c.Space(space), c.run, c.number, space} }

// request makes one call of the library.
type request func(ctx context.Context) (answer any, err error)

// span is when a request was first sent and when its answer came.
type span struct{ call, end time.Duration }

func (s span) String() string { return fmt.Sprintf("[%.6f, %.6f]", s.call.Seconds(), s.end.Seconds()) }

func changedNothing(err error) bool {
	return errors.Is(err, shardline.ErrTimeout) || errors.Is(err, shardline.ErrUnavailable) || shed(err)
}

// partlyStored reports an out over several shards of which some had no room.
func partlyStored(err error) bool {
	return unknown(err) && strings.Contains(err.Error(), "nearly full")
}

// shed reports a refusal to take on more, which a later try may not get.
func shed(err error) bool {
	return errors.Is(err, shardline.ErrOverloaded) || errors.Is(err, shardline.ErrDiskFull)
}

func unknown(err error) bool { return errors.Is(err, shardline.ErrOutcomeUnknown) }

// try makes and records a request, giving up after patience unless that is 0. If the
// run is abandoned, it ends the goroutine, so that no caller draws a conclusion.
func (c *client) try(patience time.Duration, op string, argument any, do request) (span, error) {
	r := c.run
	ctx := r.ctx
	if patience > 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, patience)
		defer cancel()
	}
	s := span{call: r.Now()}
	answer, err := do(ctx)
	s.end = r.Now()
	if r.ctx.Err() != nil {
		runtime.Goexit()
	}
	r.recorder.record(s, c, op, argument, answer, err)
	r.Add("requests", 1)
	switch {
	case err == nil, errors.Is(err, shardline.ErrClaimLost):
	case shed(err), op == "out many" && partlyStored(err):
		r.Add("requests refused as overloaded or disk full", 1)
		pause(r.ctx, 100*time.Millisecond)
	case patience > 0 && changedNothing(err):
		r.Add("requests given up", 1)
	case patience > 0 && unknown(err):
		r.Add("requests with unknown outcome", 1)
	default:
		r.Violate(verdict.NoFailure, "client %d: %s %v during %v: %v", c.number, op, argument, s, err)
		pause(r.ctx, time.Second)
	}
	return s, err
}

// owe notes that the cluster owes this client an answer.
func (c *client) owe(op string, argument any) (paid func()) {
	return c.run.stalls.Owe(func() string { return fmt.Sprintf("client %d's %s %.200s", c.number, op, fmt.Sprint(argument)) })
}

// once makes a request that never waits for a match, so its answer is owed at once.
func (c *client) once(op string, argument any, do request) (span, error) {
	defer c.owe(op, argument)()
	return c.try(0, op, argument, do)
}

// insist is once, repeated until it succeeds. A refusal must leave nothing behind.
func (c *client) insist(op string, argument any, do request) span {
	for {
		if s, err := c.once(op, argument, do); err == nil {
			return s
		}
	}
}

func (c *client) out(t shardline.Tuple) span {
	return c.insist("out", t, func(ctx context.Context) (any, error) { return nil, c.Out(ctx, t) })
}

// found is an answer that is a tuple, or nil for "none", kept for the caller.
type found struct{ shardline.Tuple }

func (f *found) waited(t shardline.Tuple, err error) (any, error) {
	f.Tuple = t
	return t, err
}

func (f *found) probed(t shardline.Tuple, _ bool, err error) (any, error) { return f.waited(t, err) }

func (c *client) rdp(p shardline.Pattern) (shardline.Tuple, span) {
	var f found
	s := c.insist("rdp", p, func(ctx context.Context) (any, error) { return f.probed(c.Rdp(ctx, p)) })
	return f.Tuple, s
}

func (c *client) inp(p shardline.Pattern) (shardline.Tuple, span) {
	var f found
	s := c.insist("inp", p, func(ctx context.Context) (any, error) { return f.probed(c.Inp(ctx, p)) })
	return f.Tuple, s
}

func (c *client) count(p shardline.Pattern) (counts shardline.Counts) {
	c.insist("count", p, func(ctx context.Context) (_ any, err error) {
		counts, err = c.Count(ctx, p)
		return counts, err
	})
	return counts
}

// briefly is a time-out short enough to race with the request.
func briefly() time.Duration {
	return time.Duration(1+rand.IntN(300)) * time.Millisecond / time.Duration(1+rand.IntN(30))
}

type recorder struct {
	mu sync.Mutex
	to io.Writer
}

func (r *recorder) record(s span, c *client, op string, argument, answer any, err error) {
	if err != nil {
		answer = err
	}
	line := fmt.Appendf(nil, "%.6f\t%.6f\t%d\t%s\t%s\t%v\t%v\n", s.call.Seconds(), s.end.Seconds(), c.number, c.space, op, argument, answer)
	r.mu.Lock()
	defer r.mu.Unlock()
	_, _ = r.to.Write(line) // the owner of the file learns of failure when it closes it
}
