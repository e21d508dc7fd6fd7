package wal

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Trust is how far a log is known not to have gone back in time.
type Trust uint8

// What the mirror can say.
const (
	// Current: the log ends where it did when it last reported a batch durable.
	Current Trust = iota
	// Unknown: there is no mirror, as after a reboot, or it is of an earlier time.
	Unknown
	// Older: the log lacks batches that it had reported durable.
	Older
)

// mark names a batch. Sequences alone could repeat in two copies of a folder.
type mark struct {
	salt, sequence uint64
}

const mirrorBytes = 20

// mirror keeps the last durable batch's mark outside the data folder, in memory
// that a restart of the process keeps and a restore from backup does not touch.
type mirror struct {
	file   vfs.File
	buffer [mirrorBytes]byte
}

func (m *mirror) open(memory vfs.FS, dir string, owner uint64) error {
	if err := memory.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	file, err := memory.OpenReadWrite(memory.PathJoin(dir, fmt.Sprintf("%016x.mirror", owner)), vfs.WriteCategoryUnspecified)
	if err == nil {
		m.file = file
	}
	return err
}

// judge compares the mirror with the log's last two batches. The process may have
// died between syncing the last one and mirroring it, and so before reporting it.
func (m *mirror) judge(previous, last mark) Trust {
	if m.file == nil {
		return Unknown
	}
	b := m.buffer[:]
	if n, _ := m.file.ReadAt(b, 0); n < mirrorBytes || !sealed(0, b) {
		return Unknown
	}
	switch seen := (mark{le.Uint64(b[4:]), le.Uint64(b[12:])}); {
	case seen == last || seen == previous:
		return Current
	case seen.sequence >= last.sequence:
		return Older
	default:
		return Unknown
	}
}

func (m *mirror) write(at mark) error {
	if m.file == nil {
		return nil
	}
	b := m.buffer[:]
	le.PutUint64(b[4:], at.salt)
	le.PutUint64(b[12:], at.sequence)
	seal(0, b)
	_, err := m.file.WriteAt(b, 0)
	return err
}

func (m *mirror) close() error {
	if m.file == nil {
		return nil
	}
	return m.file.Close()
}
