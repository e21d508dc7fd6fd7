package worker

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/protocol/limits"
)

func TestAProgramsLastRetryAfterCounts(t *testing.T) {
	for output, want := range map[string]time.Duration{
		"":                                    loop.DefaultLater,
		"retry-after 30":                      30 * time.Second,
		"retry-after 1\nRetry-After: 0.5\r\n": 500 * time.Millisecond,
		"no retry-after 30\n":                 loop.DefaultLater,
		"retry-after NaN\n":                   loop.DefaultLater,
		"retry-after -4\n":                    loop.DefaultLater,
		"retry-after 1e300\n":                 limits.Delay,
	} {
		var finder retryAfterFinder
		for part := range slices.Chunk([]byte(output), 7) {
			_, _ = finder.Write(part)
		}
		if got, _ := errors.AsType[loop.Later](finder.later()); time.Duration(got) != want {
			t.Errorf("%q gives %v, want %v", output, time.Duration(got), want)
		}
	}
}
