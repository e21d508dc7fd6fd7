package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/requests"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A quota never refuses the tuples that a drain puts back. Any client can use such a request ID, so some shard must
// still keep just those tuples for the take that it names. With a wide bag, that may be any shard.

// servesPutBack reports whether it has taken the call.
func (l *leader) servesPutBack(c *call) bool {
	out, isOut := c.Command.(*command.Out)
	if !isOut || wire.TakeOfPutBack(out.Name) == "" {
		return false
	}
	find := &command.FindTake{Space: out.Space, Name: wire.TakeOfPutBack(out.Name)}
	for _, run := range out.Parcel.Runs {
		find.Sum += command.SumOfRows(run.Tuples)
	}
	unanswered := l.term.Links.View().Shards
	calls := make([]*link.Call, unanswered)
	for shard := range unanswered {
		calls[shard] = l.term.Links.Call(shard, find, func(a *command.Answer) {
			if unanswered--; a.Outcome.Status == command.Done {
				l.withdrawAll(calls)
				l.serveOut(c, out)
			} else if unanswered == 0 {
				l.admitBySize(c)
			}
		})
	}
	l.finding = append(slices.DeleteFunc(l.finding, func(call *link.Call) bool { return !call.Waiting() }), calls...)
	return true
}

func (l *leader) withdrawAll(calls []*link.Call) {
	for _, call := range calls {
		l.term.Links.Withdraw(call, nil)
	}
}

func (l *leader) findTake(c *call, asked *command.FindTake) {
	l.store.GetLater(asked.Space, requests.NameKey(asked.Name), func(record []byte) {
		if tuples := requests.TuplesOfName(record); len(tuples) > 0 && command.SumOfRows(tuples) == asked.Sum {
			c.Ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Done}})
		} else {
			c.Ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.None}})
		}
	})
}
