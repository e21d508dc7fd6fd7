package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// client is a connection whose requests are recorded. Workloads that take either door
// use only door, and the others the library itself.
type client struct {
	*shardline.Client
	door   door
	http   *httpNodes
	run    *Run
	number int
	space  string
	// pinned says that it cannot leave its node, so it is owed no answer.
	pinned bool
}

// request makes one call of a door or the library.
type request func(ctx context.Context) (answer any, err error)

// span is when a request was first sent and when its answer came.
type span struct{ call, end time.Duration }

func (s span) String() string { return fmt.Sprintf("[%.6f, %.6f]", s.call.Seconds(), s.end.Seconds()) }

func changedNothing(err error) bool {
	return errors.Is(err, shardline.ErrTimeout) || errors.Is(err, shardline.ErrUnavailable) || shed(err)
}

// partlyStored reports an out or move over several shards of which some had no room.
func partlyStored(err error) bool {
	return unknown(err) && strings.Contains(err.Error(), "nearly full")
}

// shed reports a refusal to take on more, which a later try may not get.
func shed(err error) bool {
	return errors.Is(err, shardline.ErrOverloaded) || errors.Is(err, shardline.ErrDiskFull)
}

func unknown(err error) bool { return errors.Is(err, shardline.ErrOutcomeUnknown) }

// try makes and records a request, giving up after maxWait unless that is 0. If the
// run is abandoned, it ends the goroutine, so that no caller draws a conclusion.
func (c *client) try(maxWait time.Duration, op string, argument any, do request) (span, error) {
	r := c.run
	if r.Wide && c.space == r.plain[0].space {
		r.seen.note(argument)
	}
	ctx := r.ctx
	if maxWait > 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, maxWait)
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
	case shed(err), (op == "out many" || op == "move") && partlyStored(err):
		r.Add("requests refused as overloaded or disk full", 1)
		pause(r.ctx, 100*time.Millisecond)
	case maxWait > 0 && changedNothing(err):
		r.Add("requests given up", 1)
	case maxWait > 0 && unknown(err):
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

// oweAfter is owe for an answer that is due only after a grace.
func (c *client) oweAfter(grace time.Duration, op string, argument any) (paid func()) {
	unpaid, paid := context.WithCancel(c.run.ctx)
	go func() {
		pause(unpaid, grace)
		defer c.owe(op, argument)()
		<-unpaid.Done()
	}()
	return paid
}

// insistAfter is insist for a request that may rightly take as long as grace.
func (c *client) insistAfter(grace time.Duration, op string, argument any, do request) span {
	for {
		paid := c.oweAfter(grace, op, argument)
		s, err := c.try(0, op, argument, do)
		paid()
		if err == nil {
			return s
		}
	}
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

// inSteps makes a request that has many answers, and calls step after each. The next is owed at once.
func (c *client) inSteps(op string, argument any, do func(ctx context.Context, step func()) (any, error)) request {
	return func(ctx context.Context) (any, error) {
		paid := c.owe(op, argument)
		defer func() { paid() }()
		return do(ctx, func() {
			paid()
			paid = c.owe(op, argument)
		})
	}
}

// encode gives the space's ID and a pattern's bytes, for a request on the run's session.
func (c *client) encode(ctx context.Context, p shardline.Pattern) (space uint64, pattern []byte, err error) {
	pattern, err = tuple.Append(nil, p...)
	if err == nil {
		space, err = c.run.session.SpaceID(ctx, c.space)
	}
	return space, pattern, err
}

// until makes a request that may wait for a match, and is cancelled when wanted ends.
func (c *client) until(wanted context.Context, op string, argument any, do request) span {
	s, _ := c.try(0, op, argument, func(context.Context) (any, error) {
		answer, err := do(wanted)
		if wanted.Err() != nil && changedNothing(err) {
			return answer, nil
		}
		return answer, err
	})
	return s
}

// read makes a read that need not wait for a match. Only a pinned client gives up on it.
func (c *client) read(op string, p shardline.Pattern, do request) (_ span, answered bool) {
	if c.pinned {
		return c.glance(op, p, do)
	}
	return c.insist(op, p, do), true
}

// glance makes a read that is owed no answer.
func (c *client) glance(op string, p shardline.Pattern, do request) (_ span, answered bool) {
	s, err := c.try(2*time.Second, op, p, do)
	if err == nil && c.pinned {
		c.run.Add("reads through one fixed node", 1)
	}
	return s, err == nil
}

func (c *client) out(t shardline.Tuple) span {
	return c.insist("out", t, func(ctx context.Context) (any, error) { return nil, c.door.out(ctx, []shardline.Tuple{t}, "") })
}

// found is an answer that is a tuple, or nil for "none", kept for the caller.
type found struct{ shardline.Tuple }

func (f *found) waited(t shardline.Tuple, err error) (any, error) {
	f.Tuple = t
	return t, err
}

func (f *found) probed(t shardline.Tuple, _ bool, err error) (any, error) { return f.waited(t, err) }

func (f *found) matched(tuples []shardline.Tuple, err error) (any, error) {
	if len(tuples) == 0 {
		return f.waited(nil, err)
	}
	return f.waited(tuples[0], err)
}

func (c *client) probe(op string, p shardline.Pattern) (shardline.Tuple, span) {
	var f found
	s := c.insist(op, p, func(ctx context.Context) (any, error) { return f.matched(c.door.match(ctx, op, p, 0, "")) })
	return f.Tuple, s
}

func (c *client) rdp(p shardline.Pattern) (shardline.Tuple, span) { return c.probe("rdp", p) }

func (c *client) inp(p shardline.Pattern) (shardline.Tuple, span) { return c.probe("inp", p) }

func (c *client) count(p shardline.Pattern) (counts shardline.Counts) {
	c.insist("count", p, func(ctx context.Context) (_ any, err error) {
		counts, err = c.door.count(ctx, p)
		return counts, err
	})
	return counts
}

// update makes an update that has a match, or needs none.
func (c *client) update(u update) (now shardline.Tuple, changed bool, s span) {
	s = c.insist(u.kind, u, func(ctx context.Context) (_ any, err error) {
		now, changed, err = c.door.update(ctx, u, "")
		return []any{now, changed}, err
	})
	return now, changed, s
}

// claimStored claims a tuple that is stored, for longer than any fault lasts.
func (c *client) claimStored(p shardline.Pattern) (held *claim, s span) {
	s = c.insist("claim", p, func(ctx context.Context) (_ any, err error) {
		held, err = c.door.claim(ctx, p, terms{lease: time.Hour, detached: true})
		return held.describe(), err
	})
	return held, s
}

// settle repeats a finish, release, fail or renew until it is accepted or the claim is lost.
func (c *client) settle(op string, held *claim, e effects) (_ span, accepted bool) {
	for {
		s, err := c.once(op, []any{held.tuple, e.outs}, func(ctx context.Context) (any, error) { return nil, c.door.settle(ctx, op, held, e) })
		if err == nil || errors.Is(err, shardline.ErrClaimLost) {
			return s, err == nil
		}
	}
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
