//go:build release05

package fleet

import (
	"context"
	"errors"

	"github.com/shardline/shardline"
)

// This stands in for library.go in release 0.5, whose jobs start again from nothing, and have no second copies.

const canSave = false

func save(context.Context, []byte) error        { return errors.ErrUnsupported }
func saveAndWait(context.Context, []byte) error { return errors.ErrUnsupported }
func saved(context.Context) ([]byte, error)     { return nil, errors.ErrUnsupported }
func noticeOf(context.Context) <-chan struct{}  { return nil }
func secondCopies() []shardline.Option          { return nil }
