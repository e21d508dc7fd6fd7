package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// prefetchAtOnce is the most requests whose records are fetched together.
const prefetchAtOnce = 32

// expectation is a request's record, and a claim that the request probably ends.
type expectation struct{ slotHash, secret uint64 }

// Expect notes a Settle that is about to be executed, for the next Prefetch.
func (m *Machine) Expect(c *command.Settle) {
	for i := range min(len(c.Requests), len(c.Claims)) {
		m.expected = append(m.expected, expectation{slotOf(&c.Requests[i].Request).hash(), c.Claims[i]})
	}
	if last := len(c.Claims) - 1; last >= len(c.Requests) && len(c.Requests) > 0 { // a batch's jobs may come from two runs
		m.expected = append(m.expected, expectation{m.expected[len(m.expected)-1].slotHash, c.Claims[last]})
	}
}

// Prefetch reads the records, claims and jobs of the expected requests. With thousands of clients each is a
// cache miss, and the processor overlaps misses only if they come close together.
func (m *Machine) Prefetch() {
	var (
		records [prefetchAtOnce]*slotRecord
		runs    [prefetchAtOnce]*claimRun
		jobs    [prefetchAtOnce][]byte
	)
	for some := range slices.Chunk(m.expected, prefetchAtOnce) {
		for i, e := range some {
			records[i], runs[i] = m.slots.peek(e.slotHash), m.claims.runs.peek(scramble(e.secret>>runBits))
		}
		for i := range some {
			if record := records[i]; record != nil {
				m.prefetched += record.Seq + record.Outcome.Secret + uint64(len(record.Outcome.Message)) + uint64(record.Outcome.Shard)
			}
			if run := runs[i]; run != nil {
				m.prefetched += run.first
			}
		}
		for i, e := range some {
			if run := runs[i]; run != nil && e.secret-run.first < uint64(len(run.claims)) {
				jobs[i] = run.claims[e.secret-run.first].Tuple
			}
		}
		for _, job := range jobs[:len(some)] {
			if len(job) > 0 {
				m.prefetched += uint64(job[0] + job[len(job)-1])
			}
		}
	}
	m.expected = m.expected[:0]
}
