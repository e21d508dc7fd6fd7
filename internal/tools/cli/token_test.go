package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// cutOffNodes stands for a session whose next few nodes cannot reach the catalog.
type cutOffNodes struct{ left int }

func (n *cutOffNodes) Leave() { n.left-- }

func (n *cutOffNodes) Admin(ctx context.Context, _ string, _, _ any) error {
	if n.left == 0 {
		return nil
	}
	select {
	case <-ctx.Done():
		return errcode.New(errcode.OutcomeUnknown, "the request may or may not have taken effect")
	case <-time.After(5 * time.Second):
		return errcode.New(errcode.Timeout, errcode.CatalogSilent)
	}
}

func TestATokenCommandTriesFourNodesWithinFiveSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := listSettings(t.Context(), &cutOffNodes{left: 3})
		require.NoError(t, err)

		began := time.Now()
		_, err = listSettings(t.Context(), &cutOffNodes{left: 4})
		require.Equal(t, 5*time.Second, time.Since(began))
		require.Equal(t, errcode.New(errcode.Timeout, errcode.CatalogSilent), err)
	})
}
