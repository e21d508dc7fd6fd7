package pace

import "time"

// Alarm calls a function at a time that often changes. It is not safe for concurrent use.
//
// Resetting a pending [time.Timer] makes the runtime look at all the timers of a processor, and a program whose
// slots each have one may have a million. So an alarm stops its timer and makes another.
type Alarm struct {
	// Ring runs on its own goroutine.
	Ring  func()
	timer *time.Timer
}

// Set replaces the time at which the alarm rings.
func (a *Alarm) Set(after time.Duration) {
	a.Stop()
	a.timer = time.AfterFunc(after, a.Ring)
}

// Stop does not wait for a call that has begun.
func (a *Alarm) Stop() {
	if a.timer != nil {
		a.timer.Stop()
	}
}
