package match

import "github.com/shardline/shardline/internal/core/shard/command"

// These are a leader's steps in an open take, which gateway/take/opentake.go describes.

func (l *Leader) serveReserve(c *Call) {
	c.Ticket.Await(c)
	l.Enqueue(c)
}

func (l *Leader) serveQueue(c *Call) {
	c.isQueued = true
	c.Become(&command.Reserve{Query: c.Query})
	l.serveReserve(c)
}

func (l *Leader) answerReserve(c *Call) {
	c.Ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Token: c.Token})
}

func (l *Leader) serveDecline(c *Call, asked *command.Decline) {
	l.Decline(asked.Token)
	c.Answer(command.Outcome{Status: command.Done})
}

// answerHome waits for the batch of a move that has run as attempt 0.
func (l *Leader) answerHome(c *Call, asked *command.Home) {
	l.answerRetry(c, l.Machine.Requests.Home(&asked.Request))
}

// serveHurry does for an open take that does not wait what serveUndecided does for a directed one.
func (l *Leader) serveHurry(c *Call) {
	takers := &l.groupFor(c).takers
	for place := takers.Back(); place != nil; place = place.Prev() {
		if taker := place.Value.(*Call); taker.Kind == command.KindReserve && !taker.isQueued && taker.Ticket.Caller() == c.Ticket.Caller() {
			taker.Arrival = 0
			takers.MoveToFront(place)
			break
		}
	}
	c.Answer(command.Outcome{Status: command.Done})
}
