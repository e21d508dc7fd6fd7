package store

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type linklessFS struct{ vfs.FS }

func (linklessFS) Link(oldName, newName string) error {
	return &os.LinkError{Op: "link", Old: oldName, New: newName, Err: syscall.EPERM}
}

func TestCheckpointsNeedNoHardLinks(t *testing.T) {
	r := newRig(t, linklessFS{vfs.NewMem()}, "store", newTuning(DefaultMemoryBytes))
	k, patterns := r.fillCounters(3)
	require.NoError(t, r.tryCheckpoint())
	r.reopen()
	seqs, _ := r.find(k, patterns[2])
	require.Len(t, seqs, 1)
}
