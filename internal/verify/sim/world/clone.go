package world

import (
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/wal"
)

// CopyMemory gives a stopped machine the files that another one keeps in memory under dir.
// It keeps a boot ID of its own, as a real machine does.
func (m *Machine) CopyMemory(from *Machine, dir string) {
	if _, err := vfs.Clone(from.memory.fs, m.memory.fs, dir, dir); err != nil {
		m.world.Failf("copying the memory of %s: %v", from.addr, err)
	}
	m.SetBootID(m.addr)
}

// SetBootID gives the machine one until it loses power.
func (m *Machine) SetBootID(id string) {
	if err := m.memory.fs.MkdirAll(path.Dir(wal.BootIDPath), 0o700); err != nil {
		m.world.Failf("setting the boot ID of %s: %v", m.addr, err)
		return
	}
	m.memory.edit(wal.BootIDPath, func(file vfs.File) error {
		_, err := file.WriteAt([]byte(id), 0)
		return err
	})
}
