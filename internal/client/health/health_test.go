package health

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// scenario is a row of verdicts.json, which the README beside it explains.
type scenario struct {
	Name string
	Jobs []struct {
		Good, Bad int
		Urgent    bool
		DueMillis int `json:"due_ms"`
	}
	Repeats, Tries int
	Workers        []hiring
	JobMillis      int    `json:"job_ms"`
	FailMillis     int    `json:"fail_ms"`
	OutageMillis   [2]int `json:"outage_ms"`
	SameLengths    bool   `json:"same_lengths"`
	GivesUp        bool   `json:"gives_up"`
	CrashMillis    int    `json:"crash_ms"`
	ParkedBefore   int64  `json:"parked_before"`
	MostCharged    int    `json:"most_charged"`
	Expect         map[string][2]int
}

type hiring struct {
	Count, Slots    int
	StartsMillis    int  `json:"starts_ms"`
	BreaksAfter     *int `json:"breaks_after"`
	KilledAfterRuns int  `json:"killed_after_runs"`
	RestartsMillis  int  `json:"restarts_ms"`
}

type job struct {
	id          uint64
	bad, urgent bool
	failures    int
	mark        Mark
	dueAt       time.Duration
}

type worker struct {
	*Record
	hiring
	ran, finished, held int
	stopped, killed     bool
}

type slot struct {
	*worker
	holding           *job
	fails, isWaiting  bool
	startedAt, freeAt time.Duration
}

// campaign plays workers against one bag on a simulated clock.
type campaign struct {
	scenario
	random      *rand.Rand
	bag, parked []*job
	workers     []*worker
	slots       []*slot
	// waiters are the idle slots, in the order in which they began to wait.
	waiters           []*slot
	now               time.Duration
	claimed, finished int
	healthyCharged    int
}

func millis(n int) time.Duration { return time.Duration(n) * time.Millisecond }

func newCampaign(s scenario, seed uint64) *campaign {
	s.Tries = cmp.Or(s.Tries, 5)
	c := &campaign{scenario: s, random: rand.New(rand.NewPCG(seed, 2))}
	for _, run := range slices.Repeat(s.Jobs, max(s.Repeats, 1)) {
		for range run.Good + run.Bad {
			c.bag = append(c.bag, &job{id: uint64(len(c.bag)), bad: run.Bad > 0, urgent: run.Urgent, dueAt: millis(run.DueMillis)})
		}
	}
	for _, h := range s.Workers {
		for range h.Count {
			w := &worker{Record: NewRecord(max(h.Slots, 1)), hiring: h}
			c.workers = append(c.workers, w)
			for i := range max(h.Slots, 1) {
				c.slots = append(c.slots, &slot{worker: w, freeAt: millis(h.StartsMillis + i)})
			}
		}
	}
	return c
}

func (c *campaign) play(t *testing.T) {
	for steps := 0; len(c.bag) > 0 || c.claimed > 0; steps++ {
		if steps == 1_000_000 {
			t.Fatal("the campaign never ends")
		}
		w := c.nextSlot()
		switch {
		case w == nil:
			return
		case w.holding != nil:
			c.end(w)
		default:
			c.claim(w)
		}
	}
}

// nextSlot returns the one whose event is next. A job that becomes due goes to the first waiter.
func (c *campaign) nextSlot() (w *slot) {
	c.waiters = slices.DeleteFunc(c.waiters, func(s *slot) bool {
		s.isWaiting, s.freeAt = !s.stopped && !s.killed, c.now
		return !s.isWaiting
	})
	for _, other := range c.slots {
		if !other.isWaiting && (other.holding != nil || !other.stopped && !other.killed) && (w == nil || other.freeAt < w.freeAt) {
			w = other
		}
	}
	if len(c.waiters) > 0 && len(c.bag) > 0 {
		first := slices.MinFunc(c.bag, func(a, b *job) int { return cmp.Compare(a.dueAt, b.dueAt) })
		if at := max(first.dueAt, c.now); w == nil || at <= w.freeAt {
			w, c.waiters = c.waiters[0], c.waiters[1:]
			w.isWaiting, w.freeAt = false, at
		}
	}
	if w != nil {
		w.freeAt = max(w.freeAt, c.now)
		c.now = w.freeAt
	}
	return w
}

func (c *campaign) otherWaiters(w *worker) (waiters uint64) {
	for _, s := range c.waiters {
		if s.worker != w {
			waiters++
		}
	}
	return waiters
}

func (c *campaign) claim(w *slot) {
	now, failLength := w.freeAt, millis(cmp.Or(c.FailMillis, 10))
	next := slices.IndexFunc(c.bag, func(j *job) bool { return j.urgent && j.dueAt <= now })
	if next < 0 {
		next = slices.IndexFunc(c.bag, func(j *job) bool { return j.dueAt <= now })
	}
	if next < 0 {
		w.isWaiting, c.waiters = true, append(c.waiters, w)
		return
	}
	w.holding, w.startedAt = c.bag[next], now
	c.bag = slices.Delete(c.bag, next, next+1)
	c.claimed++
	w.held++
	inOutage := now >= millis(c.OutageMillis[0]) && now < millis(c.OutageMillis[1])
	w.fails = w.holding.bad || inOutage || w.BreaksAfter != nil && w.finished >= *w.BreaksAfter
	length := millis(cmp.Or(c.JobMillis, 1000))
	if w.fails {
		length = failLength
	}
	if !c.SameLengths && (!c.GivesUp || !w.fails) {
		length -= time.Duration(c.random.Int64N(int64(length / 2)))
	}
	w.freeAt += length
	w.fails = w.fails || c.CrashMillis > 0 && w.freeAt > millis(c.CrashMillis)
}

func (c *campaign) end(w *slot) {
	j, now := w.holding, w.freeAt
	defer func() { w.holding, w.held, c.claimed = nil, w.held-1, c.claimed-1 }()
	w.ran++
	w.killed = w.ran == w.KilledAfterRuns
	if !w.fails {
		w.Finished(Success{
			Job: func() uint64 { return j.id }, Streak: j.mark.Streak, Started: w.startedAt, Took: now - w.startedAt,
		})
		w.finished, w.stopped = w.finished+1, false
		c.finished++
		return
	}
	failure := Failure{
		Job: j.id, New: j.failures == 0, LastTry: j.failures == c.Tries-1, Urgent: j.urgent, Mark: j.mark,
		Started: w.startedAt, Took: now - w.startedAt,
	}
	verdict := c.judge(w, failure)
	w.stopped, w.freeAt, j.dueAt = w.Broken(), now+verdict.Pause, now+verdict.Delay
	if verdict.Streak != 0 {
		j.mark = Mark{verdict.Streak, now}
	}
	if !verdict.CostsTry {
		c.bag = append(c.bag, j)
		return
	}
	if !j.bad {
		c.healthyCharged++
	}
	j.dueAt = max(j.dueAt, now+200*time.Millisecond<<j.failures)
	if j.failures++; j.failures == c.Tries {
		c.parked = append(c.parked, j)
		if !j.bad {
			c.healthyCharged -= c.Tries // the scenario bounds those jobs themselves
		}
	} else {
		c.bag = slices.Insert(c.bag, 0, j)
	}
}

func (c *campaign) judge(w *slot, f Failure) Verdict {
	now := w.freeAt
	if w.RestartsMillis == 0 {
		return w.Failed(f, func() *Census {
			census := c.census(now, w.worker)
			if w.NeedsOldestRun(census) {
				census.OldestRun = c.oldestRun(now)
			}
			return census
		})
	}
	verdict, census := Verdict{CostsTry: true}, c.census(now, w.worker)
	if census.OldestRun = c.oldestRun(now); w.provenRuns == 0 {
		verdict = Fatal{
			Streak: f.Mark.Streak, MarkAge: now - f.Mark.At, New: f.New, Urgent: f.Urgent, Held: f.Took,
			Finished: int64(c.finished), Waiters: c.otherWaiters(w.worker),
		}.Judge(census)
	}
	w.Record, verdict.Pause = NewRecord(1), millis(w.RestartsMillis)
	return verdict
}

func (c *campaign) census(now time.Duration, w *worker) *Census {
	var delayed int64
	for _, j := range c.bag {
		if j.dueAt > now {
			delayed++
		}
	}
	return &Census{
		Waiting: int64(len(c.bag)) - delayed, Claimed: int64(c.claimed) + delayed, Parked: c.ParkedBefore + int64(len(c.parked)),
		Own: int64(w.held) + delayed, Delayed: delayed, OthersWait: c.claimed <= w.held && c.otherWaiters(w) > 0, At: time.Unix(0, 0).Add(now),
	}
}

func (c *campaign) oldestRun(now time.Duration) (oldest time.Duration) {
	for _, s := range c.slots {
		if s.holding != nil {
			oldest = max(oldest, now-s.startedAt)
		}
	}
	return oldest
}

func (c *campaign) outcome() map[string]int {
	outcome := map[string]int{"finished": c.finished, "parked": len(c.parked)}
	for _, w := range c.workers {
		if !w.killed && (w.stopped || w.Disproved(int64(len(c.bag)), c.ParkedBefore+int64(len(c.parked)))) {
			outcome["stopped"]++
		}
	}
	return outcome
}

func TestVerdicts(t *testing.T) {
	text, err := os.ReadFile("../../../testdata/scenarios/verdicts.json")
	require.NoError(t, err)
	var scenarios []scenario
	require.NoError(t, json.Unmarshal(text, &scenarios))
	for _, s := range scenarios {
		t.Run(s.Name, func(t *testing.T) {
			for seed := range uint64(5) {
				c := newCampaign(s, seed)
				c.play(t)
				outcome := c.outcome()
				for what, bounds := range s.Expect {
					require.True(t, bounds[0] <= outcome[what] && outcome[what] <= bounds[1], "seed %d: %s is not within %v in %v", seed, what, bounds, outcome)
				}
				require.LessOrEqual(t, c.healthyCharged, cmp.Or(s.MostCharged, trustedFailures*max(1, outcome["stopped"])), "seed %d", seed)
			}
		})
	}
}

func TestOnlyAJobThatStartedLaterIsEvidenceAgainstAFailedOne(t *testing.T) {
	r := NewRecord(2)
	finish := func(started time.Duration) {
		r.Finished(Success{Job: func() uint64 { return 0 }, Started: started, Took: time.Hour})
	}
	require.EqualValues(t, 7, r.FailedInSlot(Failure{Job: 1, New: true, Started: time.Minute}, Verdict{Streak: 7}).Streak)
	finish(0)
	require.Empty(t, r.known)
	finish(time.Hour)
	require.Contains(t, r.known, uint64(1))
}
