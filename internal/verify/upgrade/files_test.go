package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
