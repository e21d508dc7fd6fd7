package shardline

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// BatchJob is one job of a batch. WorkBatches ends its claim.
type BatchJob struct {
	*Claim
	// Effects is what the handler wants written for this job.
	Effects Effects
	// Err, if the handler sets it, fails this job alone.
	Err error
}

// BatchHandler does several jobs, and fills in the Effects or Err of each.
type BatchHandler func(ctx context.Context, jobs []*BatchJob) error

// WorkBatches is [Client.Work] for a handler that takes up to size jobs at once. It has the same options, but for [Detached].
// It holds no jobs ahead, so [WithAhead] only says whether a slot waits for its results. A call's context ends once all its claims are lost.
//
// If handle returns an error or panics, nothing is written and the batch is run again in halves. Only a job that fails
// by itself counts a try, and only its panic continues. With [WithMaxAge], each call's context ends after that long.
func (c *Client) WorkBatches(ctx context.Context, p Pattern, size int, handle BatchHandler, opts ...Option) error {
	o := gather(append([]Option{WithBatchWait(loop.DefaultBatchWait)}, opts...))
	config, err := o.loopConfig(p, nil)
	if err != nil {
		return err
	}
	schedule, _ := o.schedule() // it has been checked
	config.Batches = loop.Batches{Size: size, Wait: o.work.batchWait, Handle: handle.encoding(schedule, o.claim.maxAge)}
	if err := config.CheckBatches(); err != nil {
		return err
	}
	return c.runLoop(ctx, config)
}

// WithBatchWait says how long a job of [Client.WorkBatches] waits for others while the bag is empty. The default is one second.
func WithBatchWait(wait time.Duration) Option {
	return func(o options) options { o.work.batchWait = wait; return o }
}

func (h BatchHandler) encoding(schedule wire.Schedule, limit time.Duration) func(context.Context, []*claimed.Job) ([]loop.Answer, error) {
	return func(ctx context.Context, claims []*claimed.Job) ([]loop.Answer, error) {
		if limit > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, limit)
			defer cancel()
		}
		memory, jobs := make([]BatchJob, len(claims)), make([]*BatchJob, len(claims))
		copies := readCopies{}
		for i, claim := range claims {
			jobs[i], memory[i].Claim = &memory[i], lendClaim(claim)
			for r, read := range jobs[i].Reads {
				jobs[i].Reads[r] = copies.of(read)
			}
		}
		if err := h(ctx, jobs); err != nil {
			return nil, err
		}
		answers := make([]loop.Answer, len(claims))
		for i := range memory { // the handler may have sorted its slice
			answers[i] = loop.Answer{Results: &unencoded{effects: &memory[i].Effects, schedule: schedule}, Err: memory[i].Err}
		}
		return answers, nil
	}
}

// readCopies has one call's copy of each bytes field that its jobs' reads share.
type readCopies map[*byte][]byte

func (c readCopies) of(read Tuple) Tuple {
	read = slices.Clone(read)
	for i, field := range read {
		if data, ok := field.([]byte); ok && len(data) > 0 {
			if c[&data[0]] == nil {
				c[&data[0]] = slices.Clone(data)
			}
			read[i] = c[&data[0]]
		}
	}
	return read
}

// unencoded is effects that are encoded only when the loop asks, so that a batch's jobs share an encoder.
type unencoded struct {
	effects  *Effects
	schedule wire.Schedule
	*encoder
}

func (u *unencoded) Encoded() (claimed.Effects, error) {
	u.encoder = newEncoder()
	return u.encodeEffects(u.effects, u.schedule)
}

func (u *unencoded) Release() { u.encoder.Release() }
