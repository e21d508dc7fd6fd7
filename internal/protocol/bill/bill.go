// Package bill has the terms in which workers and nodes account for paid time. docs/internals/bill.md follows it from a slot to the status.
package bill

//go:generate go tool msgp -io=false -tests=false

// Part is what became of some paid time. The values are stored.
type Part uint8

// The parts. Those from Idle on are lost, and Causes explains them.
const (
	// Finished is the time of counted jobs since their last saves, and Saved is the time that stored saves embody. Both are useful.
	Finished Part = iota
	Saved
	// Open is the rest of the runs that are under way, or whose results are.
	Open
	Idle
	End
	Machines
	Failures
	Copies
	Slow
	Saving
	Outages
)

// Parts is how many there are.
const Parts = 11

// Times has the slot time of each part, in milliseconds.
type Times [Parts]int64

// Paid is the sum of all parts.
func (t *Times) Paid() (millis int64) {
	for _, part := range t {
		millis += part
	}
	return millis
}

// Add adds other times, or with a sign of -1 takes them out.
func (t *Times) Add(other *Times, sign int64) {
	for part := range t {
		t[part] += sign * other[part]
	}
}

// Account is all the time of one worker loop in one space. Each takes the place of the loop's last, so
// it does no harm if one is lost, repeated, late, or comes by another node.
type Account struct {
	// ID is random, and Serial counts the accounts that have had it.
	ID     uint64 `msg:"id"`
	Serial uint64 `msg:"serial"`
	// Since is the cluster's clock when a node first answered one of them, or 0.
	Since uint64 `msg:"since"`
	Times Times  `msg:"ms"`
}

// IsPlausible reports whether no sum of such accounts can overflow.
func (a *Account) IsPlausible() bool {
	for _, millis := range a.Times {
		if millis < 0 || millis > 1<<48 {
			return false
		}
	}
	return a.ID != 0
}

// Speed is how long a loop's latest jobs took.
type Speed struct {
	// JobMicros is their geometric mean, which a rare long job hardly moves.
	JobMicros uint64 `msg:"job_us"`
	// SpanMillis is the time in which they ended.
	SpanMillis uint64 `msg:"span_ms"`
}

// Offer is a loop's offer to leave. Until then, its idle slots can take the jobs of others that do.
type Offer struct {
	// Held counts its jobs now. It is at least its slots if none of those waits for a job.
	Held uint32 `msg:"held,omitempty"`
	// IsLeaving is set once the offer has been taken.
	IsLeaving bool `msg:"leaving,omitempty"`
}

// Advice answers a loop's report with what it cannot see for itself.
type Advice struct {
	// PeriodMillis is when the next report is due.
	PeriodMillis uint64 `msg:"period_ms"`
	// TroubleMillis is how long some shard has not answered since the loop's last report, or since a silence began that still lasts.
	TroubleMillis uint64 `msg:"trouble_ms,omitempty"`
	// UsualMicros is the median Speed of the loops that share its pattern, or 0.
	UsualMicros uint64 `msg:"usual_us,omitempty"`
	// IsBusy says that some job of its space is running.
	IsBusy bool `msg:"busy,omitempty"`
	// MayHoldBack says that a pause or a rate may keep waiting jobs from it.
	MayHoldBack bool `msg:"may_hold_back,omitempty"`
	// MayLeave takes its Offer, unless more than Room jobs are waiting. The loops that stay can take that many besides its own.
	MayLeave bool   `msg:"may_leave,omitempty"`
	Room     uint64 `msg:"room,omitempty"`
}
