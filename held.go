package shardline

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// HeldJob is a claimed job, as [Client.Held] lists it.
type HeldJob struct {
	Tuple Tuple
	// Host and Process are what the worker has said of itself. They are zero if no node knows, as for a claim over HTTP.
	Host    string
	Process int
	// Age is the time since the job was claimed.
	Age time.Duration
	// Tries counts the job's failed tries and this one.
	Tries    int
	Priority int
	Detached bool
	// Gone is set if the worker is connected to no node, so that the claim is running out.
	Gone bool
	// Tag is the worker's; see [WithTag].
	Tag string
	// Save is nil unless the job has saved its progress.
	Save *HeldSave

	space uint64
	claim wire.ClaimID
}

// HeldSave describes a claimed job's last save.
type HeldSave struct {
	// Age is the time since it was stored, and RunTime all that its state embodies.
	Age, RunTime time.Duration
	Bytes        int64
	// Tag is that of the worker which saved it.
	Tag string
}

// Held visits the claimed matches, shard by shard and oldest first. It is not one instant: a claim that lasts for
// the whole listing is seen once, and others may be missed. An error is the last item.
func (c *Client) Held(ctx context.Context, p Pattern) iter.Seq2[HeldJob, error] {
	return func(yield func(HeldJob, error) bool) {
		for request := (wire.Request{Op: wire.OpHeld}); ; {
			jobs, err := c.heldPage(ctx, &request, p)
			if err != nil {
				yield(HeldJob{}, err)
				return
			}
			for _, job := range jobs {
				if !yield(job, nil) {
					return
				}
			}
			if len(request.Cursor) == 0 {
				return
			}
		}
	}
}

// heldPage moves the request's cursor on. Later pages stay in the first one's space, so they fail if that is emptied.
func (c *Client) heldPage(ctx context.Context, request *wire.Request, p Pattern) ([]HeldJob, error) {
	if request.Pattern == nil {
		pattern, err := parsePattern(p)
		if err != nil {
			return nil, err
		}
		request.Pattern = pattern.Encoded
		if request.Space, err = c.space.Session.SpaceID(ctx, c.space.Name); err != nil {
			return nil, err
		}
	}
	reply, err := c.space.Session.Call(ctx, request)
	if err != nil {
		return nil, err
	}
	tuples, err := decodeAll(reply.Tuples)
	if err != nil {
		return nil, err
	}
	if len(tuples) != len(reply.Held) {
		return nil, errcode.New(errcode.Invalid, "the node listed %d jobs with %d claims", len(tuples), len(reply.Held))
	}
	jobs := make([]HeldJob, len(tuples))
	for i, h := range reply.Held {
		jobs[i] = HeldJob{
			Tuple: tuples[i], Host: h.Host, Process: int(h.Process), Age: time.Duration(h.AgeMillis) * time.Millisecond,
			Tries: int(h.Failures) + 1, Priority: int(h.Priority), Detached: h.Detached, Gone: h.Gone, Tag: h.Tag,
			space: request.Space, claim: wire.ClaimID{Shard: h.Shard, Secret: h.Secret},
		}
		if h.HasSave {
			jobs[i].Save = &HeldSave{time.Duration(h.SaveAgeMillis) * time.Millisecond, time.Duration(h.SaveRanMillis) * time.Millisecond, int64(h.SaveBytes), h.SaveTag}
		}
	}
	request.Cursor = reply.Cursor
	return jobs, nil
}

// TakeBack ends claims that [Client.Held] has listed, and returns how many were still in force. Their jobs are served
// next, and lose no try. A worker is not stopped, but its finish gets [ErrClaimLost]. A later claim on the same job is never
// ended, so the call can be repeated. If it fails after ending some, the error is [ErrOutcomeUnknown].
func (c *Client) TakeBack(ctx context.Context, jobs ...HeldJob) (taken int, err error) {
	for _, job := range jobs {
		if job.space == 0 {
			return 0, errcode.New(errcode.Invalid, "only a job that Held has listed can be taken back")
		}
	}
	for len(jobs) > 0 {
		request := wire.Request{Op: wire.OpSettle, Space: jobs[0].space, Shard: jobs[0].claim.Shard}
		for ; len(jobs) > 0 && len(request.Groups) < limits.BatchClaims && jobs[0].space == request.Space && jobs[0].claim.Shard == request.Shard; jobs = jobs[1:] {
			request.Groups = append(request.Groups, wire.Group{Ending: wire.EndTakeBack, Claims: []uint64{jobs[0].claim.Secret}})
		}
		reply, err := c.space.Session.Call(ctx, &request)
		switch {
		case err == nil:
			taken += len(request.Groups) - len(reply.Refusals)
		case taken > 0 && !errors.Is(err, ErrOutcomeUnknown):
			return taken, errcode.New(errcode.OutcomeUnknown, "%d jobs were taken back before this: %v", taken, errcode.OfLaterStep(err))
		default:
			return taken, err
		}
	}
	return taken, nil
}
