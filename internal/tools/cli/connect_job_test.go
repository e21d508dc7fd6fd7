package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/gate"
)

func TestAJobsCommandsHaveNoDefaultTimeout(t *testing.T) {
	patience := func(f clientFlags) time.Duration {
		ctx, cancel := f.bounded(t.Context())
		defer cancel()
		deadline, _ := ctx.Deadline()
		return time.Until(deadline)
	}
	t.Setenv(gate.Variable, "")
	require.Less(t, patience(clientFlags{}), time.Hour)
	t.Setenv(gate.Variable, "key:address")
	require.Greater(t, patience(clientFlags{}), 1000*time.Hour)
	require.Less(t, patience(clientFlags{timeout: time.Minute}), time.Hour)
}
