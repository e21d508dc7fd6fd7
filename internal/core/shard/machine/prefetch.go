package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/requests"
)

// With thousands of clients, each slot's record and each claim is a cache miss, and so is the way to it.
// The processor overlaps misses only if they come close together, and no branch between them waits for one.
// So each step of the way has a short loop of its own.

// expected is what the next commands will probably look up.
type expected struct {
	slots   []requests.SlotID
	secrets []uint64
}

// Expect notes a command that is about to be executed, for the next Prefetch.
func (m *Machine) Expect(c command.Command) {
	e := &m.expected
	settle, isSettle := c.(*command.Settle)
	if !isSettle {
		if r := command.RequestOf(c); r != nil {
			e.slots = append(e.slots, requests.SlotOf(r))
		}
		return
	}
	for i := range settle.Requests {
		e.slots = append(e.slots, requests.SlotOf(&settle.Requests[i].Request))
	}
	for i, secret := range settle.Claims {
		if i < 2 || secret != settle.Claims[i-2]+2 { // The processor follows a row of claims by itself.
			e.secrets = append(e.secrets, secret)
		}
	}
}

// Prefetch reads the records and claims of the expected commands.
func (m *Machine) Prefetch() {
	e := &m.expected
	for slots := range slices.Chunk(e.slots, base.PrefetchAtOnce) {
		m.prefetched += m.Requests.TouchRecords(slots)
	}
	for secrets := range slices.Chunk(e.secrets, base.PrefetchAtOnce) {
		m.prefetched += m.claims.touch(secrets)
	}
	e.slots, e.secrets = e.slots[:0], e.secrets[:0]
}

func (t *claimTable) touch(secrets []uint64) (sum uint64) {
	var (
		keys   [base.PrefetchAtOnce]uint64
		runs   [base.PrefetchAtOnce]*claimRun
		claims [base.PrefetchAtOnce]*Claim
	)
	for i, secret := range secrets {
		keys[i] = secret >> runBits
	}
	t.runs.GetAll(keys[:len(secrets)], runs[:])
	for _, run := range runs[:len(secrets)] {
		if run != nil {
			sum += run.first + uint64(len(run.claims)) + uint64(run.inForce)
		}
	}
	found := claims[:0]
	for i, secret := range secrets {
		if run := runs[i]; run != nil && secret-run.first < uint64(len(run.claims)) {
			found = append(found, &run.claims[secret-run.first])
		}
	}
	for _, claim := range found {
		sum += uint64(len(claim.Tuple)) + uint64(claim.index)
	}
	return sum
}
