package machine

import "github.com/shardline/shardline/internal/core/shard/command"

// PrefetchCommands is the most commands that Prefetch takes at once.
const PrefetchCommands = 32

// Prefetch reads the records that count commands will need. With thousands of clients each
// is a cache miss, and the processor overlaps misses only if they come close together.
func (m *Machine) Prefetch(count int, at func(i int) *command.Command) {
	var (
		records [PrefetchCommands]*slotRecord
		claims  [2 * PrefetchCommands]*Claim
	)
	for i := range count {
		c := at(i)
		records[i], claims[2*i] = m.slots.peek(slotOf(c).hash()), m.claims.peek(scramble(c.Claim))
		if c.Pick != nil {
			claims[2*i+1] = m.claims.peek(scramble(c.Pick.Secret))
		}
	}
	for _, record := range records[:count] {
		if record != nil {
			m.prefetched += record.Seq + record.Outcome.Secret + uint64(len(record.Outcome.Message)) + uint64(record.Outcome.Shard)
		}
	}
	for _, claim := range claims[:2*count] {
		if claim != nil {
			m.prefetched += uint64(len(claim.Bag)) + uint64(claim.Timer.Deadline)
		}
	}
}
