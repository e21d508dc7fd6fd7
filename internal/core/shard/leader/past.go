package leader

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// addPast completes the last answer of a count, if that has no match.
func (l *leader) addPast(answer *command.Answer, space uint64, pattern *tuple.Pattern) {
	if answer.Outcome.Count+answer.Claimed+answer.Delayed+answer.Parked == 0 {
		var searched int
		answer.Past, searched = l.machine.Past(space, pattern)
		l.spend(searched)
	}
}
