package shardline_test

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

// scenarioStep is a step of a scenario, as testdata/scenarios/README.md describes it.
type scenarioStep struct {
	Do, Client, Claim, ID, Error                string
	Detached                                    bool
	Failures, Waiting, Claimed, Parked, Results int64
}

func TestSharedScenarios(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("testdata/scenarios/claims.json")
	require.NoError(t, err)
	var scenarios []struct {
		Name  string
		Steps []scenarioStep
	}
	require.NoError(t, json.Unmarshal(text, &scenarios))
	require.NotEmpty(t, scenarios)
	for _, scenario := range scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			s := newSpace(t, nil)
			require.NoError(t, s.OutMany(s.ctx, manyJobs(3)))
			clients, claims := map[string]*space{"a": s.another(), "b": s.another()}, map[string]*sl.Claim{}
			errs := map[string]error{"claim_lost": sl.ErrClaimLost}
			for _, step := range scenario.Steps {
				require.ErrorIs(t, s.play(step, clients[step.Client], claims), errs[step.Error], "%+v", step)
			}
		})
	}
}

func (s *space) play(step scenarioStep, client *space, claims map[string]*sl.Claim) (err error) {
	claim := claims[step.Claim]
	switch step.Do {
	case "claim":
		opts := []sl.Option{sl.WithLease(time.Hour), sl.WithTries(2)}
		if step.Detached {
			opts = append(opts, sl.Detached())
		}
		if step.ID != "" {
			opts = append(opts, sl.WithID(step.ID))
		}
		claims[step.Claim] = client.claim(intJobs, opts...)
		require.EqualValues(s.t, step.Failures, claims[step.Claim].Failures)
	case "resume":
		claims[step.Claim], err = client.ResumeClaim(claim.ID())
	case "finish":
		err = claim.Finish(s.ctx, sl.Effects{Outs: []sl.Tuple{{"result"}}})
	case "release":
		err = claim.Release(s.ctx)
	case "fail":
		_, err = claim.Fail(s.ctx, "scripted")
	case "close":
		err = client.Close()
	case "count":
		s.requireCounts(intJobs, sl.Counts{Waiting: step.Waiting, Claimed: step.Claimed, Parked: step.Parked})
		s.requireCounts(sl.Pattern{"result"}, sl.Counts{Waiting: step.Results})
	default:
		s.t.Fatalf("unknown step %q", step.Do)
	}
	return err
}
