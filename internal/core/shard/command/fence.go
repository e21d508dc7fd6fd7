package command

import "time"

// A fence is a Standby that names no claim and no shard, and has a slot that no request has. A leader answers it
// once it has applied all that it had to log for the calls before it, and says how long its node's turns have
// lately been. A leader of release 0.3 answers at once, and says zero.

const fenceSlot = 1<<32 - 1

// NewFence returns a fence.
func NewFence() Command { return &Standby{Request: Request{Slot: fenceSlot}} }

// IsFence reports whether the standby is a fence.
func (s *Standby) IsFence() bool { return s.Request.Slot == fenceSlot }

// FenceAnswer returns the answer to a fence.
func FenceAnswer(longestTurn time.Duration) *Answer {
	return &Answer{Outcome: Outcome{Count: uint64(longestTurn / time.Microsecond)}}
}

// LongestTurn reads a FenceAnswer.
func LongestTurn(a *Answer) time.Duration { return time.Duration(a.Outcome.Count) * time.Microsecond }
