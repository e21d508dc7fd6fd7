package leader

import "github.com/shardline/shardline/internal/core/shard/command"

// These are a leader's steps in an open take, which gateway/take/opentake.go describes.

func (l *leader) serveReserve(c *call) {
	c.Ticket.Await(c)
	l.enqueue(c)
}

func (l *leader) serveQueue(c *call) {
	c.isQueued = true
	c.Become(&command.Reserve{Query: c.Query})
	l.serveReserve(c)
}

func (l *leader) answerReserve(c *call) {
	c.Ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Token: c.Token})
}

func (l *leader) serveDecline(c *call, asked *command.Decline) {
	l.decline(asked.Token)
	c.Answer(command.Outcome{Status: command.Done})
}

// answerHome waits for the batch of a move that has run as attempt 0.
func (l *leader) answerHome(c *call, asked *command.Home) {
	l.answerRetry(c, l.machine.Home(&asked.Request))
}

func (l *leader) findNotes(c *call) {
	if l.machine.HasNotesIn(c.Space) {
		c.Answer(command.Outcome{Status: command.Done})
	} else {
		c.Answer(command.Outcome{Status: command.None})
	}
}

// serveHurry does for an open take that does not wait what serveUndecided does for a directed one.
func (l *leader) serveHurry(c *call) {
	takers := &l.groupFor(c).takers
	for place := takers.Back(); place != nil; place = place.Prev() {
		if taker := place.Value.(*call); taker.Kind == command.KindReserve && !taker.isQueued && taker.Ticket.Caller() == c.Ticket.Caller() {
			taker.Arrival = 0
			takers.MoveToFront(place)
			break
		}
	}
	c.Answer(command.Outcome{Status: command.Done})
}
