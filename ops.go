package shardline

import (
	"cmp"
	"context"
	"errors"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Out writes a tuple. Once it returns nil, the tuple is on a majority of its
// shard's disks.
func (c *Client) Out(ctx context.Context, t Tuple, opts ...Option) error {
	return c.out(ctx, []Tuple{t}, nil, opts)
}

// OutMany writes up to 4 MiB of tuples in one request. Those that share a shard
// appear together.
func (c *Client) OutMany(ctx context.Context, tuples []Tuple, opts ...Option) error {
	return c.out(ctx, tuples, nil, opts)
}

func (c *Client) out(ctx context.Context, tuples []Tuple, batch *Batch, opts []Option) error {
	e := newEncoder()
	defer e.Release()
	request := wire.Request{Op: wire.OpOut, Tuples: e.encodeAll(tuples, batch)}
	if e.err != nil || len(request.Tuples) == 0 {
		return e.err
	}
	if err := applyOptions(&request, opts); err != nil {
		return err
	}
	return c.space.CallInto(ctx, &request, new(wire.Reply))
}

// In removes and returns a match, waiting for one. The removal is final: use
// [Client.Claim] for work that must survive this process.
func (c *Client) In(ctx context.Context, p Pattern, opts ...Option) (Tuple, error) {
	t, _, err := c.matchOne(ctx, wire.OpIn, p, opts)
	return t, err
}

// Rd returns a copy of a match, waiting for one.
func (c *Client) Rd(ctx context.Context, p Pattern, opts ...Option) (Tuple, error) {
	t, _, err := c.matchOne(ctx, wire.OpRd, p, opts)
	return t, err
}

// Inp is In without waiting. It reports false, with no error, only if there was an
// instant during the call with no match.
func (c *Client) Inp(ctx context.Context, p Pattern, opts ...Option) (Tuple, bool, error) {
	return c.matchOne(ctx, wire.OpInp, p, opts)
}

// Rdp is Rd without waiting. It reports false as Inp does.
func (c *Client) Rdp(ctx context.Context, p Pattern, opts ...Option) (Tuple, bool, error) {
	return c.matchOne(ctx, wire.OpRdp, p, opts)
}

// InMany removes between one and n matches, waiting for the first. It may return
// fewer than n although more exist.
func (c *Client) InMany(ctx context.Context, p Pattern, n int, opts ...Option) ([]Tuple, error) {
	return c.takeMany(ctx, wire.OpIn, p, n, opts)
}

// InpMany is InMany without waiting. It returns no tuples if there is no match.
func (c *Client) InpMany(ctx context.Context, p Pattern, n int, opts ...Option) ([]Tuple, error) {
	return c.takeMany(ctx, wire.OpInp, p, n, opts)
}

// Acknowledge frees the copy that a take with [WithID] keeps of its tuples. Give that take's pattern, its n, which is 1
// for In and Inp, and its ID. A repeat of the take then removes nothing, and fails with [ErrOutcomeUnknown].
// It does the same for a claim or an update.
func (c *Client) Acknowledge(ctx context.Context, p Pattern, n int, id string) error {
	most, err := batchMax(n, limits.BatchTuples)
	if err == nil {
		_, err = c.match(ctx, &wire.Request{Op: wire.OpAcknowledge, Max: most, Name: id}, p, nil)
	}
	return err
}

func (c *Client) matchOne(ctx context.Context, op wire.Op, p Pattern, opts []Option) (Tuple, bool, error) {
	var reply wire.Reply
	if err := c.matchInto(ctx, &wire.Request{Op: op}, p, opts, &reply); err != nil || reply.Count == 0 {
		return nil, false, err
	}
	t, err := decodeOne(reply.Tuples)
	return t, err == nil, err
}

func (c *Client) takeMany(ctx context.Context, op wire.Op, p Pattern, n int, opts []Option) ([]Tuple, error) {
	batch, err := c.takeBatch(ctx, op, p, n, opts)
	if err != nil {
		return nil, err
	}
	tuples, err := decodeAll(batch.rows())
	return tuples, cmp.Or(batch.err, err)
}

// match runs a request that carries a pattern.
func (c *Client) match(ctx context.Context, request *wire.Request, p Pattern, opts []Option) (reply wire.Reply, err error) {
	err = c.matchInto(ctx, request, p, opts, &reply)
	return reply, err
}

// matchInto is match with a small stack, since very many goroutines may wait in it.
func (c *Client) matchInto(ctx context.Context, request *wire.Request, p Pattern, opts []Option, reply *wire.Reply) error {
	e := newEncoder()
	defer e.Release()
	request.Pattern = e.encode(p)
	if e.err != nil {
		return e.err
	}
	if err := applyOptions(request, opts); err != nil {
		return err
	}
	return c.space.CallInto(ctx, request, reply)
}

// batchMax turns "up to n" into a request's Max.
func batchMax(n, limit int) (uint32, error) {
	if n < 1 {
		return 0, errcode.New(errcode.Invalid, "cannot ask for %d tuples; ask for at least 1", n)
	}
	return uint32(min(n, limit)), nil
}

// Counts is how many tuples match a pattern, by state.
type Counts struct {
	Waiting int64 `json:"waiting"`
	Claimed int64 `json:"claimed"`
	Parked  int64 `json:"parked"`
	// Delayed is the part of Claimed that is tuples which are not due yet.
	Delayed int64 `json:"delayed"`
}

// Count counts the matches. Each shard is counted at one instant, but not all at the same one.
func (c *Client) Count(ctx context.Context, p Pattern) (Counts, error) {
	reply, err := c.match(ctx, &wire.Request{Op: wire.OpCount}, p, nil)
	return Counts{int64(reply.Count), int64(reply.Claimed), int64(reply.Parked), int64(reply.Delayed)}, err
}

// Requeue puts back every match that is parked when it begins, with a clean record and its last save, and returns how many it
// moved. It ends even if workers park them again at once. If it fails after moving some, the error is [ErrOutcomeUnknown].
func (c *Client) Requeue(ctx context.Context, p Pattern) (int, error) {
	return c.requeue(ctx, p, false)
}

// RequeueAfresh is [Client.Requeue] that drops the jobs' saved progress, so that they start from the beginning.
func (c *Client) RequeueAfresh(ctx context.Context, p Pattern) (int, error) {
	return c.requeue(ctx, p, true)
}

func (c *Client) requeue(ctx context.Context, p Pattern, afresh bool) (int, error) {
	counting := wire.Request{Op: wire.OpCount}
	counts, err := c.match(ctx, &counting, p, nil)
	moved, reply := 0, wire.Reply{}
	for err == nil && counts.Parked > 0 && !reply.Walked {
		step := wire.Request{Op: wire.OpRequeue, Space: counting.Space, Max: limits.BatchClaims, Walk: true, Cursor: reply.Cursor, Afresh: afresh}
		reply, err = c.match(ctx, &step, p, nil)
		moved += int(reply.Count)
	}
	if err != nil && moved > 0 {
		// The error's own code could promise that nothing changed.
		err = errors.Join(errcode.New(errcode.OutcomeUnknown, "stopped after putting back %d jobs: %v", moved, errcode.OfLaterStep(err)), ctx.Err())
	}
	return moved, err
}

// Cancel removes every match that is waiting or delayed when it begins, and returns how many. Claimed jobs run on,
// and parked ones stay. It is safe to repeat.
func (c *Client) Cancel(ctx context.Context, p Pattern) (removed int, err error) {
	var space uint64 // The steps stay in the space that has answered the first.
	count, err := session.CancelMatches(func(request *wire.Request) (wire.Reply, error) {
		request.Space = space
		reply, err := c.match(ctx, request, p, nil)
		space = request.Space
		return reply, err
	})
	if removed = int(count); err != nil && removed > 0 {
		// The error's own code could promise that nothing changed.
		err = errors.Join(errcode.New(errcode.OutcomeUnknown, "stopped after removing %d tuples: %v", removed, errcode.OfLaterStep(err)), ctx.Err())
	}
	return removed, err
}

// Move gives every match that is waiting when it begins the priority of [WithPriority], or puts it in the
// space of [ToSpace], or both, and returns how many it changed. Each tuple moves exactly
// once, so a call that was cut short can be repeated. If it fails after moving some, the error is [ErrOutcomeUnknown].
func (c *Client) Move(ctx context.Context, p Pattern, opts ...Option) (int, error) {
	o := gather(opts)
	if o.name != "" {
		return 0, errcode.New(errcode.Invalid, "Move is safe to repeat, and takes no ID")
	}
	pattern, err := parsePattern(p)
	if err != nil {
		return 0, err
	}
	request := wire.Request{Op: wire.OpMove, Pattern: pattern.Encoded}
	if err := o.apply(&request); err != nil {
		return 0, err
	}
	if err := c.space.AwaitLoops(ctx, &request); err != nil {
		return 0, err
	}
	if request.Space, err = c.space.Session.SpaceID(ctx, c.space.Name); err != nil {
		return 0, err
	}
	if o.toSpace != "" {
		if request.ToSpace, err = c.space.Session.LookUpSpace(ctx, o.toSpace); err != nil {
			return 0, err
		}
	}
	return c.space.Session.Move(ctx, request, func() {})
}
