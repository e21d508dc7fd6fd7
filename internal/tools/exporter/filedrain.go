package exporter

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

// fileDrain is a drain to a file of this machine, which has its state in a file beside it.
type fileDrain struct {
	drain
	file *drainFile
	// saved is the state as it was last written or read.
	saved []byte
}

const saveEvery = 200 * time.Millisecond

func (d *fileDrain) isSaveDue(last time.Time) bool { return time.Since(last) > saveEvery }

func (d *fileDrain) endRound() error { return d.file.cutRest(nil) }

func (d *fileDrain) endRows() error { return nil }

// forgetUnsaved leaves the end of a text file to be set aside, since another program may have written it.
func (d *fileDrain) forgetUnsaved() error {
	if !d.isParquet() {
		return nil
	}
	return d.file.dropRest()
}

// Drain moves the waiting matches to the end of the file at path, and counts them.
// Cluster tells the cluster from others.
func (e Export) Drain(ctx context.Context, path, cluster string) (uint64, error) {
	return acrossBranches(func() (uint64, error) { return e.drainToFile(ctx, path, cluster) })
}

func (e Export) drainToFile(ctx context.Context, path, cluster string) (uint64, error) {
	d, err := e.openDrain(path)
	if err != nil {
		return 0, err
	}
	defer d.close()
	if err := d.checkLastDrains(ctx, cluster); err != nil {
		return 0, err
	}
	return d.complete(ctx, cluster)
}

// Salvage completes the file of an unfinished drain from what that has written, with no cluster.
func (e Export) Salvage(path string) (uint64, error) {
	if !HasUnfinishedDrain(path) && !exists(path+spoolSuffix) {
		return 0, fmt.Errorf("%s has no unfinished drain", path)
	}
	d, err := e.openDrain(path)
	if err != nil {
		return 0, err
	}
	defer d.close()
	if !d.resumed {
		if err := d.begin(context.Background()); err != nil {
			return 0, err
		}
	}
	if !d.state.Idle {
		d.Note("the batches that were on their way when the drain stopped are not in the file")
	}
	return d.salvage()
}

func (d *fileDrain) salvage() (uint64, error) {
	earlier := len(d.file.setAside)
	if saved := d.state.Tuples; !d.state.Converted {
		if err := d.keepWholeRest(); err != nil {
			return 0, d.stop(err)
		}
		d.state.Salvaged = d.state.Salvaged || d.state.Tuples > saved
	}
	for _, name := range d.file.setAside[earlier:] {
		d.Note("the file's end was no whole row, and is in " + name)
	}
	d.file.setAside, d.state.Returned = d.file.setAside[:earlier], false
	return d.conclude()
}

// conclude writes the Parquet file, if any, and removes the drain's own files.
func (d *fileDrain) conclude() (uint64, error) {
	var err error
	if !d.state.Converted {
		if err = d.save(); err == nil {
			err = d.file.cutRest(nil)
		}
	}
	if err == nil {
		err = d.file.dropOwnMembers()
	}
	if err == nil && d.isParquet() {
		err = d.replaceSpool()
	}
	if err == nil {
		err = d.keepAsLast()
	}
	if err == nil {
		err = errors.Join(os.Remove(d.path+stateSuffix), syncFolder(d.path))
	}
	if err != nil {
		return 0, d.stop(err)
	}
	if aside := d.file.setAside; len(aside) > 0 {
		err = Flawed{fmt.Errorf("%s has all the drain's tuples, but something else had added to it while the drain was unfinished; "+
			"that is now in %s, perhaps behind copies of the drain's rows", d.path, strings.Join(aside, " and "))}
	}
	return d.state.Tuples, d.withLeftovers(err)
}

func (d *fileDrain) replaceSpool() error {
	if !d.state.Converted || d.file.length > 0 && !d.hasOutput() {
		if err := d.convert(); err != nil {
			return err
		}
		d.state.Converted = true
		if err := d.save(); err != nil {
			return err
		}
	}
	return errors.Join(os.Remove(d.file.file.Name()), syncFolder(d.path))
}

// close unlocks the file. It removes a spool that a refused drain has made and not used.
func (d *fileDrain) close() {
	if d.isParquet() && !d.resumed && d.file.length+d.file.unconfirmed == 0 && exists(d.file.file.Name()) && !exists(d.path+stateSuffix) {
		_ = os.Remove(d.file.file.Name()) // an empty one does no harm
	}
	_ = d.file.file.Close() // save has synced all that counts
}

func (d *fileDrain) newWriter() (func(batch []byte) error, error) {
	if d.isParquet() {
		return d.spool, nil
	}
	writer, err := d.Layout.NewWriter(d.file, d.Pattern, d.state.Bytes > 0)
	if err != nil {
		return nil, err
	}
	return writer.WriteBatch, nil
}
