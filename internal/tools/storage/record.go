package storage

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"

	"github.com/minio/minio-go/v7"
)

// Record is a small object of JSON that several processes may want to change. Of those that
// have seen the same version, one succeeds. That takes the place of a lock, which buckets lack.
// A record on this machine is compared just before it is replaced, so its writers must also lock its folder.
type Record struct {
	object
	// Format, unless it is 0, is written where a program that knows no records looks for it.
	Format int
	// file is the path of a record on this machine, whose whole text stands for its ETag.
	file string
	// etag is that of the version last read or written, or "" if there was none.
	etag      string
	isChecked bool
}

// envelope makes each version differ from all others, so that its ETag never comes back, and its writer can recognise it.
type envelope struct {
	Format  int             `json:"format,omitempty"`
	Version string          `json:"version"`
	Content json.RawMessage `json:"content"`
}

// ErrOvertaken means that another process has changed a record. It may have seen the failed write first.
var ErrOvertaken = errors.New("another process has changed it")

// ErrNoRecord refuses a file that does not have a record's form.
var ErrNoRecord = errors.New("is damaged, or is another program's")

// OpenRecord returns a record and its content, which is nil if it does not exist yet.
func OpenRecord(ctx context.Context, path string) (*Record, json.RawMessage, error) {
	r := &Record{file: path}
	if InBucket(path) {
		o, err := locate(path)
		if err != nil {
			return nil, nil, err
		}
		r = &Record{object: o}
	}
	content, err := r.Read(ctx)
	return r, content, err
}

// Read returns the present content, which the next write replaces.
func (r *Record) Read(ctx context.Context) (json.RawMessage, error) {
	text, etag, err := r.get(ctx)
	if r.etag = etag; err != nil || etag == "" {
		return nil, err
	}
	var found envelope
	if err := json.Unmarshal(text, &found); err != nil || found.Content == nil {
		return nil, fmt.Errorf("%s %w", r.path(), ErrNoRecord)
	}
	return found.Content, nil
}

func (r *Record) path() string {
	if r.file != "" {
		return r.file
	}
	return r.object.path()
}

func (r *Record) get(ctx context.Context) (text []byte, etag string, err error) {
	if r.file == "" {
		return r.object.get(ctx)
	}
	if text, err = os.ReadFile(r.file); errors.Is(err, fs.ErrNotExist) {
		return nil, "", nil
	}
	return text, "text:" + string(text), err
}

func (r *Record) writeFile(ctx context.Context, text []byte) error {
	if _, etag, err := r.get(ctx); err != nil {
		return err
	} else if etag != "" && etag != r.etag {
		return fmt.Errorf("%s: %w", r.file, ErrOvertaken)
	}
	err := Replace(ctx, r.file, 0o600, func(w io.Writer) error {
		_, err := w.Write(text)
		return err
	})
	if err == nil {
		r.etag = "text:" + string(text)
	}
	return err
}

// get returns no ETag for an object that does not exist.
func (o object) get(ctx context.Context) (text []byte, etag string, err error) {
	err = o.try(ctx, "read", func() error {
		body, found, _, err := o.GetObject(ctx, o.bucket, o.key, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer func() { _ = body.Close() }() // It was only read.
		etag = found.ETag
		text, err = io.ReadAll(body)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, "", nil
	}
	return text, etag, err
}

// Write replaces the version last read or written, or makes the record again if it was deleted.
// After any error, the write may have taken effect.
func (r *Record) Write(ctx context.Context, content any) error {
	if err := r.Check(ctx); err != nil {
		return err
	}
	return r.write(ctx, content)
}

// Check refuses a place that cannot hold the record. The first Write does that too.
func (r *Record) Check(ctx context.Context) error {
	if r.isChecked || r.file != "" {
		return nil
	}
	err := r.checkFolder(ctx)
	if err == nil {
		err = r.checkConditions(ctx)
	}
	r.isChecked = err == nil
	return err
}

func (r *Record) write(ctx context.Context, content any) error {
	encoded, err := json.Marshal(content)
	if err != nil {
		return err
	}
	text, _ := json.Marshal(envelope{r.Format, rand.Text(), encoded}) // It was just encoded.
	if r.file != "" {
		return r.writeFile(ctx, text)
	}
	for {
		etag, err := r.put(ctx, text, ifMatch(r.etag))
		if err == nil {
			r.etag = etag
			return nil
		} else if !isUnmet(err) {
			return err
		}
		switch found, etag, err := r.get(ctx); {
		case err != nil:
			return err
		case bytes.Equal(found, text): // The answer to an earlier try was lost.
			r.etag = etag
			return nil
		case etag != "" || r.etag == "":
			return fmt.Errorf("%s: %w", r.path(), ErrOvertaken)
		}
		r.etag = ""
	}
}

func ifMatch(etag string) (o minio.PutObjectOptions) {
	if etag == "" {
		o.SetMatchETagExcept("*")
	} else {
		o.SetMatchETag(etag)
	}
	return o
}

// isUnmet reports whether a write was refused for its condition.
func isUnmet(err error) bool { return errors.Is(err, ErrChanged) || errors.Is(err, fs.ErrNotExist) }

// checkFolder refuses a record whose folder has the name of an object, since one of the two would hide the other.
// Keys that are good only for the folder may not look.
func (r *Record) checkFolder(ctx context.Context) error {
	folder := r.object
	if folder.key = path.Dir(r.key); folder.key == "." {
		return nil
	}
	switch found, err := folder.head(ctx); {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission):
		return nil
	case err == nil && found.Size > 0:
		return fmt.Errorf("%s is an object; name a folder", folder.path())
	default:
		return err
	}
}

// checkConditions tries both conditions on an object of its own, since some stores accept them and write regardless.
func (r *Record) checkConditions(ctx context.Context) error {
	probe := &Record{object: r.object}
	probe.key += "-probe-" + rand.Text()
	unfit := func(what string) error {
		probe.tidy(ctx)
		return fmt.Errorf("the store of %s %s, so two writers could spoil each other's work; write to a local folder, and upload that", Dir(r.path()), what)
	}
	var stale string
	for range 2 {
		stale = probe.etag
		if err := probe.write(ctx, true); errors.Is(err, ErrOvertaken) || codeOf(err) == minio.NotImplemented {
			return unfit("lacks conditional writes")
		} else if err != nil {
			probe.tidy(ctx)
			return err
		}
	}
	for _, etag := range []string{"", stale} {
		if _, err := probe.put(ctx, []byte("overwritten"), ifMatch(etag)); err == nil {
			return unfit("ignores the conditions of writes")
		} else if !isUnmet(err) {
			probe.tidy(ctx)
			return err
		}
	}
	return probe.remove(ctx)
}
