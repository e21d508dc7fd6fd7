package query

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// noteDiscards tells the caller if a cap has discarded a tuple that would be in the reply.
func (o *top) noteDiscards(reply *wire.Reply) {
	if reply.Code != "" || o.bestDiscarded == nil {
		return
	}
	ranking, value := o.asked.Ranking(), tuple.FieldAt(o.bestDiscarded, 0)
	if !slices.ContainsFunc(o.patterns, func(p *tuple.Pattern) bool { return reachesDownTo(p, ranking, value) }) {
		return
	}
	reply.BestDiscarded = o.bestDiscarded
	sure := 0
	for rest := reply.Tuples; len(rest) > 0 && !ranking.IsBetter(value, tuple.FieldAt(rest, ranking.Field)); _, rest = tuple.Cut(rest) {
		sure++
	}
	if sure < o.most() {
		reply.Message = notation.DiscardNote(ranking, o.bestDiscarded, sure)
	}
}

// reachesDownTo reports whether a pattern allows a value, or any that ranks lower.
func reachesDownTo(p *tuple.Pattern, ranking tuple.Ranking, value tuple.Field) bool {
	field := p.Fields[ranking.Field]
	if !field.IsRange() {
		return true
	}
	worst := field.Interval().Low
	if ranking.Lowest {
		worst = field.Interval().High
	}
	return !ranking.IsBetter(tuple.FieldAt(worst.Tuple(field.Kind), 0), value)
}
