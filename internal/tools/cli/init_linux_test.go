package cli_test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func newContainer(t *testing.T) *syscall.SysProcAttr {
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
	return container
}

// awaitsItsOrphan goes on only once the orphan is collected, since a zombie can still be signalled.
const awaitsItsOrphan = `orphan=$(sleep 0.1 > /dev/null & echo $!); while kill -0 $orphan 2> /dev/null; do sleep 0.01; done; echo > collected; exec sleep 600`

func TestWorkCollectsOrphansForALauncherThatIsProcessOne(t *testing.T) {
	t.Parallel()
	container := newContainer(t)
	c := child{newShell(t, startCluster(t)), "json"}
	c.add("a")
	program, err := os.Executable()
	require.NoError(t, err)
	launcher := c.command(program, launcherArgument, "shardline", "work", jobs, "--launcher", "3", "--", c.script(awaitsItsOrphan))
	launcher.SysProcAttr = container
	l := c.launch(launcher, plainStart())
	c.awaitFile("collected")
	l.send(message{"type": "stop"})
	l.ends("stopped")
}

const launcherArgument = "be-a-launcher"

// With launcherArgument the test program runs a command, and unlike a shell it waits for no other child.
func init() {
	if len(os.Args) > 2 && os.Args[1] == launcherArgument {
		_ = exec.Command(os.Args[2], os.Args[3:]...).Run()
		os.Exit(0)
	}
}

func TestWorkAsProcessOneCollectsOrphans(t *testing.T) {
	t.Parallel()
	container := newContainer(t)
	s := newShell(t, startCluster(t))
	s.ok("out", `("job", 1, "a")`)
	program := s.script(awaitsItsOrphan)
	worker := s.command(clustertest.Binary(s), "work", jobs, "--until-done", "--", program)
	worker.SysProcAttr = container
	worker.start()
	s.until(func() bool { return s.size("collected") > 0 })
	require.Contains(t, worker.signal(syscall.SIGTERM).exits(3), "1 handed back")
}
