package cli_test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestWorkAsProcessOneCollectsOrphans(t *testing.T) {
	t.Parallel()
	container := &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWPID,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: os.Getuid(), HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: os.Getgid(), HostID: os.Getgid(), Size: 1}},
	}
	probe := exec.Command("true")
	probe.SysProcAttr = container
	if err := probe.Run(); err != nil {
		t.Skip("this user cannot make a namespace:", err)
	}
	s := newShell(t, startCluster(t))
	s.ok("out", `("job", 1, "a")`)
	// A zombie can still be signalled.
	program := s.script(`orphan=$(sleep 0.1 > /dev/null & echo $!); while kill -0 $orphan; do sleep 0.01; done; echo > collected; sleep 600`)
	worker := s.command(clustertest.Binary(s), "work", jobs, "--until-done", "--", program)
	worker.SysProcAttr = container
	worker.start()
	s.until(func() bool { return s.size("collected") > 0 })
	require.Contains(t, worker.signal(syscall.SIGTERM).exits(3), "1 handed back")
}
