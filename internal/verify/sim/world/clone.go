package world

import (
	"errors"
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/wal"
)

// CopyMemory gives a stopped machine the files that another one keeps in memory under dir.
// It keeps a boot ID of its own, as a real machine does.
func (m *Machine) CopyMemory(from *Machine, dir string) {
	memory := m.memory.fs
	_, err := vfs.Clone(from.memory.fs, memory, dir, dir)
	if err = errors.Join(err, memory.MkdirAll(path.Dir(wal.BootIDPath), 0o700)); err != nil {
		m.world.Failf("copying the memory of %s: %v", from.addr, err)
		return
	}
	m.memory.edit(wal.BootIDPath, func(file vfs.File) error {
		_, err := file.WriteAt([]byte(m.addr), 0)
		return err
	})
}
