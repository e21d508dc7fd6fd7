package health

import "time"

// A failure that ends its worker, such as a panic, leaves no streak, and a supervisor starts a broken machine again and again.
// So all such failures between two of the campaign's successes are one streak, which only the marks of its jobs remember.

// longestFatalDelay is above the pauses that supervisors make between two starts.
const longestFatalDelay = 10 * time.Minute

// Fatal is a failure that ends a worker which has finished no job.
type Fatal struct {
	// Streak is that of the job's [Mark].
	Streak uint64
	// MarkAge is the time since the job got that mark.
	MarkAge time.Duration
	// New and Urgent are those of a [Failure].
	New, Urgent bool
	// Held is the age of the job's claim after the census.
	Held time.Duration
	// Finished is that of the [Fleet].
	Finished int64
	// Waiters counts the claims of other workers that wait for a job.
	Waiters uint64
}

// Judge passes the job over while another worker may yet do it. The census needs its OldestRun, or is nil.
func (f Fatal) Judge(c *Census) Verdict {
	if c == nil {
		return Verdict{}
	}
	streak := fatalStreak(c.Waiting+c.Claimed+c.Parked, f.Finished)
	othersHold := c.Claimed > c.Own
	isAlone, outlastsThis := !othersHold && !c.OthersWait, othersHold && c.OldestRun > 2*f.Held
	switch {
	case isAlone:
		return Verdict{CostsTry: true}
	case streakOf(f.Streak) != streak: // Waiting workers are served in order, so a healthy one may be the last of them.
		return Verdict{Streak: streak + min(f.Waiters, turnsMask)}
	case f.Streak != streak:
		return Verdict{Streak: f.Streak - 1}
	case !outlastsThis || !f.New:
		return Verdict{CostsTry: true}
	}
	// An urgent job would be served first again. It is set aside, so that the next worker can finish another and then charge this one.
	if f.Urgent {
		return Verdict{Streak: streak, Delay: min(2*max(f.MarkAge, 0), longestFatalDelay)}
	}
	return Verdict{Streak: streak}
}

// The names of such streaks are above all those of newStreakID. In a mark, their last bits count the workers whose turns are still to come.
const (
	firstFatalStreak = 3 << 61
	partSize         = 1 << 20
	turnsMask        = partSize - 1
)

// fatalStreak names a state of the campaign, as Python's loops do.
func fatalStreak(unfinished, finished int64) uint64 {
	return uint64(firstFatalStreak + (finished%partSize*partSize+unfinished%partSize)*partSize)
}

// streakOf returns the name in a mark.
func streakOf(marked uint64) uint64 {
	if marked < firstFatalStreak {
		return marked
	}
	return marked &^ turnsMask
}
