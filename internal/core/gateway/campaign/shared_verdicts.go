package campaign

import (
	"bytes"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// A verdict asks every shard of a wide bag several questions, and each machine of a fleet waits for the same one. So the first
// to be reached also ends the equal waits that are pausing. That is sound for those which had started before its last
// probe: all that it rests on was read during their own time. Any other is woken, and looks for itself.

// tellOthers passes on a verdict, unless it depends on how long its own request would wait for a first job.
func (o *verdict) tellOthers(v *wire.Verdict) {
	others := o.room.pauses[o.scope.Key()]
	if others == nil || slices.ContainsFunc(o.stages, func(s *judgedStage) bool { return !s.hadBegun }) {
		return
	}
	for place, after := others.Front(), time.Duration(0); place != nil; {
		other := place.Value.(*pause).wait.judged
		if place = place.Next(); other != nil && other.number <= o.lookedAfter && other.asksTheSameAs(o) {
			other.stopPausing()
			other.Later(after, func() { other.Reply(&wire.Reply{Verdict: v}) })
			after += wakeGap
		}
	}
}

func (o *verdict) asksTheSameAs(other *verdict) bool {
	terms := *o.Judging
	terms.FirstJobMillis = other.Judging.FirstJobMillis
	return terms == *other.Judging && o.Space == other.Space && bytes.Equal(o.Pattern, other.Pattern) &&
		slices.EqualFunc(o.After, other.After, bytes.Equal)
}
