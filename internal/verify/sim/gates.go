package sim

import (
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/shard/policy"
)

// gates checks after each entry that nothing has passed a required tag or a quota.
type gates struct {
	// mostBytes, unless it is 0, bounds the simulation's space. It is for runs without results, which pass no quota.
	mostBytes int64
	shards    map[uint32]gatedShard
}

// gatedShard is a shard after its last entry. policies has those with tags, and claims is filled only if there are any.
type gatedShard struct {
	stamp    uint64
	bytes    int64
	policies map[uint64]policy.Policy
	claims   map[uint64]bool
}

func (s *simulation) checkGates(shard uint32, m *machine.Machine) {
	if s.gates.shards == nil {
		s.gates.shards = map[uint32]gatedShard{}
	}
	before, now := s.gates.shards[shard], gatedShard{stamp: m.Stamp, policies: map[uint64]policy.Policy{}, claims: map[uint64]bool{}}
	for _, p := range m.Policies.All() {
		if len(p.Tags) > 0 {
			now.policies[p.Space] = p
		}
	}
	if len(now.policies) > 0 {
		for claim := range m.Claims() {
			now.claims[claim.Secret()] = true
			required := now.tagOf(claim)
			if isNew := !before.claims[claim.Secret()] && claim.Stamp() >= before.stamp; isNew && required != "" && required == before.tagOf(claim) && required != claim.Lease().Tag {
				s.Failf("shard %d has given a job to the tag %q, while its bag required %q", shard, claim.Lease().Tag, required)
			}
		}
	}
	if s.gates.mostBytes > 0 {
		now.bytes = m.SizeOf(s.space).Bytes
	}
	s.gates.shards[shard] = now
	if total := s.gates.totalBytes(); total > s.gates.mostBytes {
		s.Failf("an entry of shard %d has taken a space past its quota, to %d bytes", shard, total)
	}
}

func (g *gatedShard) tagOf(claim *machine.Claim) string {
	return new(g.policies[claim.Bag().Space()]).TagOf(string(claim.Bag().Signature()))
}

func (g *gates) totalBytes() (total int64) {
	for _, shard := range g.shards {
		total += shard.bytes
	}
	return total
}
