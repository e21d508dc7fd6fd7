package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// newStreamTrips allows for the greetings of new leaders: one from the gateway, and one from another shard.
const newStreamTrips = 2

// withdrawsFirst has the operations whose batch is withdrawn from all its targets if one is down, before it is announced again.
var withdrawsFirst = map[string]bool{"move to a space": true, "named move without a cursor": true}

// From when the shards serve again, a request may finish the steps that the fault has spoilt, and begin again once.
// So each answer comes within twice the calm budget.
func TestEveryOperationKeepsToItsBudgetOnceAFaultIsOver(t *testing.T) {
	for name, strike := range map[string]func(*server){"kill": (*server).Kill, "power cut": (*server).PowerOff} {
		t.Run(name, func(t *testing.T) {
			playAtADistanceWith(t, 1, 64, 256<<20, func(w *wideScript) { w.checkBudgetsAfter(t, strike) })
		})
	}
}

// checkBudgetsAfter has a few operations at a time meet a fault. It strikes at some moment of their calm budgets.
func (w *wideScript) checkBudgetsAfter(t *testing.T, strike func(*server)) {
	const roundTrip, atOnce = 400 * time.Millisecond, 4
	budgets, witness := tripBudgets(), w.keyedSpace(0)
	w.Rand.Shuffle(len(budgets), func(i, j int) { budgets[i], budgets[j] = budgets[j], budgets[i] })
	prepared, due, ended := 0, 0, make([]*timedUser, len(budgets))
	for i, b := range budgets {
		w.Spawn(func(task *world.Task) {
			u := &timedUser{wideScript: &wideScript{w.simulation, task, w.newClientAt(w.operator.only)}}
			u.store(b.layout, b.jobs)
			operation := b.prepare(u)
			prepared++
			task.Await(forever, func() bool { return i < due })
			operation()
			ended[i] = u
		})
	}
	w.require(w.task.Await(time.Minute, func() bool { return prepared == len(budgets) }), "a preparation is stuck", w.openCalls)
	w.slowDown(roundTrip)
	for first := 0; first < len(budgets); first = due {
		due = min(first+atOnce, len(budgets))
		w.task.Sleep(0, 6*roundTrip)
		victim := w.servers[w.Rand.IntN(w.shape.nodes)]
		strike(victim)
		w.operator.mustInsist(w.task, wire.Request{Op: wire.OpOut, Space: witness, Tuples: someJobs(0, manyJobs)})
		servedAt := w.Now()
		w.require(w.task.Await(1000*roundTrip, func() bool { return !slices.Contains(ended[first:due], nil) }), "an operation is stuck", w.openCalls)
		for i, b := range budgets[first:due] {
			name, trips := fmt.Sprintf("%s (%s, %d jobs)", b.name, b.layout, b.jobs), ended[first+i].longestWait(servedAt)/roundTrip
			if !overTheBound[b.name] {
				b.trips = min(b.trips, tripsForAnAnswer)
			}
			budget := 2*b.trips + spareTrips + newStreamTrips
			if withdrawsFirst[b.name] {
				budget += b.trips
			}
			t.Logf("%s: %d trips of %d", name, trips, budget)
			assert.LessOrEqual(t, int(trips), budget, name)
		}
		victim.start()
		w.task.Sleep(20*time.Second, 20*time.Second)
	}
}
