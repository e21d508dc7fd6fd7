package store

import (
	"errors"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/sys/durable"
)

// deletedTableTag begins a manifest's note that a level no longer has a table.
const deletedTableTag = 6

// linkSoundTables makes a store in dir that shares those of d's tables which pass their check, and lacks the others.
func (d *disk) linkSoundTables(dir string) error {
	if err := durable.MakeDir(d.fs, dir); err != nil {
		return err
	}
	var deletions []byte
	levels := &d.db.DebugCurrentVersion().Levels // SSTables would fail if a table is missing.
	for level := range levels {
		for table := range levels[level].All() {
			name := table.TableBacking.DiskFileNum.String() + ".sst"
			path := d.fs.PathJoin(d.dir, name)
			sound, err := d.isSound(path, table.Size)
			if sound {
				err = durable.LinkOrCopy(d.fs, path, d.fs.PathJoin(dir, name))
			} else {
				deletions = appendVarints(deletions, deletedTableTag, uint64(level), uint64(table.TableNum))
			}
			if err != nil {
				return err
			}
		}
	}
	return errors.Join(d.copyManifest(dir, deletions), d.copyMarkers(dir), durable.SyncDir(d.fs, dir))
}

func (d *disk) isSound(path string, size uint64) (bool, error) {
	var info fs.FileInfo
	err := d.checkTable(path)
	if err == nil {
		info, err = d.fs.Stat(path)
	}
	return err == nil && uint64(info.Size()) == size, unlessDamage(err)
}

// copyMarkers copies the empty files whose names tell Pebble its format and its manifest.
func (d *disk) copyMarkers(dir string) error {
	names, err := d.fs.List(d.dir)
	for _, name := range names {
		if strings.HasPrefix(name, "marker.") {
			err = errors.Join(err, vfs.Copy(d.fs, d.fs.PathJoin(d.dir, name), d.fs.PathJoin(dir, name)))
		}
	}
	return err
}

// copyManifest copies the manifest to dir, and adds one record. Pebble has no call that forgets a table.
func (d *disk) copyManifest(dir string, last []byte) error {
	found, err := pebble.Peek(d.dir, d.fs)
	if err != nil {
		return err
	}
	from, err := d.fs.Open(found.ManifestFilename)
	if err != nil {
		return err
	}
	to, err := d.fs.Create(d.fs.PathJoin(dir, d.fs.PathBase(found.ManifestFilename)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return errors.Join(err, from.Close())
	}
	w := record.NewWriter(to)
	if err = copyRecords(w, record.NewReader(from, 0)); err == nil && len(last) > 0 {
		_, err = w.WriteRecord(last)
	}
	return errors.Join(err, w.Close(), to.Sync(), to.Close(), from.Close())
}

// copyRecords ends at the first damaged record, as Pebble does.
func copyRecords(w *record.Writer, r *record.Reader) error {
	for {
		var content []byte
		next, err := r.Next()
		if err == nil {
			content, err = io.ReadAll(next)
		}
		if errors.Is(err, io.EOF) || record.IsInvalidRecord(err) {
			return nil
		}
		if err == nil {
			_, err = w.WriteRecord(content)
		}
		if err != nil {
			return err
		}
	}
}
