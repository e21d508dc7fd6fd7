package process

import (
	"crypto/rand"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheGuardStopsOnlyProgramsThatTheWorkerWasStarting(t *testing.T) {
	for name, c := range map[string]struct {
		news   []int
		endsBy syscall.Signal
	}{
		"the worker died in between":  {[]int{aboutToStart}, syscall.SIGKILL},
		"the start was accounted for": {[]int{aboutToStart, notStarted}, syscall.SIGTERM},
	} {
		t.Run(name, func(t *testing.T) {
			label := "SHARDLINE_RUN=" + rand.Text()
			program := exec.Command("sh", "-c", "echo; read never")
			program.Env, program.SysProcAttr = []string{label}, &syscall.SysProcAttr{Setsid: true}
			_, err := program.StdinPipe()
			require.NoError(t, err)
			output, err := program.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, program.Start())
			_, err = output.Read(make([]byte, 1))
			require.NoError(t, err)

			var news strings.Builder
			fmt.Fprintln(&news, newScratchPrefix())
			for _, leader := range c.news {
				fmt.Fprintln(&news, leader, label)
			}
			RunGuard(strings.NewReader(news.String()))

			require.NoError(t, program.Process.Signal(syscall.SIGTERM))
			require.Error(t, program.Wait())
			require.Equal(t, c.endsBy, program.ProcessState.Sys().(syscall.WaitStatus).Signal())
		})
	}
}
