package load

import (
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// scoreboard judges one round of a contest. Each entry has a rank of its own above 0,
// and the highest is the best.
type scoreboard struct {
	*verdict.Verdict
	name string

	mu    sync.Mutex
	floor standing
	// accepted are the ranks of all acknowledged entries, and finishes of those that were finishes.
	accepted, finishes []int64
	// added is what those finishes added to the jobs done.
	added int64
	// seen has a read for each rank that was seen as the best.
	seen map[int64]string
}

// standing is the least that a read which starts now may find.
type standing struct{ best, done, results int64 }

func (b *scoreboard) standing() standing {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.floor
}

func (b *scoreboard) updated(rank int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.accepted, b.floor.best = append(b.accepted, rank), max(b.floor.best, rank)
}

func (b *scoreboard) finished(rank, adds int64) {
	b.updated(rank)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.finishes = append(b.finishes, rank)
	b.floor.results++
	b.added += adds
	b.floor.done = max(b.floor.done, b.added)
}

func (b *scoreboard) sawBest(read string, least, rank int64) {
	if rank < least {
		b.Violate(verdict.Linearizable, "%s: %s gave the rank %d, after %d", b.name, read, rank, least)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.seen == nil {
		b.seen = map[int64]string{}
	}
	b.seen[rank], b.floor.best = read, max(b.floor.best, rank)
}

func (b *scoreboard) sawDone(read string, least, done int64) {
	if done < least {
		b.Violate(verdict.Linearizable, "%s: %s gave %d jobs done, after %d", b.name, read, done, least)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.floor.done = max(b.floor.done, done)
}

// audit is given what is stored once every entry has had its answer.
func (b *scoreboard) audit(best, done int64, results []int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for rank, read := range b.seen {
		if rank > 0 && !slices.Contains(b.accepted, rank) {
			b.Violate(verdict.OneResult, "%s: %s gave the rank %d, whose finish was refused", b.name, read, rank)
		}
	}
	if best != slices.Max(append(b.accepted, 0)) {
		b.Violate(verdict.Linearizable, "%s: the best of the ranks %v is %d", b.name, b.accepted, best)
	}
	slices.Sort(results)
	slices.Sort(b.finishes)
	if !slices.Equal(results, b.finishes) || done != b.added || b.floor.done > done {
		b.Violate(verdict.OneResult, "%s: the finishes %v left the results %v and %d jobs done, and %d were seen", b.name, b.finishes, results, done, b.floor.done)
	}
}
