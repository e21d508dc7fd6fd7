package wire

import (
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A Schedule may stand between the tuples of an out or a finish. It applies to those that follow it,
// up to the next one or the end of their group. It is a map where a tuple is an array, so a node
// that does not know schedules refuses the request, and stores nothing without its schedule.

// StartsWithSchedule reports whether the next item of a batch, which is not empty, is a Schedule.
func StartsWithSchedule(batch []byte) bool { return batch[0]&0xf0 == 0x80 }

// CutSchedule checks the Schedule that a batch starts with, and returns it and what follows.
func CutSchedule(batch []byte) (s Schedule, rest []byte, err error) {
	if rest, err = s.UnmarshalMsg(batch); err != nil {
		return s, nil, errcode.New(errcode.Invalid, "malformed schedule: %v", err)
	}
	return s, rest, s.Check()
}

// NewSchedule checks a priority and a delay, which it rounds up.
func NewSchedule(priority int, delay time.Duration) (Schedule, error) {
	switch {
	case priority < 0 || priority > limits.Priority:
		return Schedule{}, priorityError(priority)
	case delay < 0 || delay > limits.Delay:
		return Schedule{}, errDelay
	}
	return Schedule{uint8(priority), uint64((delay + time.Millisecond - 1) / time.Millisecond)}, nil
}

// Check refuses a schedule that is past the limits.
func (s Schedule) Check() error {
	switch {
	case s.Priority > limits.Priority:
		return priorityError(int(s.Priority))
	case s.DelayMillis > uint64(limits.Delay/time.Millisecond):
		return errDelay
	}
	return nil
}

var errDelay = errcode.New(errcode.Invalid, "a delay is from 0 to %d days", limits.Delay/(24*time.Hour))

func priorityError(priority int) error {
	return errcode.New(errcode.Invalid, "a priority is from 0 to %d, not %d", limits.Priority, priority)
}

// Inside a cluster, the high bits of an Area hold a priority, so that each priority has its own bags.
const priorityShift = 4

// At returns the part of an area that has one priority.
func (a Area) At(priority uint8) Area { return a.Whole() | Area(priority)<<priorityShift }

// Whole undoes At.
func (a Area) Whole() Area { return a & (1<<priorityShift - 1) }

// Priority is the one that At was given.
func (a Area) Priority() uint8 { return uint8(a >> priorityShift) }
