package claimed

import (
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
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

// TakeReads replaces the job's reads with those that [Terms.DecodeRenewal] has returned for it.
func (c *Job) TakeReads(fresh *Job) {
	c.Reads, c.Unread, c.lacked, c.Waited = fresh.Reads, fresh.Unread, fresh.lacked, fresh.Waited
}
