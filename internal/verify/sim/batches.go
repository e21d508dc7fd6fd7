package sim

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// settleInOneTurn ends claims with lone requests that reach their gateway together, so that it merges them.
func (s *simulation) settleInOneTurn(t *world.Task, c *client, held []heldJob, next *wire.Request) (claimed []heldJob) {
	if c.conn != nil {
		c.conn.up = max(c.conn.up, s.Now()+4*s.Net.Latency)
	}
	pending := len(held)
	for _, job := range held {
		s.Spawn(func(t *world.Task) {
			more := s.settle(t, c, job, next)
			claimed, pending = append(claimed, more...), pending-1
		})
	}
	t.Await(forever, func() bool { return pending == 0 })
	return claimed
}

// settleInGroups ends the claims on one shard with a settle, some of whose groups are bound to be
// refused. It returns the jobs that are still held, and those that it claimed.
func (s *simulation) settleInGroups(t *world.Task, c *client, held []heldJob, next *wire.Request) (left []heldJob) {
	request := wire.Request{Op: wire.OpSettle, Space: s.space, Shard: held[0].claim.Shard}
	var jobs []heldJob
	var runs []*run
	var spoiled []errcode.Code
	for _, job := range held {
		if job.claim.Shard != request.Shard {
			left = append(left, job)
			continue
		}
		r, code := s.addGroup(&request, job)
		jobs, runs, spoiled = append(jobs, job), append(runs, r), append(spoiled, code)
	}
	if s.Chance(0.6) {
		request.Pattern, request.Max, request.Reads = next.Pattern, uint32(s.Rand.IntN(4)), next.Reads
		request.Lease = new(*next.Lease)
		request.Lease.Ahead = s.Chance(0.3)
	} else if s.Chance(0.3) {
		request.Name = s.newName()
	}
	before := s.known()
	reply := c.insist(t, request)
	for i, job := range jobs {
		code := reply.Code
		if at := slices.IndexFunc(reply.Refusals, func(r wire.Refusal) bool { return int(r.Index) == i }); at >= 0 {
			code = reply.Refusals[at].Code
			s.counts["groups refused: "+code]++
		}
		if code != codeDied && code != string(spoiled[i]) && (spoiled[i] != "" || code != string(errcode.ClaimLost)) {
			s.Failf("group %d of a settle was answered with %q, not %q", i, code, spoiled[i])
		}
		if runs[i] != nil {
			s.endRun(runs[i], code, &before)
		}
		if spoiled[i] != "" && code != codeDied {
			left = append(left, job)
		} else {
			c.forget(job)
		}
	}
	return append(left, s.claimed(&request, before, reply)...)
}

// addGroup returns the group's run, if it finishes, and the code that it must be refused with, if any.
func (s *simulation) addGroup(request *wire.Request, job heldJob) (r *run, spoiled errcode.Code) {
	group := wire.Group{Ending: wire.EndFinish, Claims: []uint64{job.claim.Secret}}
	tuples, updates := len(request.Tuples), len(request.Updates)
	if !s.paused && s.Chance(0.15) {
		group.Ending = world.Pick(s.World, wire.EndRelease, wire.EndReturn, wire.EndFail)
	} else {
		r = s.addRun(request, job.number)
	}
	switch {
	case s.paused || s.Chance(0.8):
	case s.Chance(0.5):
		group.Claims, spoiled = append(group.Claims, ^job.claim.Secret), errcode.ClaimLost
	default:
		request.Tuples, spoiled = append(request.Tuples, encode("result", tuple.Int)...), errcode.Invalid
	}
	group.TupleBytes, group.Updates = uint32(len(request.Tuples)-tuples), uint32(len(request.Updates)-updates)
	request.Groups = append(request.Groups, group)
	return r, spoiled
}
