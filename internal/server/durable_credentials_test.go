package server_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCredentialsAreSyncedWithTheirFolder(t *testing.T) {
	if exec.Command("strace", "-o", os.DevNull, "true").Run() != nil {
		t.Skip("this needs strace")
	}
	f, dir, trace := startSecure(t, 1), t.TempDir(), filepath.Join(t.TempDir(), "trace")
	syncsOf := func(args ...string) string {
		command := f.command(args...)
		traced := exec.Command("strace", append([]string{"-f", "-y", "-e", "trace=fsync", "-o", trace}, command.Args...)...)
		traced.Env = command.Env
		output, err := traced.CombinedOutput()
		require.NoError(t, err, "%s", output)
		syncs, err := os.ReadFile(trace)
		require.NoError(t, err)
		return string(syncs)
	}
	syncs := syncsOf("token", "create", "ada", "--out", dir+"/ada.json")
	require.Contains(t, syncs, dir+"/ada.json>")
	require.Contains(t, syncs, dir+">")
	syncs = syncsOf("credentials", "create", dir+"/new")
	require.Contains(t, syncs, dir+"/new>")
	require.Contains(t, syncs, dir+">")
}
