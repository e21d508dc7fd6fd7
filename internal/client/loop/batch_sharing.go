package loop

import (
	"context"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/shares"
)

// In a worker of several spaces, a batch takes the turn that one job otherwise would (sharing.go), and has jobs of one space only.
// It gets its slot with its first job, and waits for others only while no other space could use that slot. See journal/workers/fair-shares.md.

func (l *loop) serveSharedBatches() {
	turn := l.portion.NewTurn()
	defer turn.Leave()
	for l.awaitRoomForBatch() && l.awaitTurn(turn) && l.crew.awaitOpen(l.claiming) {
		if slot, jobs := l.gatherInTurn(turn); len(jobs) > 0 {
			began := clock()
			l.concludeBatch(l.runBatch(slot, jobs, func(mustWait bool) {
				if turn.EndJob(clock() - began); mustWait { // Only this space must.
					turn.Leave()
				}
			}))
		}
		if !l.hasRoomForBatch() {
			turn.Leave()
		}
	}
}

func (l *loop) gatherInTurn(turn *shares.Turn) (slot *Slot, jobs []*claimed.Job) {
	patient, hurry := context.WithCancel(l.claiming)
	defer hurry()
	jobs = l.gatherBatch(patient, func() bool {
		index, ok := turn.Begin(l.starting)
		slot = l.portion.slots[index]
		l.portion.WhenAnotherWants(hurry)
		return ok
	})
	return slot, l.withinSharedLimit(jobs)
}

// withinSharedLimit counts jobs as begun, and hands back those that would pass the worker's limit.
func (l *loop) withinSharedLimit(jobs []*claimed.Job) []*claimed.Job {
	if l.portion.limit == 0 {
		return jobs
	}
	allowed := l.portion.begin(len(jobs))
	l.ahead.handBack(jobs[allowed:]...)
	return jobs[:allowed]
}
