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
