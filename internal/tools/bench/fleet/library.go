//go:build !release05

package fleet

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/tools/bench"
)

// These are the calls that release 0.5 lacks. bench/build-fleet.sh builds library_05.go in their place.

const canSave = true

func save(ctx context.Context, state []byte) error { return shardline.ClaimOf(ctx).Save(ctx, state) }

func saveAndWait(ctx context.Context, state []byte) error {
	return shardline.ClaimOf(ctx).SaveAndWait(ctx, state)
}

func saved(ctx context.Context) ([]byte, error) { return shardline.ClaimOf(ctx).Saved(ctx) }

func sinceRequest(ctx context.Context) time.Duration { return loop.SinceRequest(ctx) }

func isSecondCopy(ctx context.Context) bool { return loop.IsSecondCopy(ctx) }

func noticeOf(ctx context.Context) <-chan struct{} { return shardline.Notice(ctx) }

func secondCopies() []shardline.Option { return []shardline.Option{shardline.WithSecondCopies()} }

func isNotNeeded(err error) bool { return errors.Is(err, shardline.ErrNotNeeded) }

// reportedBill returns the cluster's own figures for a space, to set beside the benchmark's.
func reportedBill(ctx context.Context, client *shardline.Client, space string) (bench.Report, error) {
	spaces, err := client.Spaces(ctx)
	if err != nil {
		return nil, err
	}
	bags, err := client.Bags(ctx)
	for _, s := range spaces {
		if found, isKnown := bags.BillOf(s.ID); err == nil && isKnown && s.Name == cmp.Or(space, "default") {
			b := found.Times.Statement(found.Partial)
			return bench.Report{
				"reported_paid_s": b.PaidSeconds, "reported_in_progress_s": b.InProgressSeconds, "reported_lost_percent": b.LostPercent, "reported_lost_by_cause": b.LostByCause,
			}, nil
		}
	}
	return nil, cmp.Or(err, errors.New("its shard did not answer"))
}
