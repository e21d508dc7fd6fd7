package walks

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
)

// locate is small work. The shards that its budget does not reach may have a match.
func (l *Leader) locate(c *kernel.Call, asked *command.Locate) {
	q, budget := search.NewQuery(l.Machine, c.Space, c.Area, c.Pattern), l.BeginSearch()
	answer := command.Answer{Outcome: command.Outcome{Status: command.Done}}
	for i, shard := range asked.Shards {
		if q.Bag == "" || budget <= 0 || l.Store.MayMatch(shard, q.Bag, q.Pattern, &budget) {
			answer.Claims = append(answer.Claims, uint64(i))
		}
	}
	l.EndSearch(&budget)
	c.Reply(&answer)
}
