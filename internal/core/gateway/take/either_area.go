package take

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A cancel removes delayed matches until there is none, which only all shards together can say. While one is
// silent, its takes look for waiting matches in turn. An attempt's outcome does not depend on its area, so a
// copy that makes the same attempt in the other one learns what this one took.

// firstAreaTurn doubles with each turn, so that a long search ends too.
const firstAreaTurn, longestAreaTurn = 250 * time.Millisecond, time.Minute

func (t *openTake) takesEitherArea() bool {
	return t.OrWaiting && t.Op == wire.OpInp && t.Area == wire.Delayed && t.Name == ""
}

func (t *openTake) changeAreaAfter(turn time.Duration) {
	t.Later(turn, func() {
		if !t.keepsArea && t.Needs(t.Gateway.Links.IsStuck) {
			t.changeArea()
			turn = min(2*turn, longestAreaTurn)
		}
		t.changeAreaAfter(turn)
	})
}

// offerUnlessMembers leaves the waiting matches alone if the shard may have members of groups. Removing
// those would start their last jobs, which the cancel may have to remove from the silent shard.
func (t *openTake) offerUnlessMembers(next wire.Attempt) {
	t.keepsArea = true
	t.Call(next.Shard, &command.FindNotes{Space: t.Space}, func(a *command.Answer) {
		if t.keepsArea = a.Outcome.Status != command.None; t.keepsArea {
			t.room.decline(next)
			t.changeArea()
		} else {
			t.sendOffer(next)
		}
	})
}

func (t *openTake) changeArea() {
	t.stopListening()
	if t.isInOtherArea = !t.isInOtherArea; t.isInOtherArea {
		t.Area = wire.Waiting
	} else {
		t.Area = wire.Delayed
	}
	t.listen()
}
