package world

import (
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	diskBytes   = 1 << 40
	sectorBytes = 512
)

// Disk is a file system in memory that knows what has been synced.
type Disk struct {
	// Latency is the longest that work off the loop takes to start, and then to end.
	Latency time.Duration
	// While these are above zero, no work off the loop runs; the disk reports that it
	// has little room; writes fail for lack of room.
	Stuck, NearlyFull, Full int
	// LastBytes has the disk report only 20 MiB.
	LastBytes bool
	// TotalBytes, if set, is the size that the disk reports.
	TotalBytes uint64
	// FilledBytes is taken off the free space that the disk reports.
	FilledBytes uint64

	world *World
	fs    *vfs.MemFS
	// unsynced holds each file's writes since its last sync.
	unsynced map[string][]write
	// fuse counts down the changes until onTrip.
	fuse   int
	onTrip func()
	fails  atomic.Pointer[func(errorfs.Op) bool]
}

type write struct {
	offset int64
	data   []byte
}

func newDisk(w *World) *Disk {
	return &Disk{Latency: 300 * time.Microsecond, world: w, fs: vfs.NewCrashableMem(), unsynced: map[string][]write{}}
}

func (d *Disk) delay() time.Duration { return d.world.Between(d.Latency/10, d.Latency) }

// FS gives the files of a stopped machine.
func (d *Disk) FS() vfs.FS { return d.fs }

// Trip makes the process's work stop short after this many more changes to its files,
// and then calls crash, which must end the process. A nil crash disarms it.
func (d *Disk) Trip(changes int, crash func()) { d.fuse, d.onTrip = changes, crash }

func (d *Disk) tripped() {
	crash := d.onTrip
	d.onTrip = nil
	crash()
}

// losePower keeps what was synced and a random part of the other writes, sector by sector.
func (d *Disk) losePower() {
	unsynced := d.unsynced
	d.Restore(d.Backup())
	survival := Pick(d.world, 0, 0.5, 0.9, 1)
	for _, name := range slices.Sorted(maps.Keys(unsynced)) {
		if _, err := d.fs.Stat(name); err != nil {
			continue
		}
		d.edit(name, func(file vfs.File) (err error) {
			for _, w := range unsynced[name] {
				for len(w.data) > 0 {
					size := min(len(w.data), int(sectorBytes-w.offset%sectorBytes))
					if d.world.Chance(survival) {
						_, failed := file.WriteAt(w.data[:size], w.offset)
						err = errors.Join(err, failed)
					}
					w = write{w.offset + int64(size), w.data[size:]}
				}
			}
			return err
		})
	}
}

func (d *Disk) edit(name string, change func(vfs.File) error) {
	file, err := d.fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(change(file), file.Sync(), file.Close())
	}
	if err != nil {
		d.world.Failf("editing %s: %v", name, err)
	}
}

// Backup returns what a stopped machine has synced.
func (d *Disk) Backup() *vfs.MemFS { return d.fs.CrashClone(vfs.CrashCloneCfg{}) }

// Restore replaces the files of a stopped machine. backup is the disk's from now on.
func (d *Disk) Restore(backup *vfs.MemFS) { d.fs, d.unsynced = backup, map[string][]write{} }

// Wipe empties the disk of a stopped machine.
func (d *Disk) Wipe() { d.Restore(vfs.NewCrashableMem()) }

// Files lists, in order, the files under dir that are not empty.
func (d *Disk) Files(dir string) (paths []string) {
	names, _ := d.fs.List(dir) // a missing folder has none
	slices.Sort(names)
	for _, name := range names {
		path := d.fs.PathJoin(dir, name)
		if info, err := d.fs.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, d.Files(path)...)
		} else if err == nil && info.Size() > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

// Corrupt flips a bit of a file at random, in the part before its trailing zeros.
func (d *Disk) Corrupt(name string) {
	d.edit(name, func(file vfs.File) error {
		data, err := io.ReadAll(file)
		if err != nil {
			return err
		}
		at := d.world.Rand.IntN(max(1, len(strings.TrimRight(string(data), "\x00"))))
		_, err = file.WriteAt([]byte{data[at] ^ 1<<d.world.Rand.IntN(8)}, int64(at))
		return err
	})
}

// Delete durably removes a file or folder.
func (d *Disk) Delete(name string) {
	err := d.fs.RemoveAll(name)
	dir, failed := d.fs.OpenDir(d.fs.PathDir(name))
	if failed == nil {
		err = errors.Join(err, dir.Sync(), dir.Close())
	}
	if err != nil {
		d.world.Failf("deleting %s: %v", name, err)
	}
}
