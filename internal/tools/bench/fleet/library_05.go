//go:build release05

package fleet

import (
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/bench"
)

// This stands in for library.go in release 0.5, whose jobs start again from nothing, and have no second copies.

const canSave = false

func save(context.Context, []byte) error         { return errors.ErrUnsupported }
func saveAndWait(context.Context, []byte) error  { return errors.ErrUnsupported }
func saved(context.Context) ([]byte, error)      { return nil, errors.ErrUnsupported }
func sinceRequest(context.Context) time.Duration { return 0 }
func isSecondCopy(context.Context) bool          { return false }
func noticeOf(context.Context) <-chan struct{}   { return nil }
func secondCopies() []shardline.Option           { return nil }

func reportedBill(context.Context, *shardline.Client, string) (bench.Report, error) { return nil, nil }

func isNotNeeded(error) bool { return false }
