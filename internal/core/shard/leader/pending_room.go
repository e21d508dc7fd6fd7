package leader

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/updates"
	"github.com/shardline/shardline/internal/core/threshold"
)

// Every replica keeps its pending updates in memory, and saves them in each checkpoint. So past a bound, an update that
// would join a queue is not logged. A client's waits here, and a finish's stands by at its own shard (outbox/stalls.go).
// The gateways are told of calls that wait long, and so can bound what they keep.

// pendingBytes bounds a home's pending updates, and runningBytes the running messages of one sender and space.
var pendingBytes, runningBytes = threshold.Of(4<<20, 2<<10), threshold.Of(1<<20, 1<<10)

// waitingCall is one that waits for pending updates.
type waitingCall struct {
	*call
	since  time.Duration
	isTold bool
}

type pendingRoom struct {
	// loggedBytes is the weight of the updates that are in the log, and may become pending.
	loggedBytes        int
	deferred, standbys []waitingCall
}

func (l *leader) waiting(c *call) waitingCall {
	c.Ticket.Await(c)
	return waitingCall{call: c, since: l.now()}
}

// defersUpdate is asked before an Update is logged, and reports whether it has taken the call over.
func (l *leader) defersUpdate(c *call) bool {
	u := &c.Command.(*command.Update).Update
	switch {
	case c.pendingWeight > 0 || c.Pick != nil && len(c.Pick.Spans) > 0 || !l.machine.Updates.MayPostpone(c.Space, u):
		return false
	case len(l.updates.deferred) == 0 && l.takesPendingRoom(c):
		return false
	case !c.HasSearched(): // If the home has its match, it needs no room.
		l.match.Enqueue(&c.matching)
	default:
		l.updates.deferred = append(l.updates.deferred, l.waiting(c))
	}
	return true
}

// takesPendingRoom always has room for a family's first updates, so that one whose part is down holds up no other.
func (l *leader) takesPendingRoom(c *call) bool {
	u, used := &c.Command.(*command.Update).Update, l.updates.loggedBytes
	if l.machine.Updates.HasQueue(c.Space, u) {
		used += l.machine.Updates.PendingBytes()
	}
	if used >= pendingBytes {
		return false
	}
	c.pendingWeight = updates.PendingWeight(u)
	l.updates.loggedBytes += c.pendingWeight
	return true
}

// followPendingRoom goes on with the calls that no longer have to wait for room.
func (l *leader) followPendingRoom() {
	x := &l.updates
	x.deferred = slices.DeleteFunc(x.deferred, func(c waitingCall) bool {
		switch {
		case c.Withdrawn:
			c.Answer(command.Outcome{Status: command.Cancelled})
		case l.takesPendingRoom(c.call):
			l.propose(c.call)
		default:
			return false
		}
		return true
	})
	if len(x.standbys) == 0 {
		return
	}
	oldest := map[uint64]uint64{}
	for _, c := range slices.Concat(x.requests, x.deferred) {
		if arrival, isKnown := oldest[c.Space]; !isKnown || c.Arrival < arrival {
			oldest[c.Space] = c.Arrival
		}
	}
	x.standbys = slices.DeleteFunc(x.standbys, func(c waitingCall) bool {
		if arrival, isKnown := oldest[c.Space]; isKnown && arrival < c.Arrival && !c.Withdrawn {
			return false
		}
		c.Answer(command.Outcome{})
		return true
	})
}

func (l *leader) standByForUpdates(c *call, space uint64) {
	c.Space, c.Arrival = space, l.served
	l.updates.standbys = append(l.updates.standbys, l.waiting(c))
}

func (l *leader) tellOfLongWaits() {
	for _, calls := range [...][]waitingCall{l.updates.requests, l.updates.deferred} {
		for i := range calls {
			if c := &calls[i]; !c.isTold && l.term.HasStalled(c.since) {
				c.isTold = true
				c.Ticket.AnswerPending(l.shard, c.Space)
			}
		}
	}
}

// crowdedHomes returns the shards on which a Settle's updates would add to too many pending ones.
func (l *leader) crowdedHomes(settle *command.Settle) (shards []uint32) {
	for i := range settle.Messages {
		if m := &settle.Messages[i]; l.outbox.RunningBytes(m.Shard, m.Space) >= runningBytes && l.machine.Updates.HasUpdates(m) {
			shards = append(shards, m.Shard)
		}
	}
	if l.machine.Updates.PendingBytes() >= pendingBytes && l.outbox.RunningBytes(l.shard, settle.Space()) > 0 && l.machine.Updates.UpdatesWideBag(settle) {
		shards = append(shards, l.shard)
	}
	return shards
}
