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

// NodeLoad is what a fence's answer says of the leader's node.
type NodeLoad struct {
	LongestTurn time.Duration
	// HasSmallCalls is set if it has just served small requests.
	HasSmallCalls bool
}

// Answer returns the answer to a fence.
func (n NodeLoad) Answer() *Answer {
	return &Answer{Outcome: Outcome{Count: uint64(n.LongestTurn / time.Microsecond), Changed: n.HasSmallCalls}}
}

// NodeLoadOf reads the answer to a fence.
func NodeLoadOf(a *Answer) NodeLoad {
	return NodeLoad{time.Duration(a.Outcome.Count) * time.Microsecond, a.Outcome.Changed}
}
