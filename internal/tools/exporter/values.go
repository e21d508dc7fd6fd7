package exporter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/client/values"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/valueref"
	"github.com/shardline/shardline/internal/sys/durable"
	"github.com/shardline/shardline/internal/tools/storage"
)

// A drain may take along the large values that its tuples refer to. Each is deleted only once its file is durable, and
// before its take is saved. A drain that was killed repeats that take, so it needs no further state.

const parallelValues = 16

// ValueFolder says which values a drain takes along. Without a Path it takes none.
type ValueFolder struct {
	Path string
	// Fields hold the references. By default, any field may.
	Fields []int
}

// GetValue writes a value to a file that appears only once it is whole.
func GetValue(ctx context.Context, client values.Client, ref valueref.Ref, path string) error {
	if err := checkReplaceable(ctx, path); err != nil {
		return err
	}
	return replaceFile(ctx, path, func(w io.Writer) error { return client.Get(ctx, ref, w) })
}

// Open makes the folder, and holds a shared lock on it until release. If no other drain has one,
// it first removes the unfinished files of those that were killed.
func (f ValueFolder) Open() (release func(), err error) {
	if f.Path == "" || storage.InBucket(f.Path) {
		return func() {}, nil
	}
	if err := durable.MakeDir(vfs.Default, f.Path); err != nil {
		return nil, err
	}
	folder, err := os.Open(f.Path)
	if err != nil {
		return nil, err
	}
	if syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
		if err := f.removeUnfinished(); err != nil {
			return nil, errors.Join(err, folder.Close())
		}
	}
	_ = syscall.Flock(int(folder.Fd()), syscall.LOCK_SH) // Where folders cannot be locked, nobody removes anything.
	return func() { _ = folder.Close() }, nil
}

func (f ValueFolder) removeUnfinished() error {
	entries, err := os.ReadDir(f.Path)
	for _, entry := range entries {
		if err == nil && strings.HasPrefix(entry.Name(), "."+valueref.Prefix) {
			err = os.Remove(filepath.Join(f.Path, entry.Name()))
		}
	}
	return err
}

func (f ValueFolder) refsIn(batch []byte) (refs map[valueref.Ref]bool, err error) {
	refs = map[valueref.Ref]bool{}
	return refs, tuple.Each(batch, func(fields []tuple.Field) bool {
		for i, field := range fields {
			if field.Kind == tuple.String && bytes.HasPrefix(field.Data, []byte(valueref.Prefix)) && (f.Fields == nil || slices.Contains(f.Fields, i)) {
				if ref, err := valueref.Parse(string(field.Data)); err == nil {
					refs[ref] = true
				}
			}
		}
		return true
	})
}

// takeValues moves the values that a batch refers to into their folder.
func (e Export) takeValues(ctx context.Context, batch []byte) error {
	if e.Values.Path == "" {
		return nil
	}
	refs, err := e.Values.refsIn(batch)
	if err != nil {
		return err
	}
	var missing atomic.Int64
	takers, ctx := errgroup.WithContext(ctx)
	takers.SetLimit(parallelValues)
	for ref := range refs {
		takers.Go(func() error {
			err := e.takeValue(ctx, ref)
			if errcode.Is(err, errcode.NoValue) {
				missing.Add(1)
				return nil
			}
			return err
		})
	}
	if err = takers.Wait(); missing.Load() > 0 {
		e.Note(fmt.Sprintf("%d of the values that these rows refer to are not in the cluster, and so not in %s", missing.Load(), e.Values.Path))
	}
	return err
}

func (e Export) takeValue(ctx context.Context, ref valueref.Ref) (err error) {
	client, path := e.Space.Values(), storage.Join(e.Values.Path, ref.String())
	if info, statErr := storage.Stat(ctx, path); statErr != nil || uint64(info.Size()) != ref.Size {
		err = replaceFile(ctx, path, func(w io.Writer) error { return client.Fetch(ctx, ref, io.MultiWriter(w, e.headway)) })
	} else if !storage.InBucket(path) {
		err = syncFolder(path)
	}
	if err == nil {
		_, err = client.Delete(ctx, ref)
	}
	e.headway.note()
	return err
}
