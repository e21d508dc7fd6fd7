package screen

import (
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
)

const retryPause = 200 * time.Millisecond

// Insist repeats a request while the cluster is overloaded or cannot decide it. That must be safe even if it has run.
func Insist(ctx context.Context, request func() error) error {
	for {
		err := request()
		willPass := errors.Is(err, shardline.ErrOverloaded) || errors.Is(err, shardline.ErrUnavailable) || errors.Is(err, shardline.ErrOutcomeUnknown)
		if !willPass || !pace.Sleep(ctx, retryPause) {
			return err
		}
	}
}
