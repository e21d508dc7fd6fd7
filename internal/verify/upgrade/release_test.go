package upgrade

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// releaseCommit is release 0.1.
const releaseCommit = "b6b8831"

const checkout = "../../.."

// releaseSource returns a folder with the release's source: the one that SHARDLINE_RELEASE
// names, or else a copy from git's history. That stays in the user's cache, so that Go reuses its builds.
func releaseSource(t *testing.T) string {
	if dir := os.Getenv("SHARDLINE_RELEASE"); dir != "" {
		return dir
	}
	cache, err := os.UserCacheDir()
	require.NoError(t, err)
	dir := filepath.Join(cache, "shardline-test", "release-"+releaseCommit)
	if _, err := os.Stat(dir); err == nil {
		return dir
	}
	archive, err := exec.Command("git", "-C", checkout, "archive", releaseCommit).Output()
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("the release is not in git's history; set SHARDLINE_RELEASE to a folder with its source")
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
