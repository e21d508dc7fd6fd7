package storage

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFolderIsFreeAfterItsReleaseWhileChildrenStart(t *testing.T) {
	started := make(chan struct{})
	go func() {
		defer close(started)
		for range 50 {
			_ = exec.Command("true").Run() // Only its start matters.
		}
	}()
	for dir := t.TempDir(); ; {
		release, err := disk{}.Lock(dir)
		require.NoError(t, err)
		release()
		select {
		case <-started:
			return
		default:
		}
	}
}
