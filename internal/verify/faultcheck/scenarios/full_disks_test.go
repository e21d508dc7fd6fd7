//go:build linux

package scenarios

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/disk"
	"github.com/shardline/shardline/internal/verify/faultcheck/rig"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// The fault filling-disks does this at random moments, but owes no answer meanwhile.
func TestDelaysUpdatesAndFailsGoOnWhileEveryDiskIsNearlyFull(t *testing.T) {
	const failed, released, moved = 0, 1, 2
	c := start(t, 3)
	_, err := c.client.CreateSpace(c.inTime(), "other", nil)
	require.NoError(t, err)
	for number := range 3 {
		c.out("job", number)
	}
	c.out("total", 0)
	for _, n := range c.Members {
		n.Set(rig.Conditions{Disk: disk.Condition{NearlyFull: true}})
	}
	require.Eventually(t, func() bool {
		status, err := c.client.Status(c.inTime())
		full := 0
		for _, n := range status.Nodes {
			if n.DiskFull {
				full++
			}
		}
		return err == nil && full == len(c.Members)
	}, 2*verdict.Bound, 20*time.Millisecond)

	for _, to := range []shardline.Option{shardline.WithPriority(5), shardline.ToSpace("other")} {
		_, err := c.client.Move(c.inTime(), shardline.Pattern{"job", moved}, to)
		require.ErrorIs(t, err, shardline.ErrDiskFull, "a move has used a full disk")
	}
	total := shardline.Pattern{"total", shardline.Int}
	add := shardline.Add(total, 1, 1)
	_, _, err = c.client.Update(c.inTime(), add)
	require.NoError(t, err, "a full disk has stopped an update that needs no room")
	_, err = c.hold(shardline.Pattern{"job", failed}).Fail(c.inTime(), "broken", shardline.WithDelay(50*time.Millisecond))
	require.NoError(t, err)
	require.NoError(t, c.hold(shardline.Pattern{"job", released}).Release(c.inTime(), shardline.WithDelay(50*time.Millisecond)))
	for _, number := range []int{failed, released} {
		_, err := c.client.Rd(c.inTime(), shardline.Pattern{"job", number})
		require.NoError(t, err, "a full disk has stopped a delay")
	}

	// With no room at all, each of these may fail or take effect, but nothing is lost or doubled.
	held := c.hold(shardline.Pattern{"job", failed})
	for _, n := range c.Members {
		n.FillDisk()
	}
	_, failErr := held.Fail(c.within(unanswered/8), "broken", shardline.WithDelay(time.Millisecond))
	named := shardline.WithID("add")
	_, _, _ = c.client.Update(c.within(unanswered/8), add, named)
	for _, n := range c.Members {
		n.Kill()
	}
	c.Mend()
	if failErr != nil {
		_, err = held.Fail(c.inTime(), "broken")
		require.True(t, err == nil || errors.Is(err, shardline.ErrClaimLost), err)
	}
	c.whenThereIsRoom(func(ctx context.Context) error {
		_, _, err := c.client.Update(ctx, add, named)
		return err
	})
	require.EqualValues(t, 2, c.read(total)[1])
	for number, failures := range []int{failed: 2, released: 0, moved: 0} {
		claim := c.hold(shardline.Pattern{"job", number})
		require.Equal(t, []int{failures, 0}, []int{claim.Failures, claim.Priority})
	}
	require.Equal(t, shardline.Counts{Claimed: 3}, c.count(anyJob...))
}

// whenThereIsRoom repeats a request until the nodes have noticed that their disks have room again.
func (c *cluster) whenThereIsRoom(request func(context.Context) error) {
	for ctx := c.inTime(); ; time.Sleep(20 * time.Millisecond) {
		if err := request(ctx); !errors.Is(err, shardline.ErrDiskFull) {
			require.NoError(c.t, err)
			return
		}
	}
}

// This is bug 1830. The disk stays full to the end.
func TestWorkersFinishTheirCampaignBesideAFullServer(t *testing.T) {
	const jobs, workers = 2000, 4
	c := start(t, 5)
	_, err := c.client.SetBag(c.inTime(), anyJob, shardline.BagSettings{Width: shardline.Wide})
	require.NoError(t, err)
	var tuples []shardline.Tuple
	for number := range jobs {
		tuples = append(tuples, shardline.Tuple{"job", number})
	}
	require.NoError(t, c.client.OutMany(c.inTime(), tuples))
	full := c.At(c.status().Shards[c.shardOf("result", 0)].Leader)

	var started atomic.Int64
	var running errgroup.Group
	ctx := c.within(12 * verdict.Bound)
	for range workers {
		client := c.connect()
		running.Go(func() error {
			return client.Work(ctx, anyJob, func(_ context.Context, job shardline.Tuple) (shardline.Effects, error) {
				if started.Add(1) == jobs/10 {
					full.Set(rig.Conditions{Disk: disk.Condition{NearlyFull: true}})
				}
				time.Sleep(4 * time.Millisecond)
				return shardline.Effects{Outs: []shardline.Tuple{{"result", job[1]}}}, nil
			}, shardline.UntilDone())
		})
	}
	require.NoError(t, running.Wait(), "a full server holds up a campaign")
	require.Equal(t, shardline.Counts{Waiting: jobs}, c.count("result", shardline.Int))
	require.Zero(t, c.count(anyJob...))
}
