package claimed

import (
	"context"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// rereadBytes bounds the patterns of one renewal.
const rereadBytes = 64 << 10

// Rereads returns the patterns of the first jobs' reads, and those jobs. They are as many as fit in a request.
func (r *ReadPlan) Rereads(jobs []*Job) (patterns [][]byte, covered []*Job) {
	if r == nil {
		return nil, jobs
	}
	var encoded []byte
	for i, job := range jobs {
		for _, p := range r.patterns {
			start := len(encoded)
			var err error
			encoded, err = tuple.Append(encoded, fillIn(p, func(field int) any { return job.Tuple[field] })...)
			if err != nil || len(encoded) > rereadBytes || len(patterns) == limits.BatchClaims {
				return patterns[:i*len(r.patterns)], jobs[:i]
			}
			patterns = append(patterns, encoded[start:])
		}
	}
	return patterns, jobs
}

// Reread makes the reads of the first jobs in one request, and returns blank jobs that have them. It leaves unread what the node does.
func (t *Terms) Reread(ctx context.Context, jobs []*Job) ([]Job, error) {
	patterns, covered := t.Reads.Rereads(jobs)
	if len(covered) == 0 {
		return nil, nil
	}
	reply, err := t.Session.Call(ctx, &wire.Request{Op: wire.OpSettle, Space: t.Space, Shard: jobs[0].ID.Shard, Rereads: patterns, Digests: true})
	if err != nil {
		return nil, err
	}
	_, reads, err := t.DecodeRenewal(&reply, len(covered))
	return reads, err
}

// TakeReads replaces the job's reads with those that [Terms.DecodeRenewal] has returned for it.
func (c *Job) TakeReads(fresh *Job) {
	c.Reads, c.Unread, c.lacked, c.Waited = fresh.Reads, fresh.Unread, fresh.lacked, fresh.Waited
}
