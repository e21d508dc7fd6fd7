package wide

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/threshold"
)

// A shard with a part of a wide bag opens, drains and closes it on its home's orders (machine/spans/parts.go).

type parts struct {
	// draining are the orders that are answered once their part has closed.
	draining []*kernel.Call
	closeAt  time.Duration
	undos    []*waitingUndo
}

// closeEvery is how often the draining parts are looked at.
var closeEvery = threshold.Of(200*time.Millisecond, 20*time.Millisecond)

// serveObey logs only an order that is new, since every leader of the home repeats them.
func (l *Leader) serveObey(c *kernel.Call, asked *command.Obey) {
	c.Ticket.Await(c)
	if asked.Epoch > l.Machine.Spans.Part(asked.Space, asked.Signature).Epoch {
		l.Propose(c)
	} else {
		l.obeyed(c, command.Outcome{})
	}
}

func (l *Leader) obeyed(c *kernel.Call, _ command.Outcome) {
	if !l.answersOrder(c) {
		l.parts.draining = append(l.parts.draining, c)
	}
	l.followUndos()
	l.needs.TrimNext()
}

// answersOrder answers an Obey unless its part still drains, and reports whether it did. A part
// that has closed at an epoch stays so until a later order, so that answer needs no barrier.
func (l *Leader) answersOrder(c *kernel.Call) bool {
	asked := c.Command.(*command.Obey)
	switch part := l.Machine.Spans.Part(asked.Space, asked.Signature); {
	case c.Withdrawn || part.Epoch != asked.Epoch:
		c.Answer(command.Outcome{Status: command.Missed})
	case part.IsDraining():
		return false
	default:
		c.Answer(command.Outcome{Status: command.Done})
	}
	return true
}

func (l *Leader) answerOrders(*kernel.Call, command.Outcome) {
	l.parts.draining = slices.DeleteFunc(l.parts.draining, l.answersOrder)
}

func (l *Leader) tickParts() {
	if l.Now() < l.parts.closeAt {
		return
	}
	l.parts.closeAt = l.Now() + closeEvery
	l.answerOrders(nil, command.Outcome{})
	if l.followUndos(); len(l.parts.undos) > 0 { // One may need several parts at once.
		return
	}
	for _, c := range l.parts.draining {
		if bag := c.Command.(*command.Obey).Bag; l.Machine.HasDrained(kernel.KeyOf(bag)) {
			l.ProposeOwn(&command.ClosePart{Bag: bag})
		}
	}
}

// IsForAnyPart guesses whether c comes here only because a gateway has chosen this part of a wide bag.
func (l *Leader) IsForAnyPart(c *kernel.Call) bool {
	if !l.Machine.Spans.HasWideBags() {
		return false
	}
	switch asked := c.Command.(type) {
	case *command.Settle:
		if len(asked.Claims) == 0 {
			return asked.WantStock
		}
		claim := l.Machine.ClaimIn(c.Space, asked.Claims[0])
		return claim != nil && l.Machine.Spans.IsOfWideBag(claim.Bag())
	case *command.Out, *command.Take:
		return c.Request().Attempt > 0
	case *command.Update, *command.Deliver, *command.Read, *command.BagVersions, *command.Queue:
		return false
	default: // Leases, offers and surveys follow the work.
		return true
	}
}
