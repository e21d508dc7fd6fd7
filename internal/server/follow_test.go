package server_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFollowSubmitsAnArrayThatSlurmAcceptsFromItsSpoolFolder(t *testing.T) {
	shipped, err := filepath.Abs("../../deploy/slurm")
	require.NoError(t, err)
	follow := exec.CommandContext(t.Context(), "bash", "-c", `
shardline() { if [ "$1" = count ]; then echo '{"waiting":9000,"claimed":0,"delayed":0}'; else until [ -s submitted ]; do sleep 0.05; done; fi; }
scontrol() { echo "MaxArraySize   = 501"; echo "   Command=$SHIPPED/follow.sh 1100 dir"; }
sbatch() { echo "$6 $7" > submitted; }
squeue() { :; }
scancel() { :; }
export -f shardline scontrol sbatch squeue scancel
cp "$SHIPPED/follow.sh" slurm_script && bash ./slurm_script 1100 dir pattern dock && cat submitted`)
	follow.Dir, follow.Env = t.TempDir(), append(os.Environ(), "SHIPPED="+shipped, "SLURM_JOB_ID=5", "SHARDLINE_INTERVAL=0.1")
	output, err := follow.Output()
	require.NoError(t, err)
	require.Equal(t, "1-500 "+shipped+"/workers.sbatch\n", string(output))
}
