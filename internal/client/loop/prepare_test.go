package loop

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/health"
)

// In a run of bad jobs each gets a new process, which may load a model. The urgent ones must stay aside until the last has failed.
func TestBadUrgentJobsStayAsideThoughEachNeedsANewProcess(t *testing.T) {
	const badJobs, start = 50, 20 * time.Second
	for name, prepare := range map[string]func(*loop){
		"without a job": func(l *loop) { l.prepare(nil) },
		"with a job":    func(l *loop) { _ = l.prepareWithin(nil, 0, nil) },
	} {
		synctest.Test(t, func(t *testing.T) {
			l := &loop{health: health.NewRecord(1), claiming: t.Context(), starting: t.Context()}
			l.Prepare = func(context.Context, *Slot) error { time.Sleep(start); return nil }
			for round := range 3 {
				for job := range uint64(badJobs) {
					prepare(l)
					verdict := l.health.Failed(health.Failure{Job: job, New: true, Urgent: true, Took: time.Millisecond},
						func() *health.Census { return &health.Census{Waiting: 100_000, Claimed: 1, Own: 1, At: time.Now()} })
					if round > 0 {
						require.InDelta(t, 2*badJobs*start, verdict.Delay, float64(start), name)
					}
				}
			}
		})
	}
}
