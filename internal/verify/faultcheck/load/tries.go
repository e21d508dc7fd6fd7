package load

import (
	"sync"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// tryBook checks that a job is charged a try only if it failed or its worker lost it, so that no
// healthy job is parked. A worker may learn of its loss after another has finished the job.
type tryBook struct {
	mu sync.Mutex
	// unexplained is each job's failed tries less its excuses, unless that is known to be harmless.
	unexplained map[int64]int
}

// excuse allows a job one more failed try.
func (b *tryBook) excuse(job shardline.Tuple) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unexplained[job.Int(1)]--
}

// finished notes how many tries a job had been charged when it was finished.
func (b *tryBook) finished(job shardline.Tuple, failures int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	id := job.Int(1)
	b.unexplained[id] += failures
	if b.unexplained[id] <= 0 {
		delete(b.unexplained, id)
	}
}

func (b *tryBook) audit(v *verdict.Verdict, name string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for id, tries := range b.unexplained {
		if tries > 0 {
			v.Violate(verdict.FairTries, "%s: job %d was charged %d more tries than it was failed or lost", name, id, tries)
		}
	}
}
