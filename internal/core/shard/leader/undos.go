package leader

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// An undo cannot store its tuples in a part that has closed, since the span may not list this shard. It stays undecided
// while the leader asks the bag's home for a part that drains.

// waitingUndo is such an undo. asking is its last call to a home, or nil.
type waitingUndo struct {
	call   *call
	asking *link.Call
	askAt  time.Duration
}

// askAgain is how soon a home is asked again for a part that has not come.
const askAgain = time.Second

func (l *leader) undoApplied(c *call, r result) {
	if r.outcome.Status != command.Undecided {
		c.Answer(r.outcome)
		return
	}
	l.parts.undos = append(l.parts.undos, &waitingUndo{call: c})
	l.followUndos()
}

// followUndos logs again the undos that have their parts, and asks for those that the others lack.
func (l *leader) followUndos() {
	l.parts.undos = slices.DeleteFunc(l.parts.undos, func(u *waitingUndo) bool {
		key := l.machine.ClosedPartOf(u.call.Command.(*command.Undo))
		if key == "" {
			l.stopAsking(u)
			l.propose(u.call)
			return true
		}
		if l.now() >= u.askAt {
			bag := kernel.BagOf(key)
			l.stopAsking(u)
			u.askAt = l.now() + askAgain
			u.asking = l.term.Links.Call(l.machine.Part(bag.Space, bag.Signature).Home, &command.PartReport{Bag: bag, Shard: l.shard, NeedsPart: true}, nil)
		}
		return false
	})
}

func (l *leader) stopAsking(u *waitingUndo) {
	if u.asking != nil {
		l.term.Links.Withdraw(u.asking, nil)
	}
}
