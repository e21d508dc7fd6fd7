package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// An HTTP caller repeats a named request on one node after another, and gives each a short time.
func TestShortTriesOfANamedRequestEndSoonAfterOneLongTryWould(t *testing.T) {
	const roundTrip, oneTry = 400 * time.Millisecond, 1500 * time.Millisecond
	set := wire.Update{Kind: wire.Set, Pattern: encode("job", -1), Operand: encode("job", -1), Initial: encode("job", -1)}
	for _, c := range []struct {
		name    string
		jobs    int
		request wire.Request
	}{
		{"inp", 0, wire.Request{Op: wire.OpInp}},
		{"inp", 1, wire.Request{Op: wire.OpInp}},
		{"move to a priority", 0, wire.Request{Op: wire.OpMove, ToPriority: new(uint8(1))}},
		{"move to a priority", 1, wire.Request{Op: wire.OpMove, ToPriority: new(uint8(1))}},
		{"move to a space", 0, wire.Request{Op: wire.OpMove, Max: limits.BatchTuples}},
		{"move to a space", 1, wire.Request{Op: wire.OpMove, Max: limits.BatchTuples}},
		{"update of a wide bag", 1, wire.Request{Op: wire.OpUpdate, Updates: []wire.Update{set}}},
	} {
		onSeveralSeeds(t, fmt.Sprint(c.name, " of ", c.jobs), func(t *testing.T, seed uint64) {
			playAtADistanceWith(t, seed, 64, 256<<20, func(w *wideScript) {
				var clients []*client
				for _, v := range w.servers {
					clients = append(clients, w.newClientAt(v))
				}
				patient := c.request
				patient.Name, patient.Pattern = "n", keyedJob
				if patient.Op == wire.OpMove && patient.ToPriority == nil {
					patient.ToSpace = w.keyedSpace(0)
				}
				tried := patient
				patient.Space, tried.Space = w.keyedSpace(c.jobs), w.keyedSpace(c.jobs)
				if c.request.Op == wire.OpUpdate { // It must find out that no part has a match.
					u := &timedUser{wideScript: w}
					for _, r := range []*wire.Request{&patient, &tried} {
						u.store(wideBag, 64)
						r.Space, r.Pattern = u.space.ID, nil
					}
				}
				w.slowDown(roundTrip)

				began := w.Now()
				w.operator.mustInsist(w.task, patient)
				once := w.Now() - began

				began = w.Now()
				for i := 0; w.Now()-began < once+2*oneTry; i++ {
					try := clients[i%len(clients)].start(tried, oneTry)
					if w.task.Await(oneTry+roundTrip, func() bool { return !try.open() }) && try.reply.Code != string(errcode.Timeout) {
						t.Log("one try takes", once, "and short ones", w.Now()-began)
						assert.Empty(t, try.reply.Code)
						assert.EqualValues(t, c.jobs, try.reply.Count)
						return
					}
				}
				t.Errorf("one try takes %v, but short ones have had no answer for %v", once, w.Now()-began)
			})
		})
	}
}
