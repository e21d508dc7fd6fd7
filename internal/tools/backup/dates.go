package backup

import (
	"crypto/rand"
	"fmt"
	"slices"
	"time"
)

// clockTolerance is how far clocks may differ and still agree. It covers the time between their readings.
const clockTolerance = time.Minute

// agreedTime returns a time that most of the clocks confirm, so that a wrong one neither dates an instant nor prunes by it.
func agreedTime(own time.Time, nodes []time.Time) (time.Time, error) {
	clocks := append([]time.Time{own}, nodes...)
	for _, clock := range clocks {
		others := slices.DeleteFunc(slices.Clone(clocks), func(other time.Time) bool { return other.Sub(clock).Abs() <= clockTolerance })
		if 2*len(others) < len(clocks) {
			return clock, nil
		}
	}
	slices.SortFunc(clocks, time.Time.Compare)
	return own, fmt.Errorf("the clocks of this machine and the nodes are up to %v apart, so the instant cannot be dated; set them right (this one has %s)",
		clocks[len(clocks)-1].Sub(clocks[0]).Round(time.Second), own.UTC().Format(time.RFC3339))
}

// newInstant keeps the instants in order if the clock goes back a little. A last one that is far ahead was misdated, and is not followed.
func (h *history) newInstant(now time.Time) Instant {
	taken := now.UTC().Truncate(time.Millisecond)
	if n := len(h.Instants); n > 0 {
		if ahead := h.Instants[n-1].Taken.Sub(taken); ahead >= 0 && ahead <= 2*clockTolerance {
			taken = taken.Add(ahead + time.Millisecond)
		}
	}
	return Instant{Name: fmt.Sprintf("%s-%.12s", taken.Format("20060102T150405Z"), rand.Text()), Taken: taken}
}
