package machine

import (
	"bytes"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/requests"
	"github.com/shardline/shardline/internal/core/shard/stages"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A Settle claims the next jobs of all its requests in one take, and then deals them out in order.

// sharedHaulBytes is the size of haul above which each request gets a copy of its jobs. Otherwise
// one slow job, or one idle client's record, would keep all the others in memory.
var sharedHaulBytes = threshold.Of(32<<10, 32)

// wants is how many jobs the i'th request is to be dealt at most.
func (s *settling) wants(i int) int {
	if !s.runs[i].ran || s.outcomes[i].Status != command.Done {
		return 0
	}
	return int(s.Requests[i].Max)
}

func (m *Machine) claimNext(s *settling) {
	asked, wanted := 0, 0
	for i := range s.Requests {
		asked, wanted = asked+int(s.Requests[i].Max), wanted+s.wants(i)
	}
	if wanted == 0 {
		return
	}
	if wanted == asked {
		wanted = allPicked
	}
	pick := s.decision.Pick
	haul, bag := command.Outcome{Secret: pick.Secret}, m.Bag(s.Space(), wire.Waiting.At(pick.Priority), pick.Signature)
	m.takePicked(bag, s.Pattern, pick, wanted, &haul)
	if haul.Count == 0 {
		return
	}
	m.addClaims(bag, 0, &s.Lease, &haul) // deal names the clients
	m.noteMatched(bag, s.Pattern, stages.ByClaim)
	copies := len(s.Requests) > 1 && len(haul.Tuples) > sharedHaulBytes
	for i := range s.Requests {
		r, outcome := &s.Requests[i].Request, &s.outcomes[i]
		switch count := min(uint64(s.wants(i)), haul.Count); {
		case count > 0:
			m.deal(&haul, r.Client, count, copies, outcome)
			m.amendRecord(r, s.runs[i].record, outcome)
		case !s.runs[i].ran && outcome.Status == command.Done:
			*outcome = m.Requests.Decided(r) // it may be a copy of a request that has just been dealt its jobs
		}
	}
}

// deal moves a haul's first count jobs, which have been claimed, to a request's outcome.
func (m *Machine) deal(haul *command.Outcome, client, count uint64, copies bool, to *command.Outcome) {
	size := 0
	for i := range count {
		claim := m.claims.get(haul.Secret + i)
		size, claim.client = size+len(claim.Tuple), client
		if claim.note != nil {
			to.Notes = append(to.Notes, *claim.note)
			to.Notes[len(to.Notes)-1].Index = uint32(i)
		}
	}
	to.Priority = haul.Priority
	to.Count, to.Secret, to.Tuples = count, haul.Secret, haul.Tuples[:size:size]
	haul.Count, haul.Secret, haul.Tuples = haul.Count-count, haul.Secret+count, haul.Tuples[size:]
	if !copies {
		return
	}
	to.Tuples = bytes.Clone(to.Tuples)
	for i, rest := uint64(0), to.Tuples; i < count; i++ {
		claim := m.claims.get(to.Secret + i)
		claim.Tuple, rest = rest[:len(claim.Tuple)], rest[len(claim.Tuple):]
	}
}

// amendRecord replaces the outcome that this Settle has recorded for a request, unless a later
// request of the same slot has done so.
func (m *Machine) amendRecord(r *command.Request, slot *requests.Record, outcome *command.Outcome) {
	if slot == nil || slot.Seq == r.Seq {
		m.Requests.Keep(r, slot, outcome)
	}
}
