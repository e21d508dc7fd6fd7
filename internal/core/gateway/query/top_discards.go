package query

import (
	"fmt"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// noteDiscards tells the caller if a cap has discarded a tuple that would be in the reply.
func (o *top) noteDiscards(reply *wire.Reply) {
	if reply.BestDiscarded = o.bestDiscarded; reply.Code != "" || o.bestDiscarded == nil {
		return
	}
	ranking, value := o.asked.Ranking(), tuple.FieldAt(o.bestDiscarded, 0)
	sure := 0
	for rest := reply.Tuples; len(rest) > 0 && !ranking.IsBetter(value, tuple.FieldAt(rest, ranking.Field)); _, rest = tuple.Cut(rest) {
		sure++
	}
	if sure < o.most() {
		reply.Message = fmt.Sprintf(wire.DiscardNote, notation.AppendPlain(nil, &value), sure)
	}
}
