package storage

// A reader may take an object away as soon as it has its new name. A plain copy whose answer is lost would then look
// like one that never arrived, and its repeat would bring the object back. So the copy goes into an upload, which
// can be completed only once.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/shardline/shardline/internal/sys/pace"
)

// uploadLife is well below the one day after which a bucket's rule can first abort an upload.
const uploadLife = time.Hour

// ErrMoveUnseen means that the answer to a move was lost, and that the object has had its new name and been taken away
// since, unless someone aborted its upload just then. It still has its old name.
var ErrMoveUnseen = errors.New("the object was gone before its move was confirmed")

var errUploadAborted = errors.New("its upload was aborted")

// Move gives an object of up to 5 GiB another name in its bucket, which no other content may ever get. It has both names for a while.
// The same call completes a move that was interrupted, and does nothing if the store says that the object has lost its old name.
func Move(ctx context.Context, from, to string) error {
	source, err := locate(from)
	if err != nil {
		return err
	}
	target, err := locate(to)
	if err != nil {
		return err
	}
	for err = errUploadAborted; errors.Is(err, errUploadAborted); {
		err = target.copyOnce(ctx, source)
	}
	if err == nil {
		err = target.matchSize(ctx, source)
	}
	if err == nil {
		return source.remove(ctx)
	}
	// Stores differ in how they refuse a copy of nothing.
	if !errors.Is(err, ErrUnavailable) {
		if _, gone := source.head(ctx); errors.Is(gone, fs.ErrNotExist) {
			return nil
		}
	}
	return err
}

// matchSize checks a copy, unless a reader has taken it away already.
func (o object) matchSize(ctx context.Context, source object) error {
	copied, err := o.head(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	original, err := source.head(ctx)
	if err == nil && copied.Size != original.Size {
		return fmt.Errorf("the store has %d of the %d bytes of %s", copied.Size, original.Size, o.key)
	}
	return err
}

func (o object) copyOnce(ctx context.Context, source object) error {
	began := time.Now().Round(0) // The monotonic clock stands while a machine sleeps.
	var id string
	err := o.try(ctx, "copy to", func() (err error) {
		id, err = o.NewMultipartUpload(ctx, o.bucket, o.key, minio.PutObjectOptions{})
		return err
	})
	if err != nil {
		return err
	}
	var part minio.CompletePart
	err = o.try(ctx, "copy to", func() (err error) {
		part, err = o.CopyObjectPart(ctx, source.bucket, source.key, o.bucket, o.key, id, 1, 0, -1, nil)
		return err
	})
	if err != nil {
		o.abort(ctx, id)
		return err
	}
	tries := 0
	err = o.try(ctx, "copy to", func() error {
		tries++
		_, err := o.CompleteMultipartUpload(ctx, o.bucket, o.key, id, []minio.CompletePart{part}, minio.PutObjectOptions{})
		return err
	})
	if codeOf(err) != minio.NoSuchUpload || tries == 1 {
		return err
	}
	switch _, err := o.head(ctx); {
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case time.Since(began) > uploadLife:
		return errUploadAborted
	}
	return ErrMoveUnseen
}

// abort gives up an upload, even if ctx has ended. No reader sees the parts of one that stays.
func (o object) abort(ctx context.Context, id string) {
	last, cancel := pace.Outlive(ctx, tidyWait)
	defer cancel()
	_ = o.try(last, "abort", func() error { return o.AbortMultipartUpload(last, o.bucket, o.key, id) })
}
