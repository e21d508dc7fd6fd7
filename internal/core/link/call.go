package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// Handler receives a call's Dry notices and then its one answer. It may keep the
// answer's slices, but not the answer.
type Handler func(*command.Answer)

// Call is a command that has not been answered yet.
type Call struct {
	command command.Command
	handler Handler
	stream  *stream
	// id is a serial number above the index in callers.open. It is 0 once answered.
	id uint64
	// written is set once the call has been sent in this epoch.
	written bool
	origin  Origin
	command.Cost
	// heldIn and heldAt are its place while it is held back. round is the one that it was admitted in, or 0.
	heldIn *heldCalls
	heldAt int
	round  uint64
	madeAt time.Duration
	// heldFor is how long it has been held back, less the present time while it is.
	heldFor time.Duration
	// stall is what it waits for, or nil.
	stall *Stall
	// repeated is set once it has been sent in an earlier one.
	repeated bool
	// isHeard is set once it has had a notice in this epoch.
	isHeard bool
	// index is the place in the stream's calls.
	index int
	bytes int
	// updateBytes is the size of an update without an initial tuple. That may wait for a match, so it counts only while its stream is stuck.
	updateBytes int
	withdrawn   bool
	// check is set if an attester is to confirm the answer.
	check *attestedCheck
}

// Shard is where the call goes.
func (c *Call) Shard() uint32 { return c.stream.shard }

// Repeated reports whether an earlier copy of the call may have run.
func (c *Call) Repeated() bool { return c.repeated }

// Waiting reports whether the call is still unanswered.
func (c *Call) Waiting() bool { return c.id != 0 }

// IsUnheard reports whether the call waits, and has had no Dry notice from its present leader.
func (c *Call) IsUnheard() bool { return c.Waiting() && !c.isHeard }

// Unsent reports whether the call waits, and has never left this node.
func (c *Call) Unsent() bool { return c.Waiting() && !c.written && !c.repeated }

// Stalled reports whether the call's leader has said that it waits for another shard.
func (c *Call) Stalled() bool { return c.stall != nil }

// HeldBack reports whether the call waits for room in its window.
func (c *Call) HeldBack() bool { return c.heldIn != nil }

// HeldFor is how long a call has waited for room in its window.
func (l *Links) HeldFor(c *Call) time.Duration {
	if c.HeldBack() {
		return c.heldFor + l.env.Now()
	}
	return c.heldFor
}

// Call is CallFor the node itself.
func (l *Links) Call(shard uint32, c command.Command, handler Handler) *Call {
	return l.CallFor(Origin{}, shard, c, handler)
}

// CallFor sends c to a shard's leader, and again to each new one, until it is
// answered. c is the link's meanwhile. A nil handler ignores the answer.
func (l *Links) CallFor(origin Origin, shard uint32, c command.Command, handler Handler) *Call {
	s := l.stream(shard)
	call := &Call{command: c, handler: handler, stream: s, index: len(s.calls), madeAt: l.env.Now(), bytes: command.WriteBytes(c)}
	if update, ok := c.(*command.Update); ok {
		if call.updateBytes = update.Update.Size(); len(update.Update.Initial) > 0 {
			call.bytes, call.updateBytes = call.updateBytes, 0
		}
	}
	call.origin, call.Cost = origin, command.CostOf(c, call.bytes+call.updateBytes)
	call.bytes += command.PieceBytes(c) // A piece takes memory, but little of a window, since turns and leaders pace those.
	l.account(s, call.bytes, call.updateBytes)
	l.number(call)
	if check, ok := c.(*command.BagVersions); ok {
		l.seekAttester(s, call, check)
	}
	s.calls = append(s.calls, call)
	if !s.isBusy {
		s.isBusy = true
		l.busy = append(l.busy, s)
	}
	if s.session != 0 {
		l.offer(s, call)
	} else if s.epoch == 0 && !s.waiting {
		l.greet(s)
	}
	return call
}

// Withdraw gives up a call, which may have run or may still run. If it is answered
// all the same, late gets the answer in place of the call's handler.
func (l *Links) Withdraw(call *Call, late Handler) {
	if !call.Waiting() || call.withdrawn {
		return
	}
	call.handler, call.withdrawn = late, true
	if call.HeldBack() && call.OutlivesCaller {
		return
	}
	if call.written {
		l.write(call.stream, call)
	}
	if late == nil && call.bytes == 0 || !call.written {
		l.forget(call)
	}
}

// DropHeld gives up a call that is held back, even one that would outlive its caller.
func (l *Links) DropHeld(call *Call) {
	if call.HeldBack() {
		l.forget(call)
	}
}

func (l *Links) forget(call *Call) {
	l.uncount(call)
	l.leaveWindow(call)
	s := call.stream
	last := len(s.calls) - 1
	s.calls[last].index = call.index
	s.calls[call.index] = s.calls[last]
	s.calls[last], s.calls = nil, s.calls[:last]
	l.open[call.id&placeMask] = nil
	l.vacant = append(l.vacant, uint32(call.id&placeMask))
	call.id = 0
}

// The low bits of a call's ID are its place in callers.open.
const (
	placeBits = 26
	placeMask = 1<<placeBits - 1
)

func (l *Links) number(call *Call) {
	if len(l.vacant) == 0 {
		l.vacant, l.open = append(l.vacant, uint32(len(l.open))), append(l.open, nil)
	}
	place := l.vacant[len(l.vacant)-1]
	l.vacant = l.vacant[:len(l.vacant)-1]
	l.serial = l.serial%(1<<(64-placeBits)-1) + 1
	l.open[place], call.id = call, l.serial<<placeBits|uint64(place)
}

// find returns an unanswered call, or nil.
func (l *Links) find(id uint64) *Call {
	if place := id & placeMask; place < uint64(len(l.open)) && l.open[place] != nil && l.open[place].id == id {
		return l.open[place]
	}
	return nil
}

func (s *stream) oldestFirst() []*Call {
	return slices.SortedFunc(slices.Values(s.calls), func(a, b *Call) int { return cmp.Compare(a.id, b.id) })
}
