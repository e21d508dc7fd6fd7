package wal

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/sys/durable"
)

// Trust is how far a log is known not to have gone back in time.
type Trust uint8

// What the mirror can say.
const (
	// Current: the log ends where it did when it last reported a batch durable.
	Current Trust = iota
	// Unknown: there is no mirror, as after a reboot, or it is a copy or of an earlier time.
	Unknown
	// Older: the log lacks batches that it had reported durable, or a copy of it is in use.
	Older
)

// mark names a batch. Sequences alone could repeat in two copies of a folder.
type mark struct {
	salt, sequence uint64
}

// put seals the mark into the first markBytes of b.
func (m mark) put(b []byte) {
	le.PutUint64(b[4:], m.salt)
	le.PutUint64(b[12:], m.sequence)
	seal(0, b[:markBytes])
}

func parseMark(b []byte) (m mark, ok bool) {
	if len(b) < markBytes || !sealed(0, b[:markBytes]) {
		return mark{}, false
	}
	return mark{le.Uint64(b[4:]), le.Uint64(b[12:])}, true
}

const (
	// markBytes hold a sealed mark. The mirror's place follows them, unless release 0.1 wrote it.
	markBytes, mirrorBytes = 20, 28
	// BootIDPath is the file, on env.Memory, that tells one run of one machine from all others.
	BootIDPath = "/proc/sys/kernel/random/boot_id"
)

// mirror keeps the last durable batch's mark outside the data folder, in memory
// that a restart of the process keeps and a restore from backup does not touch.
//
// It must vouch for one process at a time, however the folder is copied. So it is locked
// while in use, and it records its own place, which a copy of it does not share.
type mirror struct {
	file  vfs.File
	lock  io.Closer
	place uint64
	// taken is set if another process has the lock.
	taken  bool
	buffer [mirrorBytes]byte
}

// open leaves the log without a mirror if there is no room for a new one. That is safe, since
// no earlier mark is left behind to vouch for an older log.
func (m *mirror) open(memory vfs.FS, dir string, owner uint64, log *slog.Logger) error {
	err := m.openFile(memory, dir, owner, log)
	if durable.IsNoRoom(err) {
		log.Warn("there is no room for this node's mirror, so after a restart it will need its peers to vouch for it", "error", err)
		return nil
	}
	return err
}

// openFile needs room only if the file holds no mark yet. Marks then overwrite that room.
func (m *mirror) openFile(memory vfs.FS, dir string, owner uint64, log *slog.Logger) error {
	if err := memory.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	path := memory.PathJoin(dir, fmt.Sprintf("%016x.mirror", owner))
	file, err := memory.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	lock, err := memory.Lock(path + ".lock")
	if err != nil {
		log.Warn("cannot lock this node's mirror, so its replicas wait for their peers; is a copy of the data folder running?", "error", err)
		m.taken = true
		return file.Close()
	}
	if n, err := file.ReadAt(m.buffer[:], 0); n == 0 && errors.Is(err, io.EOF) {
		if _, err := file.WriteAt(m.buffer[:], 0); err != nil {
			return errors.Join(err, file.Close(), lock.Close())
		}
	}
	m.file, m.lock = file, lock
	m.place, err = placeOf(memory, file)
	return err
}

// placeOf identifies a file by its machine's boot and its inode, where the system has those.
func placeOf(memory vfs.FS, file vfs.File) (uint64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	var place []byte
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		place = fmt.Append(place, stat.Dev, stat.Ino)
	}
	boot, err := memory.Open(BootIDPath)
	if err != nil {
		return xxhash.Sum64(place), nil //nolint:nilerr // Not every system has a boot ID.
	}
	id, err := io.ReadAll(boot)
	return xxhash.Sum64(append(place, id...)), errors.Join(err, boot.Close())
}

// read returns the mirror's mark, if it has one, and whether the mirror is a copy.
func (m *mirror) read() (seen mark, isCopy, ok bool) {
	if m.file == nil {
		return mark{}, false, false
	}
	b := m.buffer[:]
	n, _ := m.file.ReadAt(b, 0)
	seen, ok = parseMark(b[:n])
	copied := n == mirrorBytes && le.Uint64(b[markBytes:]) != m.place
	return seen, copied, ok
}

// names reports whether the mirror shows that this batch was synced.
func (m *mirror) names(batch mark) bool {
	seen, _, ok := m.read()
	return ok && seen == batch
}

// judge compares the mirror with the log's last two batches. The process may have
// died between syncing the last one and mirroring it, and so before reporting it.
func (m *mirror) judge(previous, last mark) Trust {
	switch seen, copied, ok := m.read(); {
	case m.taken:
		return Older
	case !ok, copied && (seen == last || seen == previous):
		return Unknown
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
	at.put(b)
	le.PutUint64(b[markBytes:], m.place)
	_, err := m.file.WriteAt(b, 0)
	return err
}

func (m *mirror) close() error {
	if m.file == nil {
		return nil
	}
	return errors.Join(m.file.Close(), m.lock.Close())
}
