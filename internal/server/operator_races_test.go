package server_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/server/auth"
)

// together runs the commands at once, and returns the numbers of those that succeeded.
func (f *fixture) together(commands ...*exec.Cmd) (succeeded []int) {
	for _, command := range commands {
		require.NoError(f.t, command.Start())
	}
	for i, command := range commands {
		if command.Wait() == nil {
			succeeded = append(succeeded, i)
		}
	}
	return succeeded
}

func TestOfTwoTokenCommandsThatClashOnlyOneTakesEffect(t *testing.T) {
	f := startSecure(t, 3)
	name, file := "admin", f.folder.Path(auth.AdminFile)
	for round := range 8 {
		other, dir := fmt.Sprint("admin", round), t.TempDir()
		files := []string{filepath.Join(dir, "a.json"), filepath.Join(dir, "b.json")}
		create := func(out string) *exec.Cmd {
			return f.command("token", "create", other, "--role", "admin", "--out", out, "--credentials", file)
		}
		made := f.together(create(files[0]), create(files[1]))
		require.Len(t, made, 1)
		require.NoFileExists(t, files[1-made[0]])

		names, files := []string{name, other}, []string{file, files[made[0]]}
		f.together(
			f.command("token", "revoke", names[1], "--credentials", files[0], "--timeout", "5s"),
			f.command("token", "revoke", names[0], "--credentials", files[1], "--timeout", "5s"),
		)
		var left []int
		for i := range files {
			if listed, err := f.command("token", "list", "--credentials", files[i]).Output(); err == nil && strings.Contains(string(listed), names[i]+"\t") {
				left = append(left, i)
			}
		}
		require.Len(t, left, 1)
		name, file = names[left[0]], files[left[0]]
	}
}

// The shipped systemd unit starts a node again after any other exit code.
func TestARemovedNodeExitsWithZero(t *testing.T) {
	f := startSecure(t, 3)
	addr := f.freeAddr()
	node := f.background(f.command("serve", "--data", t.TempDir(), "--memory-dir", t.TempDir(), "--listen", addr,
		"--join", f.Addrs()[0], "--credentials", f.folder.Path(auth.NodeFile), "--gateway-only"))
	f.awaitReady(addr)
	f.mustRun("node", "drain", addr)
	f.mustRun("node", "remove", addr)
	require.NoError(t, node.Wait())
}
