package values

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/valueref"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/sys/private"
)

// A cache is a folder with a file for each value, named by its hash. Whoever holds the lock on that name's
// partial file fetches the value, and the others wait. A file is hashed at each use, so none needs to be
// synced. The Python library shares the folder, by the rules in docs/internals/protocol.md.

const (
	// FolderVariable names the cache's folder, and sizeVariable has its size.
	FolderVariable, sizeVariable = "SHARDLINE_CACHE", "SHARDLINE_CACHE_GIB"

	partialSuffix = ".part"
	lockPoll      = 20 * time.Millisecond
	// stalledFetch is how long a partial file may stay the same before a waiter takes over.
	stalledFetch = time.Minute
	// trimsPerFill is about how often the folder is listed while as much is fetched as it may hold.
	trimsPerFill = 32
)

var cachedName = regexp.MustCompile(`^[0-9a-f]{64}(\.part)?$`)

// Get copies a value to w, through the cache unless it is tiny, larger than that, or the cache's files fail.
func (c Client) Get(ctx context.Context, ref valueref.Ref, w io.Writer) error {
	if room, err := cacheBytes(); err == nil && (ref.Size <= limits.UncachedBytes || float64(ref.Size) > room) {
		return c.Fetch(ctx, ref, w)
	}
	var file *os.File
	chosen, err := cacheAt(os.Getenv(FolderVariable), c.Fetch)
	if err == nil {
		file, err = c.open(ctx, chosen, ref)
	}
	if isOfFile(err) {
		return c.Fetch(ctx, ref, w)
	} else if err != nil {
		return err
	}
	defer file.Close()
	if chosen.isShared {
		return copyIfSound(w, file, ref)
	}
	_, err = io.Copy(w, file)
	return err
}

// copyIfSound hashes the very bytes that it copies. Like Fetch, it writes the last piece only if they are right.
func copyIfSound(w io.Writer, file *os.File, ref valueref.Ref) error {
	hash, last := sha256.New(), make([]byte, min(ref.Size, limits.PieceBytes))
	source := io.TeeReader(file, hash)
	if _, err := io.Copy(w, io.LimitReader(source, int64(ref.Size)-int64(len(last)))); err != nil {
		return err
	}
	if _, err := io.ReadFull(source, last); err != nil || [sha256.Size]byte(hash.Sum(nil)) != ref.Hash {
		return errcode.New(errcode.NoValue, "the value is damaged: %s changed while it was read", file.Name())
	}
	_, err := w.Write(last)
	return err
}

// Path returns the name of the value's file in the cache. If other users can change that, it names a copy in the default folder.
func (c Client) Path(ctx context.Context, ref valueref.Ref) (string, error) {
	own, err := cacheAt(os.Getenv(FolderVariable), c.Fetch)
	if own.isShared {
		own, err = cacheAt("", c.Get)
	}
	if err != nil {
		return "", explainCache(err)
	}
	file, err := c.open(ctx, own, ref)
	if err != nil {
		return "", explainCache(err)
	}
	return file.Name(), file.Close()
}

type fetcher func(context.Context, valueref.Ref, io.Writer) error

type cache struct {
	folder string
	room   float64
	// isShared says that other users can change the folder.
	isShared bool
	fetch    fetcher
}

// open returns the value's file, whose hash is right.
func (c Client) open(ctx context.Context, in cache, ref valueref.Ref) (file *os.File, err error) {
	path := filepath.Join(in.folder, hex.EncodeToString(ref.Hash[:]))
	for err = c.Check(ctx, ref); err == nil && file == nil; {
		if file = in.openIfSound(path, ref); file == nil {
			file, err = in.fill(ctx, ref, path)
		}
	}
	return file, err
}

func isOfFile(err error) bool {
	_, isOfPath := errors.AsType[*fs.PathError](err)
	_, isOfRenaming := errors.AsType[*os.LinkError](err)
	return isOfPath || isOfRenaming
}

func explainCache(err error) error {
	if isOfFile(err) {
		return fmt.Errorf("the cache of values, which %s can put elsewhere: %w", FolderVariable, err)
	}
	return err
}

func cacheBytes() (float64, error) {
	text := os.Getenv(sizeVariable)
	if text == "" {
		return limits.CacheBytes, nil
	}
	gibibytes, err := strconv.ParseFloat(text, 64)
	if err != nil || !(gibibytes >= 0) {
		return 0, errcode.New(errcode.Invalid, "%s is a number of GiB, not %.40q", sizeVariable, text)
	}
	return gibibytes * (1 << 30), nil
}

// cacheAt makes the folder, or the user's default one if that is empty.
func cacheAt(chosen string, fetch fetcher) (cache, error) {
	room, sizeErr := cacheBytes()
	folder, err := filepath.Abs(cmp.Or(chosen, filepath.Join(os.TempDir(), fmt.Sprint("shardline-values-", os.Geteuid()))))
	mode := fs.FileMode(0o777)
	if chosen == "" {
		mode = 0o700
	}
	err = cmp.Or(sizeErr, err, os.MkdirAll(folder, mode))
	name, nameErr := os.Lstat(folder)
	info, infoErr := os.Stat(folder)
	if err := cmp.Or(err, nameErr, infoErr); err != nil {
		return cache{}, err
	}
	if chosen == "" && (!private.Owned(name) || othersCanChange(info)) {
		return cache{}, errcode.New(errcode.Forbidden,
			"%s belongs to another user, or others can change it; name another folder for values in %s", folder, FolderVariable)
	}
	return cache{folder, room, othersCanChange(info), fetch}, nil
}

// othersCanChange takes a group that has its owner's number for that user's own, as most systems make it.
func othersCanChange(info fs.FileInfo) bool {
	ids := info.Sys().(*syscall.Stat_t)
	return !private.Owned(info) || info.Mode()&0o002 != 0 || info.Mode()&0o020 != 0 && ids.Gid != ids.Uid
}

// openIfSound returns nil unless the file has the value.
func (c cache) openIfSound(path string, ref valueref.Ref) *os.File {
	touch := func() { _ = os.Chtimes(path, time.Time{}, time.Now()) } // Another user's file just ages.
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	if info, err := file.Stat(); err == nil && (c.isShared || !othersCanChange(info)) {
		touch() // A trim must spare it during the hashing too.
		hash := sha256.New()
		if _, err := io.Copy(hash, io.NewSectionReader(file, 0, int64(ref.Size)+1)); err == nil && [sha256.Size]byte(hash.Sum(nil)) == ref.Hash {
			if touch(); isAt(file, path) {
				return file
			}
		}
	}
	file.Close()
	return nil
}

// fill fetches the value into the cache. It returns nil, nil if the cache is to be looked at again.
func (c cache) fill(ctx context.Context, ref valueref.Ref, path string) (*os.File, error) {
	partial, err := os.OpenFile(path+partialSuffix, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o644)
	if errors.Is(err, fs.ErrPermission) {
		if others, readErr := os.OpenFile(path+partialSuffix, os.O_RDONLY|syscall.O_NOFOLLOW, 0); readErr == nil {
			return nil, outwait(ctx, others)
		}
	}
	if err != nil {
		return nil, err
	}
	defer partial.Close()
	if err := awaitLock(ctx, partial, syscall.LOCK_EX); err != nil || !isAt(partial, partial.Name()) {
		return nil, err
	}
	defer func() { _ = removeOwn(partial) }() // The next fetcher takes over a file that stays.
	if file := c.openIfSound(path, ref); file != nil {
		return file, nil
	}
	if rand.Float64()*c.room <= trimsPerFill*float64(ref.Size) {
		trim(c.folder, c.room-float64(ref.Size))
	}
	if err := cmp.Or(makeEmpty(partial), c.fetch(ctx, ref, partial)); err != nil || !isAt(partial, partial.Name()) {
		return nil, err
	}
	// Other machines see the bytes of a shared folder's file once any copy of its descriptor has been closed.
	if second, err := syscall.Dup(int(partial.Fd())); err == nil {
		if err := syscall.Close(second); err != nil {
			return nil, &fs.PathError{Op: "close", Path: partial.Name(), Err: err}
		}
	}
	if err := os.Rename(partial.Name(), path); err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err == nil && !isAt(partial, path) { // A waiter took over just before the renaming.
		return nil, file.Close()
	}
	return file, err
}

// makeEmpty leaves an empty file alone. Once ext4 has truncated a file, it writes all of it out at its close, which holds up the disk's syncs.
func makeEmpty(file *os.File) error {
	if info, err := file.Stat(); err != nil || info.Size() == 0 {
		return err
	}
	return file.Truncate(0)
}

// outwait waits for another user's fetch, and removes and closes the partial file that it has left.
func outwait(ctx context.Context, partial *os.File) error {
	defer partial.Close()
	if err := awaitLock(ctx, partial, syscall.LOCK_SH); err != nil {
		return err
	}
	return removeOwn(partial)
}

// awaitLock returns once it has the lock, or the file has lost its name. It removes the file of a fetcher that has stalled.
func awaitLock(ctx context.Context, partial *os.File, kind int) error {
	size, grewAt := int64(0), time.Now()
	for isAt(partial, partial.Name()) {
		switch err := syscall.Flock(int(partial.Fd()), kind|syscall.LOCK_NB); {
		case err == nil:
			return nil
		case !errors.Is(err, syscall.EWOULDBLOCK):
			return &fs.PathError{Op: "lock", Path: partial.Name(), Err: err}
		case !pace.Sleep(ctx, lockPoll):
			return session.TimedOut(ctx.Err())
		}
		if info, err := partial.Stat(); err == nil && info.Size() != size {
			size, grewAt = info.Size(), time.Now()
		} else if time.Since(grewAt) > stalledFetch {
			return removeOwn(partial)
		}
	}
	return nil
}

func isAt(file *os.File, path string) bool {
	opened, openedErr := file.Stat()
	named, namedErr := os.Lstat(path)
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

// removeOwn removes an open file, unless another has its name by now.
func removeOwn(file *os.File) error {
	if isAt(file, file.Name()) {
		if err := os.Remove(file.Name()); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// trim removes the files that were used longest ago, until the others fit in room. It spares those of the last minute, which may be about to be opened.
func trim(folder string, room float64) {
	entries, _ := os.ReadDir(folder) // The fetch reports a bad folder.
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && cachedName.MatchString(entry.Name()) {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, info := range files {
		if room -= float64(info.Size()); room >= 0 {
			continue
		}
		path := filepath.Join(folder, info.Name())
		if now, err := os.Lstat(path); err == nil && time.Since(now.ModTime()) > stalledFetch { // It may have been used since the listing.
			os.Remove(path)
		}
	}
}
