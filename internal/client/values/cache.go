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
// synced or trusted. The Python library shares the folder, by the rules in docs/internals/protocol.md.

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

// Get copies a value to w, through the cache unless it is tiny or larger than that.
func (c Client) Get(ctx context.Context, ref valueref.Ref, w io.Writer) error {
	if room, err := cacheBytes(); err == nil && (ref.Size <= limits.UncachedBytes || float64(ref.Size) > room) {
		return c.Fetch(ctx, ref, w)
	}
	file, _, err := c.open(ctx, ref)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(w, file)
	return err
}

// Path returns the name of the value's file in the cache.
func (c Client) Path(ctx context.Context, ref valueref.Ref) (string, error) {
	file, path, err := c.open(ctx, ref)
	if err != nil {
		return "", err
	}
	return path, file.Close()
}

// open returns the value's file, whose hash is right.
func (c Client) open(ctx context.Context, ref valueref.Ref) (file *os.File, path string, err error) {
	folder, folderErr := cacheFolder()
	room, sizeErr := cacheBytes()
	if err := cmp.Or(sizeErr, folderErr); err != nil {
		return nil, "", err
	}
	path = filepath.Join(folder, hex.EncodeToString(ref.Hash[:]))
	for err = c.Check(ctx, ref); err == nil && file == nil; {
		if file = openIfSound(path, ref); file == nil {
			file, err = c.fill(ctx, ref, path, room)
		}
	}
	return file, path, explainCache(err)
}

func explainCache(err error) error {
	if _, isOfFile := errors.AsType[*fs.PathError](err); isOfFile {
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

func cacheFolder() (string, error) {
	if chosen := os.Getenv(FolderVariable); chosen != "" {
		folder, err := filepath.Abs(chosen)
		return folder, explainCache(cmp.Or(err, os.MkdirAll(folder, 0o777)))
	}
	folder := filepath.Join(os.TempDir(), fmt.Sprint("shardline-values-", os.Geteuid()))
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return "", explainCache(err)
	}
	if info, err := os.Lstat(folder); err != nil || !private.Owned(info) {
		return "", errcode.New(errcode.Forbidden, "%s belongs to another user; name another folder for values in %s", folder, FolderVariable)
	}
	return folder, nil
}

// openIfSound returns nil unless the file has the value.
func openIfSound(path string, ref valueref.Ref) *os.File {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	hash := sha256.New()
	if _, err := io.Copy(hash, io.NewSectionReader(file, 0, int64(ref.Size)+1)); err != nil || [sha256.Size]byte(hash.Sum(nil)) != ref.Hash {
		file.Close()
		return nil
	}
	_ = os.Chtimes(path, time.Time{}, time.Now()) // Another user's file just ages.
	return file
}

// fill fetches the value into the cache. It returns nil, nil if the cache is to be looked at again.
func (c Client) fill(ctx context.Context, ref valueref.Ref, path string, room float64) (*os.File, error) {
	partial, err := os.OpenFile(path+partialSuffix, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o666)
	if err != nil {
		return nil, err
	}
	defer partial.Close()
	if err := awaitLock(ctx, partial); err != nil || !isAt(partial, partial.Name()) {
		return nil, err
	}
	defer removeOwn(partial)
	if file := openIfSound(path, ref); file != nil {
		return file, nil
	}
	if rand.Float64()*room <= trimsPerFill*float64(ref.Size) {
		trim(filepath.Dir(path), room-float64(ref.Size))
	}
	if err := cmp.Or(makeEmpty(partial), c.Fetch(ctx, ref, partial)); err != nil || !isAt(partial, partial.Name()) {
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

// awaitLock returns once it has the lock, or the file has lost its name. It removes the file of a fetcher that has stalled.
func awaitLock(ctx context.Context, partial *os.File) error {
	size, grewAt := int64(0), time.Now()
	for isAt(partial, partial.Name()) {
		switch err := syscall.Flock(int(partial.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); {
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
			removeOwn(partial)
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
func removeOwn(file *os.File) {
	if isAt(file, file.Name()) {
		os.Remove(file.Name())
	}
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
		if room -= float64(info.Size()); room < 0 && time.Since(info.ModTime()) > stalledFetch {
			os.Remove(filepath.Join(folder, info.Name()))
		}
	}
}
