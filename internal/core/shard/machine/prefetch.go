package machine

import "github.com/shardline/shardline/internal/core/shard/command"

// prefetchAtOnce is the most requests whose records are fetched together.
const prefetchAtOnce = 32

// prefetch reads the records, claims and jobs of merged finishes. With thousands of clients each is a
// cache miss, and the processor overlaps misses only if they come close together.
func (m *Machine) prefetch(c *command.Settle) {
	var (
		records [prefetchAtOnce]*slotRecord
		runs    [prefetchAtOnce]*claimRun
		jobs    [prefetchAtOnce][]byte
	)
	for start, end := 0, min(len(c.Requests), len(c.Claims)); start < end; start += prefetchAtOnce {
		count := min(prefetchAtOnce, end-start)
		for i := range count {
			records[i] = m.slots.peek(slotOf(&c.Requests[start+i].Request).hash())
			runs[i] = m.claims.runs.peek(scramble(c.Claims[start+i] >> runBits))
		}
		for i := range count {
			if record := records[i]; record != nil {
				m.prefetched += record.Seq + record.Outcome.Secret + uint64(len(record.Outcome.Message)) + uint64(record.Outcome.Shard)
			}
			if run := runs[i]; run != nil {
				m.prefetched += run.first
			}
		}
		for i, run := range runs[:count] {
			if run != nil && c.Claims[start+i]-run.first < uint64(len(run.claims)) {
				jobs[i] = run.claims[c.Claims[start+i]-run.first].Tuple
			}
		}
		for _, job := range jobs[:count] {
			if len(job) > 0 {
				m.prefetched += uint64(job[0] + job[len(job)-1])
			}
		}
	}
}
