package health

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const tries = 5

type job struct {
	id       uint64
	bad      bool
	failures int
	urgent   bool
	dueAt    time.Duration
}

type worker struct {
	*Record
	// breaksAfter is how many jobs it finishes before it fails all. It is negative for a healthy worker.
	breaksAfter       int
	holding           *job
	startedAt, freeAt time.Duration
	stopped           bool
}

// campaign plays workers against one bag on a simulated clock.
type campaign struct {
	bag                       []*job
	workers                   []*worker
	jobLength, failLength     time.Duration
	claimed, parked, finished int64
	healthyCharged            int
	parkedErrors              []string
}

func (c *campaign) add(count int, bad bool) *campaign {
	for range count {
		c.bag = append(c.bag, &job{id: uint64(len(c.bag)), bad: bad})
	}
	return c
}

// addUrgent adds jobs with a priority.
func (c *campaign) addUrgent(count int, bad bool) *campaign {
	for _, j := range c.add(count, bad).bag[len(c.bag)-count:] {
		j.urgent = true
	}
	return c
}

// next returns the index of the job that a claim gets, or -1.
func (c *campaign) next(now time.Duration) int {
	if i := slices.IndexFunc(c.bag, func(j *job) bool { return j.urgent && j.dueAt <= now }); i >= 0 {
		return i
	}
	return slices.IndexFunc(c.bag, func(j *job) bool { return j.dueAt <= now })
}

func (c *campaign) census(now time.Duration) *Census {
	var delayed int64
	for _, j := range c.bag {
		if j.dueAt > now {
			delayed++
		}
	}
	return &Census{Waiting: int64(len(c.bag)) - delayed, Claimed: c.claimed + delayed, Parked: c.parked, Own: 1 + delayed, At: time.Unix(0, 0).Add(now)}
}

func (c *campaign) hire(count, breaksAfter int) *campaign {
	for range count {
		c.workers = append(c.workers, &worker{Record: NewRecord(1), breaksAfter: breaksAfter})
	}
	return c
}

// hireLate adds healthy workers that start after the others.
func (c *campaign) hireLate(count int, after time.Duration) *campaign {
	for range count {
		c.workers = append(c.workers, &worker{Record: NewRecord(1), breaksAfter: -1, freeAt: after})
	}
	return c
}

func (w *worker) fails(j *job) bool { return j.bad || w.breaksAfter == 0 }

// play returns how many workers were found broken, and how many others doubted the campaign's end.
func (c *campaign) play(t *testing.T) (stopped, endedFailing int) {
	random := rand.New(rand.NewPCG(1, 2))
	for steps := 0; len(c.bag) > 0 || c.claimed > 0; steps++ {
		require.Less(t, steps, 1_000_000, "the campaign never ends")
		var w *worker
		for _, other := range c.workers {
			if !other.stopped && (w == nil || other.freeAt < w.freeAt) {
				w = other
			}
		}
		if w == nil {
			break
		}
		if w.holding != nil {
			c.end(w)
		} else if next := c.next(w.freeAt); next < 0 {
			w.freeAt += c.failLength
		} else {
			w.holding, w.startedAt = c.bag[next], w.freeAt
			c.bag = slices.Delete(c.bag, next, next+1)
			c.claimed++
			length := c.length(w)
			w.freeAt += length/2 + time.Duration(random.Int64N(int64(length/2)))
		}
	}
	for _, w := range c.workers {
		if w.stopped || w.Disproved(int64(len(c.bag))+c.parked) {
			stopped++
		} else if w.EndedFailing(slices.Values(c.parkedErrors)) {
			endedFailing++
		}
	}
	return stopped, endedFailing
}

func (c *campaign) length(w *worker) time.Duration {
	if w.fails(w.holding) {
		return c.failLength
	}
	return c.jobLength
}

func (c *campaign) end(w *worker) {
	j, took := w.holding, c.length(w)
	defer func() { w.holding, c.claimed = nil, c.claimed-1 }()
	if !w.fails(j) {
		w.Finished(w.startedAt, took, func() uint64 { return j.id })
		w.breaksAfter--
		c.finished++
		return
	}
	verdict := w.Failed(Failure{Job: j.id, New: j.failures == 0, LastTry: j.failures == tries-1, Urgent: j.urgent, Started: w.startedAt, Took: took}, func() *Census {
		return c.census(w.freeAt)
	})
	j.dueAt = w.freeAt + verdict.Delay
	w.stopped, w.freeAt = verdict.Broken, w.freeAt+verdict.Pause
	if verdict.CostsTry {
		j.failures++
		if !j.bad {
			c.healthyCharged++
		}
	}
	if j.failures == tries {
		c.parked++
		c.parkedErrors = append(c.parkedErrors, "failed"+verdict.Report)
	} else {
		c.bag = append(c.bag, j)
	}
}

func TestVerdicts(t *testing.T) {
	const good, bad, healthy = false, true, -1
	quick := func() *campaign { return &campaign{jobLength: time.Second, failLength: 10 * time.Millisecond} }
	hanging := func() *campaign { return &campaign{jobLength: time.Second, failLength: 10 * time.Minute} }
	scattered := func() *campaign {
		c := quick()
		for range 200 {
			c.add(9, good).add(1, bad)
		}
		return c
	}
	for name, test := range map[string]struct {
		*campaign
		finished, parked      int64
		stopped, endedFailing int
	}{
		"a broken worker among healthy ones":   {quick().add(2000, good).hire(8, healthy).hire(1, 0), 2000, 0, 1, 0},
		"eight broken workers and a small bag": {quick().add(100, good).hire(1, healthy).hire(8, 0), 100, 0, 8, 0},
		"a worker that breaks midway":          {quick().add(100, good).hire(2, healthy).hire(1, 5), 100, 0, 1, 0},
		"a broken worker and three jobs":       {quick().add(3, good).hire(1, healthy).hire(1, 0), 3, 0, 0, 0},
		"a lone broken worker":                 {quick().add(20, good).hire(1, 0), 0, 0, 1, 0},
		"a lone broken worker and a deep bag":  {quick().add(5000, good).hire(1, 0), 0, 0, 1, 0},
		"a lone worker that breaks midway":     {quick().add(500, good).hire(1, 5), 5, 0, 1, 0},
		"a few jobs that are all bad":          {quick().add(5, bad).hire(2, healthy), 0, 5, 0, 0},
		"bad jobs first":                       {quick().add(500, bad).add(10, good).hire(1, healthy), 10, 500, 0, 0},
		"bad jobs last":                        {quick().add(10, good).add(100, bad).hire(1, healthy), 10, 100, 0, 1},
		"a few bad jobs last":                  {quick().add(10, good).add(7, bad).hire(1, healthy), 10, 7, 0, 0},
		"a worker that breaks after a tenth":   {quick().add(600, good).hire(1, 60), 60, 0, 1, 0},
		"bad urgent jobs":                      {quick().add(2000, good).addUrgent(50, bad).hire(1, healthy), 2000, 50, 0, 0},
		"bad urgent jobs and a small bag":      {quick().add(100, good).addUrgent(20, bad).hire(1, healthy), 100, 20, 0, 0},
		"bad urgent jobs for many workers":     {quick().add(3000, good).addUrgent(300, bad).hire(20, healthy), 3000, 300, 0, 0},
		"urgent jobs that hang":                {hanging().add(500, good).addUrgent(2, bad).hire(1, healthy), 500, 2, 0, 0},
		"a lone broken worker and urgent jobs": {quick().addUrgent(20, good).hire(1, 0), 0, 0, 1, 0},
		"a broken worker and mixed priorities": {quick().add(200, good).addUrgent(20, good).hire(1, 0), 0, 0, 1, 0},
		"a long run for many workers":          {quick().add(100, good).add(2000, bad).add(100, good).hire(10, healthy), 200, 2000, 0, 0},
		"jobs that hang until their limit":     {hanging().add(50, good).add(60, bad).add(10000, good).hire(10, healthy), 10050, 60, 0, 0},
		// These look the same as a licence that all ten have lost, but nobody may be stopped before they are parked.
		"last jobs that hang":                 {hanging().add(100, good).add(60, bad).hire(10, healthy), 100, 60, 0, 10},
		"workers that join after bad jobs":    {quick().add(20, good).add(60, bad).add(380, good).hire(3, healthy).hireLate(3, 20*time.Second), 400, 60, 0, 0},
		"scattered bad jobs for many workers": {scattered().hire(50, healthy), 1800, 200, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			stopped, endedFailing := test.play(t)
			require.Equal(t, []int64{test.finished, test.parked}, []int64{test.campaign.finished, test.campaign.parked})
			require.Equal(t, []int{test.stopped, test.endedFailing}, []int{stopped, endedFailing})
			require.LessOrEqual(t, test.healthyCharged, trustedFailures*max(1, stopped))
		})
	}
}

func TestAJobThatWasAlreadyRunningDoesNotClearAWorker(t *testing.T) {
	r, finished := NewRecord(2), func() uint64 { return 0 }
	for id := range uint64(unprovenAllowance + 1) {
		r.Failed(Failure{Job: 1 + id, New: true, Started: time.Minute}, func() *Census { return nil })
	}
	r.Finished(0, time.Hour, finished)
	require.True(t, r.EndedFailing(nil))
	r.Finished(time.Hour, time.Hour, finished)
	require.False(t, r.EndedFailing(nil))
}

func TestAFleetThatParksHealthyJobsIsNoSuccess(t *testing.T) {
	slow := func() *campaign { return &campaign{jobLength: time.Second, failLength: time.Second} }
	for name, c := range map[string]*campaign{
		"a few jobs each": slow().add(100, false).hire(20, 2),
		"after bad jobs":  slow().add(60, true).add(220, false).hire(2, 30),
	} {
		stopped, endedFailing := c.play(t)
		require.Positive(t, stopped+endedFailing, name)
	}
}
