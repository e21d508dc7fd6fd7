package wire

import (
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A Schedule may stand between the tuples of an out or a finish. It applies to those that follow it,
// up to the next one or the end of their group. It is a map where a tuple is an array, so a node
// that does not know schedules refuses the request, and stores nothing without its schedule.

// StartsWithSchedule reports whether the next item of a batch is a Schedule.
func StartsWithSchedule(batch []byte) bool { return len(batch) > 0 && batch[0]&0xf0 == 0x80 }

// CutSchedule checks the Schedule that a batch starts with, and returns it and what follows.
func CutSchedule(batch []byte) (s Schedule, rest []byte, err error) {
	if rest, err = s.UnmarshalMsg(batch); err != nil {
		return s, nil, errcode.New(errcode.Invalid, "malformed schedule: %v", err)
	}
	return s, rest, s.Check()
}

// Before returns a batch that gives tuples this schedule. Without a priority or delay, that is tuples itself.
func (s Schedule) Before(tuples []byte) []byte {
	if s == (Schedule{}) || len(tuples) == 0 {
		return tuples
	}
	return append(Append(make([]byte, 0, s.Msgsize()+len(tuples)), &s), tuples...)
}

// UntilGroupEnds is the delay of a group's last job. A node that does not know groups refuses it as too long.
const UntilGroupEnds = 1<<53 - 1

// IsLastJob reports whether the next tuple starts a group, as its last job.
func (s Schedule) IsLastJob() bool { return s.DelayMillis == UntilGroupEnds }

// AppendGroup appends a group, whose members get this schedule. Its last job gets only the priority.
func (s Schedule) AppendGroup(dst, last, members []byte) []byte {
	s.Member = true
	dst = append(Append(dst, &Schedule{Priority: s.Priority, DelayMillis: UntilGroupEnds}), last...)
	return append(Append(dst, &s), members...)
}

// Membership returns the note without the job's history.
func (n Note) Membership() Note {
	return Note{Index: n.Index, Group: n.Group, GroupShard: n.GroupShard, GroupSpace: n.GroupSpace, AllowParked: n.AllowParked}
}

// WithoutGroup returns the note of a job that has left its group.
func (n Note) WithoutGroup() Note {
	n.Group, n.GroupShard, n.GroupSpace, n.AllowParked = 0, 0, 0, false
	return n
}

// HasMember reports whether any of the notes is that of a group's member.
func HasMember(notes []Note) bool {
	for i := range notes {
		if notes[i].Group != 0 {
			return true
		}
	}
	return false
}

// WriteBack returns the batch that stores a take's tuples again, with their priority.
func (r *Reply) WriteBack() []byte { return Schedule{Priority: r.Priority}.Before(r.Tuples) }

// NewSchedule checks a priority and a delay, which it rounds up.
func NewSchedule(priority int, delay time.Duration) (Schedule, error) {
	switch {
	case priority < 0 || priority > limits.Priority:
		return Schedule{}, priorityError(priority)
	case delay < 0 || delay > limits.Delay:
		return Schedule{}, errDelay
	}
	return Schedule{Priority: uint8(priority), DelayMillis: uint64((delay + time.Millisecond - 1) / time.Millisecond)}, nil
}

// Check refuses a schedule that is past the limits.
func (s Schedule) Check() error {
	switch {
	case s.Priority > limits.Priority:
		return priorityError(int(s.Priority))
	case s.IsLastJob() && s.Member || s.AllowParked && !s.Member:
		return errcode.New(errcode.Invalid, "only a group's members can allow parking, and its last job is not one of them")
	case !s.IsLastJob() && s.DelayMillis > uint64(limits.Delay/time.Millisecond):
		return errDelay
	}
	return nil
}

var errDelay = errcode.New(errcode.Invalid, "a delay is from 0 to %d days", limits.Delay/(24*time.Hour))

func priorityError(priority int) error {
	return errcode.New(errcode.Invalid, "a priority is from 0 to %d, not %d", limits.Priority, priority)
}

// Inside a cluster, the high bits of an Area hold a priority, so that each priority has its own bags.
// In a query, exceptBit says that this priority is left out.
const priorityShift, exceptBit = 4, 8

// At returns the part of an area that has one priority.
func (a Area) At(priority uint8) Area { return a.Whole() | Area(priority)<<priorityShift }

// Except returns the rest of an area, for a query.
func (a Area) Except(priority uint8) Area { return a.At(priority) | exceptBit }

// Excludes reports whether Except has left out this priority.
func (a Area) Excludes(priority uint8) bool { return a == a.Except(priority) }

// Whole undoes At and Except.
func (a Area) Whole() Area { return a & (exceptBit - 1) }

// Priority is the one that At was given.
func (a Area) Priority() uint8 { return uint8(a >> priorityShift) }
