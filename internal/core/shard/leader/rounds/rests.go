package rounds

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/machine/updates"
)

// A pending update that lacks room under a quota goes to the end of its queue. It rests there while its shard asks for the
// room, but only until another update comes. So a finish waits no longer than if those before it had had room.

// longestRest is where the rests of a queue stop doubling.
const longestRest = 100 * time.Millisecond

// rest is for the updates with the numbers from `from` to `through`, all of which have lacked room.
type rest struct {
	from, through uint64
	until, length time.Duration
}

// noteRequeued follows a command that has moved so many updates to the end of their queue.
func (l *Leader) noteRequeued(f *family, count uint64) {
	if count == 0 {
		return
	}
	queue, r := l.Machine.Updates.Pending(f.bag), &f.rest
	first, hasEnded := len(queue)-int(count), l.Now() >= r.until
	if hasEnded || first > 0 && queue[first-1].Number > r.through {
		r.from = queue[first].Number
	}
	if hasEnded {
		r.length = min(max(2*r.length, env.TickInterval), longestRest*l.Links.View().TimeoutScale())
	}
	r.through, r.until = queue[len(queue)-1].Number, l.Now()+r.length
}

// awakePending returns the updates that do not rest.
func (l *Leader) awakePending(f *family) []*updates.Pending {
	queue, r := l.Machine.Updates.Pending(f.bag), &f.rest
	if l.Now() >= r.until || len(queue) == 0 || queue[len(queue)-1].Number > r.through {
		return queue
	}
	if first := slices.IndexFunc(queue, func(p *updates.Pending) bool { return p.Number >= r.from }); first >= 0 {
		return queue[:first]
	}
	return queue
}
