package values

import (
	"maps"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// The jobs that are taken back for a full disk start again at once, and would fill it before the spared ones have ended.
// So their shard first lets no more jobs hold values than it has spared. The others' first puts are refused as if the
// disk were still full. The number grows with each rationStep, since the spared jobs may run for hours.

const rationStep, rationSteps = 15 * time.Second, 4

// ration is in force from a take-back.
type ration struct {
	since time.Duration
	jobs  int
	// holders are the claims that may put values. Some may have ended since prunedAt.
	holders  map[uint64]bool
	prunedAt time.Duration
}

func (l *Leader) beginRationing(*kernel.Call, command.Outcome) {
	r := &ration{since: l.Now(), holders: map[uint64]bool{}}
	for _, claim := range l.Machine.ClaimsWithValues() {
		r.holders[claim.Secret()] = true
	}
	r.jobs, l.ration = len(r.holders), r
}

// IsRationed reports whether a call is a job's first put, and must wait. Otherwise that job now counts as a holder.
func (l *Leader) IsRationed(c *kernel.Call) bool {
	const pruneGap = 50 * time.Millisecond
	r := l.ration
	if r == nil {
		return false
	}
	steps := int((l.Now() - r.since) / rationStep)
	if steps >= rationSteps {
		l.ration = nil
		return false
	}
	put, isPut := c.Command.(*command.BeginPut)
	if !isPut || put.Claim == nil || command.IsStateSpace(put.Space) || r.holders[*put.Claim] || l.Machine.Claim(*put.Claim) == nil {
		return false
	}
	if l.Now()-r.prunedAt >= pruneGap {
		r.prunedAt = l.Now()
		maps.DeleteFunc(r.holders, func(claim uint64, _ bool) bool { return l.Machine.Claim(claim) == nil })
	}
	if len(r.holders) >= r.jobs+steps*(r.jobs/2+1) {
		return true
	}
	r.holders[*put.Claim] = true
	return false
}
