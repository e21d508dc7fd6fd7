package rounds

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/machine/updates"
)

// A pending update that a quota has no room for goes to the end of its queue. Such updates are then left alone for a
// while, and later ones pass them. So they delay a finish by at most one batch.

const restWithoutRoom = 100 * time.Millisecond

// resting is a family's updates that have lacked room, and their clients' later ones.
type resting struct {
	requests map[*command.Request]bool
	until    time.Duration
	// isBeingPassed is set while a PutOff is in the log.
	isBeingPassed bool
}

// noteRequeued follows a command that has moved so many updates to the end of their queue for lack of room.
func (l *Leader) noteRequeued(f *family, count uint64) {
	if count == 0 {
		return
	}
	queue, requests := l.Machine.Updates.Pending(f.bag), map[*command.Request]bool{}
	for i, p := range queue {
		if f.resting.requests[p.Request] || i >= len(queue)-int(count) {
			requests[p.Request] = true
		}
	}
	if f.resting.requests = requests; l.Now() >= f.resting.until {
		f.resting.until = l.Now() + restWithoutRoom*l.Links.View().TimeoutScale()
	}
}

// awakePending returns the updates before the first that rests. It has any others behind that one come forward.
func (l *Leader) awakePending(f *family) []*updates.Pending {
	queue, r := l.Machine.Updates.Pending(f.bag), &f.resting
	if l.Now() >= r.until {
		return queue
	}
	putOff, clients := &command.PutOff{Bag: kernel.BagOf(f.bag)}, map[uint64]bool{}
	awake, holdsUpOthers := 0, false
	for _, p := range queue {
		switch {
		case p.Request != nil && !p.IsSent() && (r.requests[p.Request] || clients[p.Request.Client]):
			putOff.Numbers, clients[p.Request.Client] = append(putOff.Numbers, p.Number), true
		case len(clients) == 0:
			awake++
		case !p.IsSent():
			holdsUpOthers = true
		}
	}
	if holdsUpOthers && !r.isBeingPassed {
		r.isBeingPassed = true
		l.ProposeOwn(putOff)
	}
	return queue[:awake]
}

func (l *Leader) putOffApplied(c *kernel.Call, _ command.Outcome) {
	if f := l.families[kernel.KeyOf(c.Command.(*command.PutOff).Bag)]; f != nil {
		f.resting.isBeingPassed = false
	}
}
