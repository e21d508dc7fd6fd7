package leader

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (l *leader) answerInquiry(c *call, asked *command.Inquire) {
	if l.machine.Requests.MissedItsSpace(&asked.Request) {
		c.Answer(command.Outcome{Status: command.None})
	} else {
		c.Answer(command.Refuse(wire.ErrDroppedMeanwhile))
	}
}
