package cli

import (
	"os"

	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/sys/private"
)

// requirePrivateData refuses a data folder through which another user could steer a node.
func requirePrivateData(dir string) error {
	return private.Require(dir, func(name string) bool { return name == flagsName || name == sumsName || folder.OwnsName(name) })
}

// requirePrivateMemory refuses a --memory-dir in which another user could forge a node's mirror.
// It lets /dev/shm itself pass, where nobody can replace another user's files.
func requirePrivateMemory(dir string) error {
	if info, err := os.Stat(dir); dir == "" || err == nil && info.Mode()&os.ModeSticky != 0 && private.Owned(info) {
		return nil
	}
	return private.Require(dir, func(string) bool { return false })
}
