package leader

import "github.com/shardline/shardline/internal/core/shard/command"

func (l *leader) serveTake(c *call) {
	switch {
	case l.walks.HoldsMove(&c.Call):
	case c.step.walks():
		l.startWalk(c)
	default:
		l.match.FindMatches(&c.matching)
	}
}

// logTake logs a Take that has picked so many bytes.
func (l *leader) logTake(c *call, bytes int) {
	c.DiskFull = c.IsNamed() && c.keepsTuples() && !l.admitsTake(c, bytes)
	l.propose(c)
	if isHeavy := bytes >= usualEntryBytes; isHeavy {
		l.log.endEntry()
		l.keepRoomForRecord(bytes)
	}
}

// answerRetriedTake gives a named take its recorded outcome, now that this leader knows that it still stands.
func (l *leader) answerRetriedTake(c *call) {
	l.match.AnswerRecorded(&c.matching, l.match.Decided(&c.matching))
}

func (l *leader) takeApplied(c *call, r result) {
	c.Reply(&command.Answer{Outcome: r.outcome, Stock: l.match.Stock(&c.matching, r.held)})
}
