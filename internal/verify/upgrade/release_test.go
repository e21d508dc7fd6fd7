package upgrade

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// release is a commit that users run, and the cluster version that it follows.
type release struct {
	name, commit string
	version      uint32
}

var (
	// oldReleases are upgraded with all nodes stopped, and later ones one node at a time.
	oldReleases = []release{{"0.1", "b6b8831", wire.Version1}, {"0.2", "b09b0e1", wire.Version2}, release03, {"0.4", "5b892d3d", wire.Version4}}
	release03   = release{"0.3", "05dc9b3", wire.Version3}
	release05   = release{"0.5", "2ac66ff3", wire.Version5}
	release06   = release{"0.6", "8aa5356f", wire.Version6}
)

const checkout = "../../.."

// source returns a folder with the release's source: the one of its name in the folder
// SHARDLINE_RELEASES, or else a copy from git's history. That stays in the user's cache,
// so that Go reuses its builds.
func (r release) source(t *testing.T) string {
	if dir := os.Getenv("SHARDLINE_RELEASES"); dir != "" {
		return filepath.Join(dir, r.name)
	}
	cache, err := os.UserCacheDir()
	require.NoError(t, err)
	dir := filepath.Join(cache, "shardline-test", "release-"+r.commit)
	if _, err := os.Stat(dir); err == nil {
		return dir
	}
	archive, err := exec.Command("git", "-C", checkout, "archive", r.commit).Output()
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("the release is not in git's history; put its source in $SHARDLINE_RELEASES/%s", r.name)
	}
	require.NoError(t, err, "git archive")
	require.NoError(t, os.MkdirAll(filepath.Dir(dir), 0o700))
	unfinished, err := os.MkdirTemp(filepath.Dir(dir), "unpacking")
	require.NoError(t, err)
	unpack := exec.Command("tar", "-x", "-C", unfinished)
	unpack.Stdin = bytes.NewReader(archive)
	require.NoError(t, unpack.Run())
	if err := os.Rename(unfinished, dir); err != nil { // another run may have been first
		require.NoError(t, os.RemoveAll(unfinished))
		require.DirExists(t, dir)
	}
	return dir
}

// build compiles a package or file within the module at source.
func build(t *testing.T, source, target string) (program string) {
	program = filepath.Join(t.TempDir(), "program")
	command := exec.Command("go", "build", "-C", source, "-buildvcs=false", "-pgo=off", "-o", program, target)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return program
}

func absolute(t *testing.T, path string) string {
	path, err := filepath.Abs(path)
	require.NoError(t, err)
	return path
}
