//go:build linux

package scenarios

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck"
	"github.com/shardline/shardline/internal/verify/faultcheck/disk"
	"github.com/shardline/shardline/internal/verify/faultcheck/rig"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

func TestFullSpaceDrains(t *testing.T) {
	c := start(t, 3)
	c.out("job", 0)
	c.out("job", 1)
	for _, n := range c.Members {
		n.Set(rig.Conditions{Disk: disk.Condition{NearlyFull: true}})
	}
	accepted := 0
	require.Eventually(t, func() bool {
		err := c.client.Out(c.inTime(), shardline.Tuple{"filler"})
		if err == nil {
			accepted++
		}
		return errors.Is(err, shardline.ErrDiskFull)
	}, 2*verdict.Bound, 50*time.Millisecond)
	require.EqualValues(t, accepted, c.count("filler").Waiting)
	c.served(c.take(c.client, anyJob))

	// With no room at all nodes may stop. Freeing some and starting them is enough.
	for _, n := range c.Members {
		n.FillDisk()
	}
	_ = c.client.Out(c.within(time.Second), shardline.Tuple{"maybe"})
	for _, n := range c.Members {
		n.Kill()
	}
	c.Mend()
	require.EqualValues(t, 1, c.count(anyJob...).Waiting)
	c.out("job", 2)
}

func folderBytes(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // files come and go
			total += info.Size()
		}
		return nil
	})
	return total
}

var anyChurn = shardline.Pattern{"churn", shardline.Int, shardline.Bytes}

const (
	churnTuples = 10_000
	churnBytes  = 100
)

// churn writes a batch of incompressible tuples and takes them again.
func (c *cluster) churn(ctx context.Context) error {
	tuples, random := make([]shardline.Tuple, churnTuples), make([]byte, churnTuples*churnBytes)
	_, _ = rand.Read(random) // never fails
	for i := range tuples {
		tuples[i] = shardline.Tuple{"churn", i, random[i*churnBytes:][:churnBytes]}
	}
	err := c.client.OutMany(ctx, tuples)
	for left := churnTuples; left > 0 && err == nil; left -= len(tuples) {
		tuples, err = c.client.InMany(ctx, anyChurn, left)
	}
	return err
}

func TestDiskFollowsLiveDataAndAFarBehindReplicaCatchesUp(t *testing.T) {
	c := start(t, 3, faultcheck.SmallNode...)
	const pairs, boundedBytes = 3_000_000, 150 << 20 // of more than 300 MB written
	behind := c.Members[0]
	behind.Kill()
	c.out("written meanwhile")
	for range pairs / churnTuples {
		require.NoError(t, c.churn(c.within(time.Minute)))
	}
	require.Less(t, folderBytes(c.Members[1].DataDir()), int64(boundedBytes))

	writing, stop := context.WithCancel(t.Context())
	writes := make(chan error)
	go func() {
		var err error
		for err == nil && writing.Err() == nil {
			err = c.churn(t.Context())
		}
		writes <- err
	}()
	c.Mend()
	for _, n := range c.Members {
		require.Less(t, peakKiB(t, n.PID())<<10, 2*boundedBytes, "memory of %v", n)
	}
	c.Members[1].Kill() // so that nothing commits without the replica that was behind
	c.out("written meanwhile")
	stop()
	require.NoError(t, <-writes)
	require.EqualValues(t, 2, c.count("written meanwhile").Waiting)
	require.Zero(t, c.count(anyChurn...))
}

func TestExtremeValuesSurviveAPowerCut(t *testing.T) {
	c := start(t, 3)
	everyByte := make([]byte, 256)
	for i := range everyByte {
		everyByte[i] = byte(i)
	}
	values := []any{
		int64(math.MaxInt64), int64(math.MinInt64), int64(1<<53 + 1), int64(1), 1.0, "1", true, []byte("1"),
		math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1), math.SmallestNonzeroFloat64, "", "\x00é\U0001F9EA", everyByte,
	}
	for _, value := range values {
		c.out(value, value)
	}
	c.CutPower(c.Members...)
	c.Mend()
	for _, value := range values {
		got := c.served(c.take(c.client, shardline.Pattern{value, value}))[1]
		if number, ok := value.(float64); ok {
			require.Equal(t, math.Float64bits(number), math.Float64bits(got.(float64)))
		} else {
			require.Equal(t, value, got)
		}
	}
	require.Zero(t, c.count(shardline.Any, shardline.Any))
}
