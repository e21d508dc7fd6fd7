package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/shardline/shardline/internal/sys/pace"
)

// buckets is the Store of all objects.
type buckets struct{}

// objectInfo describes an object or a folder.
type objectInfo struct {
	key, etag string
	size      int64
	modified  time.Time
	isDir     bool
}

func infoOf(found minio.ObjectInfo) objectInfo {
	return objectInfo{key: found.Key, etag: found.ETag, size: found.Size, modified: found.LastModified, isDir: strings.HasSuffix(found.Key, "/")}
}

func (i objectInfo) Name() string       { return path.Base(i.key) }
func (i objectInfo) Size() int64        { return i.size }
func (i objectInfo) ModTime() time.Time { return i.modified }
func (i objectInfo) IsDir() bool        { return i.isDir }
func (i objectInfo) Sys() any           { return nil }

func (i objectInfo) Mode() fs.FileMode {
	if i.isDir {
		return fs.ModeDir
	}
	return 0
}

// head believes an absence only if a read confirms it, since only that is refused in the store's own words.
func (o object) head(ctx context.Context) (found minio.ObjectInfo, err error) {
	err = o.try(ctx, "stat", func() error {
		found, err = o.StatObject(ctx, o.bucket, o.key, minio.StatObjectOptions{})
		if absent := err; minio.ToErrorResponse(absent).StatusCode == http.StatusNotFound {
			var body io.ReadCloser
			if body, found, _, err = o.GetObject(ctx, o.bucket, o.key, minio.GetObjectOptions{}); err != nil {
				return err
			}
			if _ = body.Close(); found.Size == 0 { // Some stores let a folder be read as an empty object.
				return absent
			}
		}
		if err == nil && found.Size < 0 {
			return errUnsized
		}
		return err
	})
	return found, err
}

var errUnsized error = refusal{"the store does not give the object's true size, as happens if it unpacks one with a Content-Encoding; " +
	"upload it again without that", errors.ErrUnsupported}

// Stat prefers a folder to an empty object of its name, which some programs write to mark it.
func (buckets) Stat(ctx context.Context, path string) (fs.FileInfo, error) {
	o, err := locate(path)
	if err != nil {
		return nil, err
	}
	var found minio.ObjectInfo
	missing := error(&fs.PathError{Op: "stat", Path: path, Err: errNoObject})
	if o.key != "" && !strings.HasSuffix(o.key, "/") {
		if found, missing = o.head(ctx); missing != nil && !errors.Is(missing, fs.ErrNotExist) {
			return nil, missing
		} else if found.Size > 0 {
			return infoOf(found), nil
		}
	}
	switch below, err := o.list(ctx, 1); {
	case err != nil && (missing != nil || !errors.Is(err, fs.ErrPermission)):
		return nil, err
	case len(below) > 0 || o.key == "":
		return objectInfo{key: o.key, isDir: true}, nil
	case missing != nil:
		return nil, missing
	}
	return infoOf(found), nil
}

func (o object) prefix() string {
	if o.key == "" {
		return ""
	}
	return strings.TrimSuffix(o.key, "/") + "/"
}

// list returns what a folder holds, or with most above 0, the start of that. After a failure it asks only for the page that it lacks.
func (o object) list(ctx context.Context, most int) (all []minio.ObjectInfo, err error) {
	for token := ""; ; {
		var page minio.ListBucketV2Result
		err := o.try(ctx, "list", func() (err error) {
			page, err = o.listPage(ctx, token, most)
			return err
		})
		if err != nil {
			return nil, err
		}
		all = append(all, page.Contents...)
		for _, folder := range page.CommonPrefixes {
			all = append(all, minio.ObjectInfo{Key: folder.Prefix})
		}
		if token = page.NextContinuationToken; !page.IsTruncated || most > 0 && len(all) >= most {
			return all, nil
		}
	}
}

// listPage gives the library's call the context that it lacks. Its iterators have one, but end as if the list were whole when that does.
func (o object) listPage(ctx context.Context, token string, most int) (minio.ListBucketV2Result, error) {
	var page minio.ListBucketV2Result
	done := make(chan error, 1)
	go func() {
		var err error
		page, err = o.ListObjectsV2(o.bucket, o.prefix(), "", token, "/", most)
		done <- err
	}()
	select {
	case err := <-done:
		return page, err
	case <-ctx.Done():
		return minio.ListBucketV2Result{}, ctx.Err()
	}
}

// ReadDir finds a folder that does not exist empty.
func (buckets) ReadDir(ctx context.Context, path string) (entries []fs.DirEntry, err error) {
	o, err := locate(path)
	if err != nil {
		return nil, err
	}
	all, err := o.list(ctx, 0)
	isListed := map[string]bool{}
	for _, found := range all {
		isListed[found.Key] = true
	}
	for _, found := range all {
		switch name := strings.TrimSuffix(strings.TrimPrefix(found.Key, o.prefix()), "/"); {
		case found.Key == o.prefix(): // It marks the folder itself.
		case name == "" || name == "." || name == "..":
			return nil, fmt.Errorf("%s holds objects whose names start with %q, which cannot be read as a path; rename them", path, found.Key)
		case isListed[found.Key+"/"] && found.Size > 0:
			return nil, fmt.Errorf("%s holds both an object and a folder named %q; rename one", path, name)
		case isListed[found.Key+"/"]: // It marks that folder.
		default:
			entries = append(entries, fs.FileInfoToDirEntry(infoOf(found)))
		}
	}
	slices.SortStableFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	return slices.CompactFunc(entries, func(a, b fs.DirEntry) bool { return a.Name() == b.Name() }), err
}

func (buckets) Remove(ctx context.Context, path string) error {
	o, err := locate(path)
	if err != nil {
		return err
	}
	return o.remove(ctx)
}

func (o object) remove(ctx context.Context) error {
	err := o.try(ctx, "remove", func() error { return o.RemoveObject(ctx, o.bucket, o.key, minio.RemoveObjectOptions{}) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// tidy removes an object that does no harm if it stays, even if ctx has ended.
func (o object) tidy(ctx context.Context) {
	last, cancel := pace.Outlive(WithPatience(ctx, tidyWait), tidyWait)
	defer cancel()
	_ = o.remove(last)
}

func (buckets) MakeDir(string) error { return nil }

func (buckets) Lock(string) (release func(), err error) { return func() {}, nil }
