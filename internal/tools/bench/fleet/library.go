//go:build !release05

package fleet

import (
	"context"

	"github.com/shardline/shardline"
)

// These are the calls that release 0.5 lacks. bench/build-fleet.sh builds library_05.go in their place.

const canSave = true

func save(ctx context.Context, state []byte) error { return shardline.ClaimOf(ctx).Save(ctx, state) }

func saveAndWait(ctx context.Context, state []byte) error {
	return shardline.ClaimOf(ctx).SaveAndWait(ctx, state)
}

func saved(ctx context.Context) ([]byte, error) { return shardline.ClaimOf(ctx).Saved(ctx) }

func noticeOf(ctx context.Context) <-chan struct{} { return shardline.Notice(ctx) }

func secondCopies() []shardline.Option { return []shardline.Option{shardline.WithSecondCopies()} }
