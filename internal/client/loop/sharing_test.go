package loop

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/campaign"
)

func TestNoSpacesSuccessHidesAnothersError(t *testing.T) {
	for _, err := range []error{campaign.ErrNoJobs, campaign.ErrJobsLeft, ErrLimit, ErrDrained, ErrWorkerBroken, campaign.ErrParked} {
		require.Greater(t, gravity(err), gravity(nil), err)
	}
}
