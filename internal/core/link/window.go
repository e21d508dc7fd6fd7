package link

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/core/topology"
)

// This is where an overloaded cluster's work waits. A gateway has a window for each node that leads shards, which bounds
// the cost of the calls that the node is working on. Further calls are held back, unsent, so that withdrawing one
// is free and the leader's turns stay short however many wait. They go by class (classes.go), and within a class
// spaces and clients take turns (fairqueue.go). flight.go finds out when calls have left the window, and how long they took.
//
// A window shrinks if calls take long and its node says that long turns are the cause. Otherwise a full window grows, so distance
// or a slow sync, which a smaller window would not mend, costs no throughput. Beyond ampleWindow it grows only while that
// leaves the delay as it was. If the delay grows too, the calls are queueing for a disk or a network, and had better wait here.
//
// Loads get only a floor of the window while the node has small requests. Those share its disk and its connections, and every
// gateway has such a floor. So it shrinks for as long as calls take far longer than they can. But it keeps a trickle, which is
// too little to explain that delay. Loads and moves would otherwise go one in each round on a node that is slow for another reason.

// The sizes of a window.
var leastWindow, usualWindow, ampleWindow = threshold.Of(128, 2), threshold.Of(1024, 4), threshold.Of(8192, 16)

const (
	// targetDelay is how long a busy node may take over the calls of a window.
	targetDelay = 40 * time.Millisecond
	// A class may always have 1/floorShare of the window, whatever the others have.
	floorShare = 8
	// The floor of loads is halved at most so often.
	mostBulkHalvings = 6
	// A trickle is one unit for each trickleGap of the delay, up to mostTrickle. Those suit disks and networks, so tests keep them.
	trickleGap, mostTrickle = 2 * time.Millisecond, 256
	// A size that is not being used loses 1/lapseTicks of itself in each tick.
	lapseTicks = 128
	// heldCallBytes is about the memory of a call and its request, apart from their tuples.
	heldCallBytes = 1 << 10
)

type window struct {
	node topology.NodeID
	size int
	used costs
	held [Classes]*fairQueue
	// fullAt is the most that was in use while a call was held back, since resizedAt.
	fullAt    int
	resizedAt time.Duration
	// lapsed is the part of a unit that size has yet to lose, times lapseTicks.
	lapsed int
	// baseDelay is the longest recent delay at a size of up to ampleWindow.
	baseDelay time.Duration
	// clearAt is the last tick at which it held no call back.
	clearAt time.Duration
	// isNodeBusy says that the node's turns explained the last delay.
	isNodeBusy bool
	// bulkYields keeps that class to its floor, since the node serves small requests, perhaps from other gateways.
	bulkYields bool
	// bulkHalvings shrink that floor. leastDelay is about the shortest recent one, which distance or an idle disk explains.
	bulkHalvings int
	leastDelay   time.Duration
	// trickle is the room that loads have whatever their floor.
	trickle int
	// isPrivate is set on the window of a late stream.
	isPrivate bool
}

// costs has a sum for each class, and then that of the calls' PieceUnits.
type costs [pieces + 1]int

const pieces = Classes

func (c *costs) total() int { return c[Ending] + c[Plain] + c[Bulk] }

func (c *costs) add(other costs, sign int) {
	for class, cost := range other {
		c[class] += sign * cost
	}
}

func (l *Links) newWindow(node topology.NodeID, size int) *window {
	w := &window{node: node, size: size, clearAt: l.env.Now(), held: [Classes]*fairQueue{{}, {}, {}}}
	l.windows = append(l.windows, w)
	return w
}

func (l *Links) windowOf(node topology.NodeID) *window {
	if l.nodeWindows[node] == nil {
		l.nodeWindows[node] = l.newWindow(node, usualWindow)
	}
	return l.nodeWindows[node]
}

// setWindow moves a stream, with its calls, to a window or to nil.
func (l *Links) setWindow(s *stream, to *window) {
	from := s.window
	if s.window = to; to != nil {
		to.used.add(s.flight.used, 1)
	}
	if from == nil {
		return
	}
	from.used.add(s.flight.used, -1)
	if from.isPrivate {
		l.windows = slices.DeleteFunc(l.windows, func(w *window) bool { return w == from })
	}
	if to == nil {
		return
	}
	for class, queue := range from.held {
		queue.moveFlows(s, to.held[class])
	}
}

func (w *window) holdsCalls() bool { return w.holdsCallsUpTo(Bulk) }

func (w *window) holdsCallsUpTo(class Class) bool {
	return slices.ContainsFunc(w.held[:class+1], func(q *fairQueue) bool { return q.size > 0 })
}

// hasRoomFor gives loads no more than ampleWindow, since they fill the memory of every replica.
func (w *window) hasRoomFor(class Class) bool {
	size, yields := w.size, false
	if class == Bulk {
		if w.used[Bulk]+w.used[pieces] < w.trickle {
			return true
		}
		size, yields = min(size, ampleWindow), w.bulkYields
	}
	if yields {
		size = max(size>>w.bulkHalvings, 1)
	}
	return w.used[class]*floorShare < size || w.used.total() < size && !yields
}

// isInDemand reports whether the window needs to know how its calls fare.
func (w *window) isInDemand() bool { return 2*w.used.total() >= w.size || w.held[Bulk].size > 0 }

// offer sends a call, or holds it back.
func (l *Links) offer(s *stream, call *Call) {
	switch w := s.window; {
	case call.Units == 0:
		l.write(s, call)
	case w.holdsCallsUpTo(call.Class) || !w.hasRoomFor(call.Class):
		w.held[call.Class].push(call)
		l.countHeld(call, 1)
	default:
		l.admit(call)
	}
}

// countHeld leaves out of the backlog the calls that may park, which their gateway counts for as long as they wait.
func (l *Links) countHeld(call *Call, sign int) {
	l.heldCalls += sign
	call.heldFor -= time.Duration(sign) * l.env.Now()
	if !call.MayPark || call.OutlivesCaller {
		l.account(call.stream, sign*heldCallBytes, 0)
	}
}

// openWindows sends the held calls that there is room for.
func (l *Links) openWindows() {
	inDemand := false
	for _, w := range l.windows {
		for class, queue := range w.held {
			for queue.size > 0 && w.hasRoomFor(Class(class)) {
				call := queue.pop()
				l.countHeld(call, -1)
				l.admit(call)
			}
		}
		if w.holdsCalls() {
			w.fullAt = max(w.fullAt, w.used.total())
		}
		inDemand = inDemand || w.isInDemand()
	}
	if inDemand {
		l.beginRounds()
	}
}

// resize takes in a round that began at that time, and the node's load meanwhile. The constant term
// brings the windows that different gateways have for one node to the same size.
func (w *window) resize(began, now time.Duration, load command.NodeLoad) {
	const turnsPerCall = 8
	if began < w.resizedAt {
		return
	}
	delay, step := now-began, max(leastWindow/4, 1)
	inTurns := turnsPerCall * load.LongestTurn
	w.isNodeBusy, w.bulkYields = inTurns >= delay, load.HasSmallCalls
	w.resizeBulkFloor(delay)
	if w.size <= ampleWindow {
		w.baseDelay = max(delay, w.baseDelay-w.baseDelay/8)
	}
	switch {
	case delay > targetDelay && w.isNodeBusy:
		w.size = min(w.size, max(int(time.Duration(w.size)*targetDelay/delay), w.size/2)+step)
	case delay > max(targetDelay, 2*w.baseDelay):
		w.size = max(w.size/2, ampleWindow)
	case min(delay, inTurns) < targetDelay/2:
		w.grow(w.size / 2)
	default:
		w.grow(w.size/8 + step)
	}
	if !w.isNodeBusy && w.fullAt > 0 { // Rounds that are slow for another reason would take seconds to grow it that far.
		w.size = max(w.size, min(w.trickle, w.fullAt+w.held[Ending].size+w.held[Plain].size))
	}
	w.size, w.resizedAt, w.fullAt = max(w.size, leastWindow), now, 0
}

func (w *window) resizeBulkFloor(delay time.Duration) {
	const forgetting = 64
	w.trickle = trickleFor(delay)
	if w.leastDelay += (delay - w.leastDelay) / forgetting; w.resizedAt == 0 || delay < w.leastDelay {
		w.leastDelay = delay
	}
	switch queueing := delay - w.leastDelay; {
	case w.bulkYields && queueing > targetDelay:
		w.bulkHalvings = min(w.bulkHalvings+1, mostBulkHalvings)
	case !w.bulkYields || queueing < targetDelay/2:
		w.bulkHalvings = max(w.bulkHalvings-1, 0)
	}
}

func trickleFor(delay time.Duration) int { return min(int(delay/trickleGap), mostTrickle) }

// grow leaves a window alone that has held nothing back. Loads that are kept to their floor take it only to ampleWindow.
func (w *window) grow(by int) {
	if w.fullAt >= w.size {
		w.size += by
	} else if w.fullAt > 0 {
		w.size = max(w.size, min(w.size+by, ampleWindow))
	}
}

// tick lets a size that is not being used lapse, since the next calls may be costlier ones.
func (w *window) tick(now time.Duration) {
	if !w.holdsCalls() {
		w.clearAt = now
	}
	if w.size > usualWindow && !w.isInDemand() {
		w.lapsed += w.size
		w.size, w.lapsed = w.size-w.lapsed/lapseTicks, w.lapsed%lapseTicks
	}
}
