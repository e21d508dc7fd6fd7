package leader

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/stages"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// serveNoteStage logs only what is news, since every worker of a stage says the same. Marks
// last as long as their space, so one that this leader has applied needs no confirmation.
func (l *leader) serveNoteStage(c *call, asked *command.NoteStage) {
	marks := l.machine.Stages()
	if l.machine.Dropped(c.Space) || !marks.IsLinked(c.Space, c.Pattern, asked.After) ||
		asked.HasBegun && marks.HasRoom(c.Space, stages.ByWait) && marks.Past(c.Space, tuple.MustParsePattern(c.Pattern)) != wire.PastSome {
		l.propose(c)
	} else {
		c.Answer(command.Outcome{Status: command.Done})
	}
}

func (l *leader) answerStage(c *call) {
	pattern := tuple.MustParsePattern(c.Pattern)
	facts := command.StageFacts{After: l.machine.Stages().Earlier(c.Space, pattern), HasShrunk: l.machine.Spans.HasShrunk(c.Space, pattern)}
	c.Reply(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Past: l.machine.Past(c.Space, pattern), Body: wire.Append(nil, &facts)})
}

func (l *leader) findOpenJobs(c *call) {
	if l.machine.HasOpenJobs(c.Space) {
		c.Answer(command.Outcome{Status: command.Done})
	} else {
		c.Answer(command.Outcome{Status: command.None})
	}
}
