package test

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

// step is one entry of a script that clients/python/tests/test_scenarios.py runs too.
type step struct {
	Do                                string
	Detached, Lost                    bool
	Tries, Failures                   int
	Waiting, Claimed, Parked, Results int64
}

// scenario starts with one job in the bag. The observer's connection stays open.
type scenario struct {
	observer, worker *space
	// claim is the one that steps act on: the worker's own, or the observer's copy of it.
	claim, own *sl.Claim
}

func TestScenariosThatPythonRunsToo(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("../testdata/scenarios/claims.json")
	require.NoError(t, err)
	var scripts map[string][]step
	require.NoError(t, json.Unmarshal(text, &scripts))
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			observer := newSpace(t, nil)
			observer.out("job", 0)
			s := scenario{observer: observer, worker: observer.another()}
			for i, step := range script {
				if err := s.take(t, step); step.Lost {
					require.ErrorIs(t, err, sl.ErrClaimLost, "step %d", i)
				} else {
					require.NoError(t, err, "step %d", i)
				}
			}
		})
	}
}

func (s *scenario) take(t *testing.T, step step) (err error) {
	ctx := s.observer.ctx
	switch step.Do {
	case "connect":
		s.worker = s.observer.another()
	case "close":
		err = s.worker.Close()
	case "claim":
		options := []sl.Option{sl.WithLease(time.Hour)}
		if step.Tries > 0 {
			options = append(options, sl.WithTries(step.Tries))
		}
		if step.Detached {
			options = append(options, sl.Detached())
		}
		s.own = s.worker.claim(intJobs, options...)
		s.claim = s.own
		require.Equal(t, step.Failures, s.claim.Failures)
	case "hand on":
		s.claim, err = s.observer.ResumeClaim(s.own.ID())
	case "take back":
		s.claim = s.own
	case "finish":
		err = s.claim.Finish(ctx, effectsOf(job(0)))
	case "fail":
		_, err = s.claim.Fail(ctx, "no such molecule")
	case "release":
		err = s.claim.Release(ctx)
	case "empty and refill":
		err = s.observer.EmptySpace(ctx, s.observer.name)
		s.observer.out("job", 0)
	case "work":
		err = s.worker.Work(ctx, intJobs, succeed, sl.UntilDone())
	case "expect":
		s.observer.requireCounts(intJobs, sl.Counts{Waiting: step.Waiting, Claimed: step.Claimed, Parked: step.Parked})
		require.Len(t, s.observer.scan(sl.Pattern{"result", sl.Int, sl.Bool}), int(step.Results))
	default:
		t.Fatalf("there is no step %q", step.Do)
	}
	return err
}
