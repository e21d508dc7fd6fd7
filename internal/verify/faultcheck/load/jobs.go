package load

import (
	"maps"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// jobBook checks that each job yields exactly one result, and that this is the result
// of the one finish that succeeded. Each try at a job has a token, which is not zero.
type jobBook struct {
	*verdict.Verdict
	name string

	mu   sync.Mutex
	next int64
	// A job below next that is not here has had its result and its finish.
	jobs map[int64]*job
	// unpaid is how many acknowledged jobs have no result yet.
	unpaid                int
	results, finishes     int64
	bestScore, bestFinish float64
}

type job struct {
	stored           bool
	result, finisher int64
	refused          []int64
}

func (b *jobBook) open(count int) (first int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for range count {
		b.jobs[b.next] = &job{}
		b.next++
	}
	return b.next - int64(count)
}

func (b *jobBook) acknowledged(first int64, count int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for id := first; id < first+int64(count); id++ {
		if j := b.jobs[id]; j != nil && j.result == 0 {
			j.stored = true
			b.unpaid++
		}
	}
}

func (b *jobBook) backlog() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.unpaid
}

// finished returns how many finishes have been acknowledged, and their best score.
func (b *jobBook) finished(id, token int64) (count int64, best float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.finishes, b.bestFinish = b.finishes+1, max(b.bestFinish, score(id))
	if j := b.jobs[id]; j == nil || j.finisher != 0 {
		b.Violate(verdict.OneResult, "%s: job %d was finished a second time, by try %d", b.name, id, token)
	} else {
		j.finisher = token
		b.compare(id, j)
	}
	return b.finishes, b.bestFinish
}

func (b *jobBook) refused(id, token int64) {
	b.Add("finishes refused because the claim was lost", 1)
	b.mu.Lock()
	defer b.mu.Unlock()
	if j := b.jobs[id]; j != nil {
		j.refused = append(j.refused, token)
		b.compare(id, j)
	}
}

func (b *jobBook) collected(id, token int64) {
	b.Add("jobs done", 1)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.results++
	b.bestScore = max(b.bestScore, score(id))
	j := b.jobs[id]
	if j == nil || j.result != 0 {
		b.Violate(verdict.OneResult, "%s: job %d has a second result, from try %d", b.name, id, token)
		return
	}
	j.result = token
	if j.stored {
		b.unpaid--
	}
	b.compare(id, j)
}

func (b *jobBook) compare(id int64, j *job) {
	switch {
	case j.result == 0:
	case slices.Contains(j.refused, j.result):
		b.Violate(verdict.OneResult, "%s: job %d has the result of try %d, whose finish was refused", b.name, id, j.result)
	case j.finisher == j.result:
		delete(b.jobs, id)
	case j.finisher != 0:
		b.Violate(verdict.OneResult, "%s: job %d was finished by try %d, but has the result of try %d", b.name, id, j.finisher, j.result)
	}
}

// audit follows the final drain. A job may have a result and no known finisher,
// because its worker was killed.
func (b *jobBook) audit() {
	b.mu.Lock()
	defer b.mu.Unlock()
	lost := slices.DeleteFunc(slices.Sorted(maps.Keys(b.jobs)), func(id int64) bool {
		j := b.jobs[id]
		return j.result != 0 || !j.stored && j.finisher == 0
	})
	if len(lost) > 0 {
		b.Violate(verdict.Durable, "%s: %d jobs have no result, such as %v", b.name, len(lost), lost[:min(10, len(lost))])
	}
}
