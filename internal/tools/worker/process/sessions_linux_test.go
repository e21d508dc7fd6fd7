package process

import (
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAProgramHasExitedWhileItIsCollected(t *testing.T) {
	for range 300 {
		s := &Session{program: exec.Command("true")}
		require.NoError(t, s.program.Start())
		for !s.HasExited() {
			runtime.Gosched()
		}
		collected := make(chan error, 1)
		go func() { collected <- s.program.Wait() }()
		for len(collected) == 0 {
			require.True(t, s.HasExited())
		}
	}
}
