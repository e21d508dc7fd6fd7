package machine

import "github.com/shardline/shardline/internal/core/shard/command"

// prefetchAtOnce is the most records or claims that are fetched together.
const prefetchAtOnce = 32

// prefetch reads the records and claims that a Settle will need. With thousands of clients each
// is a cache miss, and the processor overlaps misses only if they come close together.
func (m *Machine) prefetch(c *command.Settle) {
	var (
		records [prefetchAtOnce]*slotRecord
		claims  [prefetchAtOnce]*Claim
	)
	for start := 0; start < len(c.Claims); start += prefetchAtOnce {
		for i := range min(prefetchAtOnce, len(c.Requests)-start) {
			records[i] = m.slots.peek(slotOf(&c.Requests[start+i].Request).hash())
		}
		for i := range min(prefetchAtOnce, len(c.Claims)-start) {
			claims[i] = m.claims.peek(scramble(c.Claims[start+i]))
		}
		for i := range min(prefetchAtOnce, len(c.Claims)-start) {
			if record := records[i]; record != nil {
				m.prefetched += record.Seq + record.Outcome.Secret + uint64(len(record.Outcome.Message)) + uint64(record.Outcome.Shard)
			}
			if claim := claims[i]; claim != nil {
				m.prefetched += uint64(len(claim.Bag)) + uint64(claim.Timer.Deadline)
			}
		}
	}
}
