package wide

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// An undo cannot store its tuples in a part that has closed, since readers may no longer look on this shard. So it stays
// undecided until the bag's home has opened the part again, for draining only.

// waitingUndo is such an undo. asking is its last call to a home, or nil.
type waitingUndo struct {
	call   *kernel.Call
	asking *link.Call
	askAt  time.Duration
}

// askAgain is how soon a home is asked again for a part that has not come.
const askAgain = time.Second

func (l *Leader) undoApplied(c *kernel.Call, outcome command.Outcome) {
	if outcome.Status != command.Undecided {
		c.Answer(outcome)
		return
	}
	l.parts.undos = append(l.parts.undos, &waitingUndo{call: c})
	l.followUndos()
}

// followUndos logs again the undos that have their parts, and asks for those that the others lack.
func (l *Leader) followUndos() {
	l.parts.undos = slices.DeleteFunc(l.parts.undos, func(u *waitingUndo) bool {
		key := l.Machine.Requests.ClosedPartOf(u.call.Command.(*command.Undo))
		if key == "" {
			l.stopAsking(u)
			l.Propose(u.call)
			return true
		}
		if l.Now() >= u.askAt {
			bag := kernel.BagOf(key)
			l.stopAsking(u)
			u.askAt = l.Now() + askAgain
			u.asking = l.Links.Call(l.Machine.Spans.Part(bag.Space, bag.Signature).Home, &command.PartReport{Bag: bag, Shard: l.Shard, NeedsPart: true}, nil)
		}
		return false
	})
}

func (l *Leader) stopAsking(u *waitingUndo) {
	if u.asking != nil {
		l.Links.Withdraw(u.asking, nil)
	}
}
