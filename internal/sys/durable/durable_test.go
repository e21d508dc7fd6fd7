package durable_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/sys/durable"
)

func TestNestedFoldersOutliveAPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, durable.MakeDir(disk, "/a/b/c/"))
	_, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat("/a/b/c")
	require.NoError(t, err)
}
