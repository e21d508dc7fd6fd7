package worker

import (
	"bufio"
	"io"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASignalToAProgramsGroupIsSeenAlthoughTheProgramHidesIt(t *testing.T) {
	program := exec.Command("sh", "-c", `trap : TERM; echo "$0"; read go; exit 0`, "ready")
	program.SysProcAttr = processAttributes()
	in, err := program.StdinPipe()
	require.NoError(t, err)
	out, err := program.StdoutPipe()
	require.NoError(t, err)
	witness, err := startWitnessed(program, (*exec.Cmd).Start)
	require.NoError(t, err)
	defer witness.stop()
	line, _ := bufio.NewReader(out).ReadString('\n')
	require.Equal(t, "ready\n", line)

	require.NoError(t, syscall.Kill(-program.Process.Pid, syscall.SIGTERM))
	require.NoError(t, in.Close())
	require.NoError(t, program.Wait())
	require.True(t, witness.hasDied())
}

func TestAWitnessedProgramGetsWhatAnyOtherWould(t *testing.T) {
	for _, command := range [][]string{{"env"}, {"ls", "/proc/self/fd"}, {"grep", "^Sig[BI]", "/proc/self/status"}, {"grep", "files", "/proc/self/limits"}} {
		prepare := func() *exec.Cmd {
			program := exec.Command(command[0], command[1:]...)
			program.Env, program.SysProcAttr = []string{"BASH_FUNC_module%%=() { :; }"}, processAttributes()
			return program
		}
		plain, err := prepare().Output()
		require.NoError(t, err)
		program := prepare()
		out, err := program.StdoutPipe()
		require.NoError(t, err)
		witness, err := startWitnessed(program, (*exec.Cmd).Start)
		require.NoError(t, err)
		witnessed, _ := io.ReadAll(out)
		require.NoError(t, program.Wait())
		require.Equal(t, string(plain), string(witnessed))
		require.NotNil(t, witness.process)
		witness.stop()
	}
	witness, err := startWitnessed(exec.Command("/dev/null"), (*exec.Cmd).Start)
	witness.stop()
	require.ErrorIs(t, err, syscall.EACCES)
}
