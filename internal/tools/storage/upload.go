package storage

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io/fs"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

const (
	// Parts start at the size that AWS's own tools use. An upload has at most 10,000, so their size doubles after each partsOfOneSize.
	firstPartBytes, partsOfOneSize = 8 << 20, 1000
	partsInFlight                  = 4
	// draftHeader holds a random name, by which an upload recognises its object after a lost answer.
	draftHeader = "X-Amz-Meta-Shardline-Draft"
)

// upload is a Draft of an object. Each request carries the MD5 of its bytes, which the store checks.
// The library's own upload of a stream would need half a GiB for each part, and give up at the first failure.
type upload struct {
	object
	ctx     context.Context
	name    string
	filling []byte
	size    int64
	// id is set once the object has outgrown one request, and until it is whole.
	id      string
	parts   []*minio.CompletePart
	senders *errgroup.Group
	sending context.Context
	stop    context.CancelFunc
}

var spareParts = sync.Pool{New: func() any { return new([]byte) }}

func (buckets) Create(ctx context.Context, path string, _ fs.FileMode) (Draft, error) {
	o, err := locate(path)
	if err != nil {
		return nil, err
	}
	if o.key == "" || strings.HasSuffix(o.key, "/") {
		return nil, fmt.Errorf("%s is a folder; name an object", path)
	}
	u := &upload{object: o, name: rand.Text()}
	u.ctx, u.stop = context.WithCancel(ctx)
	u.senders, u.sending = errgroup.WithContext(u.ctx)
	u.senders.SetLimit(partsInFlight)
	return u, nil
}

func (u *upload) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		full := firstPartBytes << (len(u.parts) / partsOfOneSize)
		if len(u.filling) == full {
			if err := u.sendPart(); err != nil {
				return len(p) - len(rest), err
			}
			continue
		}
		if u.filling == nil {
			if u.filling = (*spareParts.Get().(*[]byte))[:0]; cap(u.filling) < full {
				u.filling = make([]byte, 0, full)
			}
		}
		n := min(len(rest), full-len(u.filling))
		u.filling, u.size, rest = append(u.filling, rest[:n]...), u.size+int64(n), rest[n:]
	}
	return len(p), nil
}

func checksum(content []byte) string {
	sum := md5.Sum(content)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// put writes a whole object in one request.
func (o object) put(ctx context.Context, content []byte, options minio.PutObjectOptions) (etag string, err error) {
	sum := checksum(content)
	options.DisableContentSha256 = true // The MD5 is signed, and covers the content.
	err = o.try(ctx, "write", func() error {
		stored, err := o.PutObject(ctx, o.bucket, o.key, bytes.NewReader(content), int64(len(content)), sum, "", options)
		etag = stored.ETag
		return err
	})
	return etag, err
}

func (u *upload) sendPart() error {
	if u.id == "" {
		err := u.try(u.ctx, "write", func() (err error) {
			u.id, err = u.NewMultipartUpload(u.ctx, u.bucket, u.key, minio.PutObjectOptions{UserMetadata: map[string]string{draftHeader: u.name}})
			return err
		})
		if err != nil {
			return err
		}
	}
	content, part := u.filling, &minio.CompletePart{PartNumber: len(u.parts) + 1}
	u.filling, u.parts = nil, append(u.parts, part)
	u.senders.Go(func() error {
		options, tries := minio.PutObjectPartOptions{Md5Base64: checksum(content), DisableContentSha256: true}, 0
		err := u.try(u.sending, "write", func() error {
			stored, err := u.PutObjectPart(u.sending, u.bucket, u.key, u.id, part.PartNumber, bytes.NewReader(content), int64(len(content)), options)
			part.ETag, tries = stored.ETag, tries+1
			return err
		})
		if err == nil && tries == 1 { // A failed request may still be reading the bytes.
			spareParts.Put(&content)
		}
		return err
	})
	return context.Cause(u.sending)
}

func (u *upload) Commit() error {
	if len(u.parts) == 0 {
		_, err := u.put(u.ctx, u.filling, minio.PutObjectOptions{})
		if err == nil {
			spareParts.Put(new(u.filling))
		}
		u.filling = nil
		return err
	}
	if err := cmp.Or(u.sendPart(), u.senders.Wait()); err != nil {
		return err
	}
	var parts []minio.CompletePart
	for _, part := range u.parts {
		parts = append(parts, *part)
	}
	refused := u.try(u.ctx, "write", func() error {
		_, err := u.CompleteMultipartUpload(u.ctx, u.bucket, u.key, u.id, parts, minio.PutObjectOptions{})
		return err
	})
	// A repeat is refused if the first try has succeeded, so the object itself decides.
	switch stored, err := u.head(u.ctx); {
	case err != nil:
		return cmp.Or(refused, err)
	case stored.Metadata.Get(draftHeader) != u.name:
		return cmp.Or(refused, fmt.Errorf("another program has replaced %s", u.path()))
	case stored.Size != u.size:
		u.tidy(u.ctx)
		return fmt.Errorf("the store kept %d of the %d bytes of %s", stored.Size, u.size, u.path())
	}
	u.id = ""
	return nil
}

func (u *upload) Discard() {
	u.stop()
	if _ = u.senders.Wait(); u.id != "" { // Their errors no longer matter.
		u.abort(u.ctx, u.id)
		u.id = ""
	}
}
