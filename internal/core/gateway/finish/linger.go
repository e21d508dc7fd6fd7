package finish

import (
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A machine that has jobs in stock is in no hurry for its reply, and says so. Its settle may then wait for a round (kernel/rounds.go).

// sampledEvery is how seldom a lingering settle's results are looked at, apart from the first in each step.
const sampledEvery = 16

// samples picks the lingering settles whose bags are noted.
type samples struct {
	step  uint64
	count int
}

func (o *settle) lingers() bool {
	return o.room.Rounds.Linger(o, o.Request.Request, o.shard, max(len(o.groups), 1))
}

// StartInRound implements kernel.Lingerer.
func (o *settle) StartInRound() {
	s := &o.room.samples
	if step := o.room.Rounds.Step(); s.step != step {
		*s = samples{step: step}
	}
	if len(o.Tuples) > 0 && len(o.groups) > 0 {
		if s.count++; s.count%sampledEvery == 1 {
			o.noteFilledBags()
		}
	}
	o.begin()
}

func (o *settle) noteFilledBags() {
	var (
		fields    [8]tuple.Field
		signature [64]byte
	)
	for _, parcel := range o.groups[0].effects {
		for _, run := range parcel.Runs {
			o.room.NoteFilling(o.Space, tuple.AppendSignature(signature[:0], tuple.Fields(run.Tuples, fields[:])))
		}
	}
}
