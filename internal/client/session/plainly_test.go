package session

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheEndOfAContextIsWordedPlainlyAndStillMatches(t *testing.T) {
	for _, cause := range []error{context.DeadlineExceeded, context.Canceled} {
		for _, err := range []error{TimedOut(cause), outcomeUnknown(cause), notConnected(cause, nil)} {
			require.ErrorIs(t, err, cause)
			require.NotContains(t, err.Error(), "context")
		}
	}
}

func TestATimeOutIsWordedPlainly(t *testing.T) {
	require.EqualError(t, TimedOut(context.DeadlineExceeded), "timed out with nothing changed: the time limit was reached")
	require.EqualError(t, TimedOut(context.Canceled), "timed out with nothing changed: the call was cancelled")
}
