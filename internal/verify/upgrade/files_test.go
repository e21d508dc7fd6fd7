package upgrade

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func startBeside06(t *testing.T) (f *fleet, released, present string) {
	released, present = build(t, release06.source(t), "./cmd/shardline"), clustertest.Binary(t)
	f = newFleet(t, present)
	f.Cluster = clustertest.Start(t, localcluster.Options{Binary: f.installed, Nodes: 1, Shards: 2})
	return f, released, present
}

func TestAnSDFileWithGapsThatRelease06HasLoadedIsNotLoadedAgain(t *testing.T) {
	t.Parallel()
	f, released, present := startBeside06(t)
	const jobs = `("dock", ?string, ?string)`
	save := func(name, gap string, first, end int) string {
		var text string
		for i := first; i < end; i++ {
			text += fmt.Sprintf("%sm%d\n  sketch 2D\n\n  1  0  0  0  0  0  0  0  0  0999 V2000\n    0.0000    0.0000    0.0000 C   0  0\nM  END\n$$$$\n", gap, i)
		}
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	f.mustRun(released, "load", save("gaps.sdf", "\n", 0, 50), "--as", "dock")
	f.mustRun(released, "load", save("noise.sdf", "Using seed 7\n", 50, 60), "--as", "dock")
	for _, path := range []string{save("gaps.sdf", "\n", 0, 50), save("copy.sdf", "\n", 0, 50), save("noise.sdf", "Using seed 7\n", 50, 60)} {
		f.mustRun(present, "load", path, "--as", "dock")
	}
	f.requireRefusal("loaded twice", present, "load", save("gaps.sdf", "\n", 1, 50), "--as", "dock")
	require.Equal(t, "60\n", f.mustRun(present, "count", jobs))

	f.mustRun(present, "load", save("other.sdf", "\n", 60, 70), "--as", "dock")
	require.Equal(t, "1\n", f.mustRun(present, "count", `("dock", ?string, "m60")`), "a new file is put right")

	f.mustRun(present, "load", save("gaps.sdf", "\n", 0, 55), "--as", "dock")
	f.requireRefusal("loaded twice", present, "load", save("gaps.sdf", "\n", 50, 55), "--as", "dock")
	f.mustRun(released, "load", save("batch.sdf", "\n", 1000, 2000), "--as", "dock")
	f.requireRefusal("loaded twice", present, "load", save("batch.sdf", "\n", 1999, 2100), "--as", "dock")
	f.mustRun(present, "load", save("batch.sdf", "\n", 2000, 2100), "--as", "dock")
	require.Equal(t, "1\n", f.mustRun(present, "count", `("dock", ?string, "m2000")`), "so is a new batch")
	require.Equal(t, "1175\n", f.mustRun(present, "count", jobs))
}

func TestRelease06RefusesAFolderWhosePartsItCannotSee(t *testing.T) {
	t.Parallel()
	f, released, present := startBeside06(t)
	folder, history := t.TempDir()+"/", t.TempDir()
	drain := []string{"export", `("r", ?int)`, "--drain", "-o", folder}
	runUntil := func(holds func() bool, args ...string) {
		command := exec.CommandContext(t.Context(), present, append(args, "--addr", f.Addrs()[0])...)
		require.NoError(t, command.Start())
		require.Eventually(t, holds, maxWait, poll)
		require.NoError(t, command.Process.Kill())
		require.Error(t, command.Wait())
	}
	exists := func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	}
	runUntil(func() bool { return exists(filepath.Join(history, "backup.json")) }, "backup", history, "--every", "1s")
	runUntil(func() bool {
		_, err := f.run(present, "out", `("r", 1)`)
		return err == nil && exists(folder+".next-1.drain")
	}, append(drain, "--follow", "--every", "20ms")...)
	f.mustRun(present, "backup", "--stop")
	for _, suffix := range []string{".drain", ".drain-tuples"} { // So it is once the first part has appeared.
		require.NoError(t, os.Remove(folder+".next"+suffix))
	}
	f.requireRefusal("need release 0.7", released, drain...)
	f.mustRun(present, drain...)
	require.True(t, strings.HasPrefix(f.mustRun(released, drain...), "wrote 0 tuples"))
}

func TestARehearsalCannotTakeOverAHistoryOfRelease06(t *testing.T) {
	t.Parallel()
	released, present, history := build(t, release06.source(t), "./cmd/shardline"), clustertest.Binary(t), t.TempDir()
	start := func(options localcluster.Options) *fleet {
		f := newFleet(t, options.Binary)
		f.Cluster = clustertest.Start(t, options)
		return f
	}
	repeat := func(f *fleet, program string) {
		command := exec.CommandContext(t.Context(), program, "backup", history, "--every", "1h", "--addr", f.Addrs()[0])
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		line, _ := bufio.NewReader(output).ReadString('\n')
		require.Contains(t, line, "is a whole backup")
		require.NoError(t, command.Process.Kill())
		require.Error(t, command.Wait())
	}
	awaitVersion7 := func(f *fleet) {
		require.Eventually(t, func() bool { return dial(t, f.Addrs()[0]).ClusterVersion() == wire.Version7 }, maxWait, poll)
	}
	options := localcluster.Options{Binary: released, Dir: t.TempDir(), Nodes: 1, Shards: 1}
	site, first := start(options), t.TempDir()
	site.mustRun(released, "backup", first)
	site.Stop()
	options.Dir = t.TempDir() // A site that has been restored is no copy.
	site.mustRun(released, "restore", first, "--data", options.DataDir(0))
	site = start(options)
	repeat(site, released)
	site.Stop()
	options.Binary = present
	copied := options
	copied.Dir, copied.Args = t.TempDir(), []string{"--memory-dir", t.TempDir()}
	require.NoError(t, os.CopyFS(copied.DataDir(0), os.DirFS(options.DataDir(0))))

	rehearsal := start(copied)
	rehearsal.requireRefusal("another branch", present, "backup", history)
	rehearsal.requireRefusal("another branch", present, "backup", history, "--every", "1h")
	var backups admin.Backups
	require.NoError(t, dial(t, rehearsal.Addrs()[0]).Admin(t.Context(), admin.GetBackups, struct{}{}, &backups))
	require.Zero(t, backups.Supports, "a command that was refused leaves the version to the old one")
	rehearsal.mustRun(present, "backup", "--stop")
	awaitVersion7(rehearsal)
	rehearsal.requireRefusal("another branch", present, "backup", history)

	site = start(options)
	site.mustRun(present, "backup", history)
	repeat(site, present)
	awaitVersion7(site)
	site.mustRun(present, "backup", history)
}
