package witness

import (
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func startWithEcho(program *exec.Cmd) (Witness, error) {
	program.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return StartEcho(program, program.Start)
}

func TestAnEchoSeesOnlySignalsToStop(t *testing.T) {
	for signal, isStop := range map[syscall.Signal]bool{syscall.SIGTERM: true, syscall.SIGUSR1: false, syscall.SIGCONT: false} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		program := exec.Command("sh", "-c", `trap 'exit 0' TERM USR1 CONT; echo "$SHARDLINE_WITNESS"; while :; do sleep 0.01; done`)
		program.Stdout, program.Stderr, program.ExtraFiles = writer, writer, []*os.File{writer}
		witness, err := startWithEcho(program)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		var line [1]byte
		_, err = reader.Read(line[:])
		require.NoError(t, err)
		require.Equal(t, "\n", string(line[:]))
		require.True(t, witness.HasSeenNothing())

		require.NoError(t, syscall.Kill(-program.Process.Pid, signal))
		require.NoError(t, program.Wait())
		_, err = io.ReadAll(reader) // This would hang if the witness had the pipe too.
		require.NoError(t, err)
		require.Equal(t, isStop, witness.Dismiss() != "", signal)
	}
}

func TestAStarterSaysWhyItsProgramDidNotStart(t *testing.T) {
	_, err := startWithEcho(&exec.Cmd{Path: "/no/such/program", Args: []string{"program"}})
	require.ErrorIs(t, err, syscall.ENOENT)
}
