package process

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADeadProgramsOrphansAreToldFromItsDaemons(t *testing.T) {
	const script = `
		echo $(setsid sh -c 'echo $$; exec sleep 60 > /dev/null' &)
		env -u SHARDLINE_RUN setsid sh -c 'echo $$; exec sleep 60' &
		read surveyed
		setsid sh -c 'echo $$; exec sleep 60' &
		wait`
	label := "SHARDLINE_RUN=" + t.TempDir()
	program := exec.Command("sh", "-c", script)
	program.Env, program.SysProcAttr = append(program.Environ(), label), &syscall.SysProcAttr{Setsid: true}
	input, err := program.StdinPipe()
	require.NoError(t, err)
	output, err := program.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, program.Start())
	next := func() (pid int) {
		_, err := fmt.Fscanln(output, &pid)
		require.NoError(t, err)
		t.Cleanup(func() { _ = syscall.Kill(pid, syscall.SIGKILL) })
		return pid
	}

	followed := lineage{labels: map[int]string{program.Process.Pid: label}}
	_, unlabelled := next(), next()
	followed.survey()
	require.NoError(t, input.Close())
	newer := next()
	require.NoError(t, program.Process.Kill())
	require.Error(t, program.Wait())
	followed.survey()
	require.Equal(t, map[int]bool{unlabelled: true, newer: true}, followed.orphansOf(map[int]bool{program.Process.Pid: true}))
}
