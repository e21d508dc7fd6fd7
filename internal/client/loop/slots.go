package loop

import (
	"errors"
	"fmt"
	"hash/maphash"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/health"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

var jobSeed = maphash.MakeSeed()

// HashJob stands for a job in what a worker remembers. It differs between processes.
func HashJob(job []any) uint64 {
	encoded, _ := tuple.Append(nil, job...) // it came from the cluster
	return maphash.Bytes(jobSeed, encoded)
}

// chargeInSlot is charge, except that a failure costs nothing if its process or its slot seems to be at fault.
func (l *loop) chargeInSlot(claim *claimed.Job, slot int, run jobRun, cause error) (health.Verdict, error) {
	if unblamed, ok := errors.AsType[unblamedError](cause); ok {
		l.health.Spent(run.took)
		l.report(claim, JobReleased, unblamed.error)
		return health.Verdict{}, l.returnUnstarted(claim)
	}
	if _, ok := errors.AsType[elsewhereError](cause); ok {
		return health.Verdict{}, l.countTry(claim, run, cause, 0)
	}
	if claim.IsSecondCopy {
		return l.charge(claim, run, cause)
	}
	verdict, doubted := l.slotHealth.Failed(slot, run.took, HashJob(claim.Tuple))
	if !doubted {
		return l.charge(claim, run, cause)
	}
	if verdict.Broken {
		l.stopClaiming(fmt.Errorf("%w: its slot %d fails every job while its other slots succeed. The last failure: %s",
			ErrWorkerBroken, slot, cause.Error()))
	}
	verdict = l.health.FailedInSlot(l.noteFailure(claim, run, cause), verdict)
	return health.Verdict{Pause: verdict.Pause}, l.passOver(claim, cause, verdict)
}
