package bill

import (
	"fmt"
	"math"
)

// Cause names a part that is lost.
type Cause struct {
	Part Part
	// Name is its key in JSON and its label in the metrics.
	Name string
	// Title is for people.
	Title string
}

// Causes are all the lost parts.
var Causes = [...]Cause{
	{Idle, "idle", "idle slots"},
	{End, "end", "waiting for the last jobs"},
	{Machines, "machines", "work lost with machines"},
	{Failures, "failures", "failed tries"},
	{Copies, "copies", "second copies"},
	{Slow, "slow", "slow machines"},
	{Saving, "saving", "saving and restoring"},
	{Outages, "outages", "outages"},
}

// Statement is a space's bill as users see it.
type Statement struct {
	// PaidSeconds is the sum of the useful time, the time in progress, and the lost time.
	PaidSeconds       float64 `json:"paid_s"`
	UsefulSeconds     float64 `json:"useful_s"`
	InProgressSeconds float64 `json:"in_progress_s"`
	// LostPercent and each cause are shares of the paid time.
	LostPercent float64            `json:"lost_percent"`
	LostByCause map[string]float64 `json:"lost_by_cause"`
	// Partial says that jobs have also been finished by clients whose time is not in the bill.
	Partial bool `json:"partial,omitempty"`
}

// Lost is the sum of the lost parts.
func (t *Times) Lost() int64 { return t.Paid() - t[Finished] - t[Saved] - t[Open] }

// Statement rounds the times for people.
func (t *Times) Statement(isPartial bool) Statement {
	percent := func(millis int64) float64 { return math.Round(1e5*float64(millis)/float64(max(t.Paid(), 1))) / 1000 }
	s := Statement{
		PaidSeconds: float64(t.Paid()) / 1000, UsefulSeconds: float64(t[Finished]+t[Saved]) / 1000, InProgressSeconds: float64(t[Open]) / 1000,
		LostPercent: percent(t.Lost()), LostByCause: map[string]float64{}, Partial: isPartial,
	}
	for _, cause := range Causes {
		s.LostByCause[cause.Name] = percent(t[cause.Part])
	}
	return s
}

// Machines' losses are worth a warning from notablePercent of the bill and notableMillis on.
const notablePercent, notableMillis = 2, 10_000

// SavesAdvice is empty unless a space loses much work with its machines, and more than its saves have kept.
func (t *Times) SavesAdvice(space string) string {
	if t[Machines] < max(t.Paid()/100*notablePercent, notableMillis, t[Saved]) {
		return ""
	}
	return fmt.Sprintf("The space %q has lost %.0f%% of its paid time with workers that died or were stopped, since its jobs then start again from nothing. "+
		"Have them save their progress, with `shardline save` or `work --state-file`.", space, 100*float64(t[Machines])/float64(t.Paid()))
}
