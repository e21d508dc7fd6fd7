package upgrade

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// The last release makes the settings. Clients then press on each of them, beside a campaign, while the nodes are replaced.
func TestPausesCapsAndQuotasStayInForceDuringAnUpgrade(t *testing.T) {
	source := release05.source(t)
	released, present := build(t, source, "./cmd/shardline"), clustertest.Binary(t)
	f := startFleet(t, released)
	for _, command := range [][]string{
		{"pause", `("held", ?int)`},
		{"out", `("held", 1)`},
		{"bag", "set", `("best", ?int)`, "--keep", "1", "--field", "1"},
		{"space", "create", "small"},
		{"bag", "set", `("row", ?int, ?bytes)`, "--wide", "--space", "small"},
		{"space", "set", "small", "--max-bytes", fmt.Sprint(smallQuota)},
	} {
		f.mustRun(released, command...)
	}
	c := f.startCampaign(f.Addrs(), 0, map[string]string{"released": source})

	var pressing sync.WaitGroup
	var isOver atomic.Bool
	presses := []func(context.Context, *shardline.Client) error{pressPause, pressCap, pressQuota}
	rounds := make([]atomic.Int64, len(presses))
	for i, press := range presses {
		client := connect(t, f.Addrs())
		pressing.Go(func() {
			for ; !isOver.Load(); rounds[i].Add(1) {
				if err := press(t.Context(), client); !assert.NoError(t, err) {
					isOver.Store(true)
				}
			}
		})
	}
	stop := func() {
		isOver.Store(true)
		pressing.Wait()
	}
	defer stop()
	awaitRounds := func(stage string) {
		c.awaitProgress(stage)
		for i := range rounds {
			before := rounds[i].Load()
			require.Eventually(t, func() bool { return rounds[i].Load() >= before+2 || isOver.Load() }, maxWait, poll, "press %d, %s", i, stage)
		}
	}
	for node := range f.Addrs() {
		awaitRounds(fmt.Sprint("with ", node, " nodes upgraded"))
		require.NoError(t, f.replace(node, present))
	}
	f.awaitLatestVersion(present)
	awaitRounds("at the latest version")
	require.NoError(t, f.replace(0, present)) // Its shards' new leaders begin with the policies in their logs.
	awaitRounds("after a restart")
	stop()
	c.finish()
}

func pressPause(ctx context.Context, c *shardline.Client) error {
	ctx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	if _, err := c.Claim(ctx, shardline.Pattern{"held", shardline.Int}); err == nil {
		return errors.New("a paused job was claimed")
	}
	return nil
}

func pressCap(ctx context.Context, c *shardline.Client) error {
	if err := c.OutMany(ctx, []shardline.Tuple{{"best", 1}, {"best", time.Now().UnixNano()}}); err != nil {
		return err
	}
	counts, err := c.Count(ctx, shardline.Pattern{"best", shardline.Int})
	if err == nil && counts.Waiting != 1 {
		return fmt.Errorf("a bag that keeps one tuple has %d", counts.Waiting)
	}
	return err
}

const smallQuota, rowBytes = 4000, 200

// pressQuota fills a wide bag in three ways at once, until each is refused, and empties it again.
func pressQuota(ctx context.Context, c *shardline.Client) error {
	c = c.Space("small")
	const small, most = 20, (smallQuota + smallQuota/limits.QuotaWriteMargin) / rowBytes
	row := func(key int64, bytes int) shardline.Tuple { return shardline.Tuple{"row", key, make([]byte, bytes)} }
	set := func(key int64) error {
		_, _, err := c.Update(ctx, shardline.Set(shardline.Pattern{"row", key, shardline.Bytes}, row(key, rowBytes)))
		return err
	}
	for key := range int64(small) {
		if err := c.Out(ctx, row(key, 0)); err != nil {
			return fmt.Errorf("an out into a space that was drained: %w", err)
		}
	}
	var writers errgroup.Group
	var stored atomic.Int64
	for first, store := range map[int64]func(int64) error{0: set, 100: set, 200: func(key int64) error { return c.Out(ctx, row(key, rowBytes)) }} {
		writers.Go(func() error {
			for key := first; stored.Load() <= most; key++ {
				if err := store(key); errors.Is(err, shardline.ErrDiskFull) {
					return nil
				} else if err != nil {
					return err
				}
				stored.Add(1)
			}
			return nil
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	// Each of the other two writers may have had a row's room granted while one was refused.
	if n := stored.Load(); n > most || n < smallQuota/rowBytes-4 {
		return fmt.Errorf("a space with room for about %d rows took %d", smallQuota/rowBytes, n)
	}
	_, err := c.Cancel(ctx, shardline.Pattern{"row", shardline.Int, shardline.Bytes})
	return err
}
