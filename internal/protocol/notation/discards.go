package notation

import (
	"fmt"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// DiscardNote words the note for a reply's BestDiscarded, and the number of tuples that are at least as good.
func DiscardNote(ranking tuple.Ranking, bestDiscarded []byte, sure int) string {
	value := tuple.FieldAt(bestDiscarded, 0)
	if !ranking.IsBetter(tuple.FieldAt(wire.UnknownDiscard(ranking, value.Kind), 0), value) {
		return "an earlier cap has discarded tuples that may be better than these; run the jobs again whose results are missing"
	}
	return fmt.Sprintf(wire.DiscardNote, AppendPlain(nil, &value), sure)
}
