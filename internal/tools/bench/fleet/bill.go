package fleet

import (
	"time"

	"github.com/shardline/shardline/internal/tools/bench"
)

// bill says what a whole campaign cost up to a multiple of step, and what it lost. The causes add up to the lost share.
func (a *account) bill(ends []ending, steps int, to time.Duration) bench.Report {
	well, sick := spentBetween(a.byHealth[:1], 0, to), spentBetween(a.byHealth[1:], 0, to)
	paid, useful := well.paid+sick.paid, a.byHealth[0].useful+a.byHealth[1].useful
	isComplete := len(ends) == steps && ends[steps-1].DoneAt != never

	var idleInEnds float64
	var longestEnd time.Duration
	for i, e := range ends {
		from, until := min(e.EmptyAt, to), min(e.DoneAt, to)
		longestEnd = max(longestEnd, until-from)
		if i == steps-1 { // The last end lasts until the workers have left.
			until = to
		}
		idleInEnds += spentBetween(a.byHealth[:1], from.Truncate(step), until.Truncate(step)).idle
	}

	r := bench.Report{
		"paid_s": round(paid), "useful_s": round(useful), "lost_percent": percent(paid-useful, paid), "complete": isComplete,
		"end_s": round(longestEnd.Seconds()), "longest_job_s": round(a.longestJob.Seconds()),
		"lost_by_cause": map[string]float64{
			"idle":      percent(well.idle-idleInEnds, paid),
			"end":       percent(idleInEnds, paid),
			"killed":    percent(well.onRuns[killed]+well.onRuns[unanswered], paid),
			"stopped":   percent(well.onRuns[stopped], paid),
			"discarded": percent(well.onRuns[refused]+well.onRuns[cancelled], paid),
			"saving":    percent(well.paused, paid),
			"sick":      percent(sick.paid-a.byHealth[1].useful, paid),
			"unended":   percent(well.onRuns[unended], paid),
			"overrun":   percent(well.onRuns[stored]-a.byHealth[0].useful, paid),
		},
	}
	if isComplete {
		r["last_exit_s"] = round((a.lastOff - ends[steps-1].DoneAt).Seconds())
	}
	if a.preempted > 0 {
		r["mean_lifetime_s"] = round(a.machineSeconds / float64(a.preempted))
	}
	return r
}
