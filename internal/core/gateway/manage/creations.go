package manage

import "github.com/shardline/shardline/internal/protocol/wire"

// spaceCreation makes a space, or finds that it exists.
type spaceCreation struct {
	catalogCommand
	room *Room
}

func (o *spaceCreation) Start() {
	o.run(func(body []byte) { o.room.replyOnceKnown(&o.catalogCommand, body) })
}

// replyOnceKnown answers a command that may have given out a space's ID, when the other gateways know of that.
func (g *Room) replyOnceKnown(o *catalogCommand, body []byte) {
	o.mayHaveRun = true
	g.announceSpaces(func() {
		if !o.Ended() {
			o.Reply(&wire.Reply{Body: body})
		}
	})
}
