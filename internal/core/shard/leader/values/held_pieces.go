package values

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// A node's logs take only so many pieces at a time. The others wait here, where other commands pass them. A gateway sends
// all its calls again when a stream restarts, and the copies that wait here then go, where those in the log would pile up.

func (l *Leader) servePiece(c *kernel.Call) {
	if command.PieceBytes(c.Command) == 0 || len(l.held) == 0 && l.needs.HasRoomForPiece() {
		l.Propose(c)
		return
	}
	c.Ticket.Await(c)
	l.held = append(l.held, c)
}

// Flush proposes the pieces that there is room for.
func (l *Leader) Flush() {
	for len(l.held) > 0 && l.needs.HasRoomForPiece() {
		c := l.held[0]
		if l.held = kernel.DropFirst(l.held); !c.EndsIfWithdrawn() {
			l.Propose(c)
		}
	}
}

func (l *Leader) tickHeldPieces() {
	if l.held = slices.DeleteFunc(l.held, (*kernel.Call).EndsIfWithdrawn); len(l.held) > 0 {
		l.MarkDirty()
	}
}
