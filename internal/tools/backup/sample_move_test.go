package backup_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// cutMove names a space whose tuples were moving to another when a backup or a kill
// met them, so that some shipments were announced and had not ended.
type cutMove string

// Each of the movers ships the tuples of a bag of its own, one at a time.
const movers, cutMoved = 4, 300

func cargo(mover int) string { return fmt.Sprint("cargo", mover) }

func (c cutMove) target() string { return string(c) + "-target" }

// run calls cut while the movers are at work, and then stops them.
func (c cutMove) run(t *testing.T, client *shardline.Client, cut func()) {
	ctx, stop := context.WithCancel(bounded(t))
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	_, err := client.CreateSpace(ctx, string(c), nil)
	require.NoError(t, err)
	target, err := client.CreateSpace(ctx, c.target(), map[string]int{cargo(0): 1, cargo(1): 1})
	require.NoError(t, err)
	source := rawSpace(t, client, string(c))
	for mover := range movers {
		outJobs(t, client.Space(string(c)), cargo(mover), cutMoved)
		move := wire.Request{Op: wire.OpMove, Pattern: encode(t, cargo(mover), shardline.Int), ToSpace: target.ID}
		running.Go(func() {
			// An error is the cut, or the stop after it.
			for moved := true; moved; {
				reply, _ := source.Call(ctx, move)
				moved = reply.Count > 0
			}
		})
	}
	_, err = client.Space(c.target()).Rd(ctx, shardline.Pattern{cargo(0), 1})
	require.NoError(t, err)
	cut()
}

// check moves the rest, and requires each tuple once. A shipment that never ends would hold up its probes.
func (c cutMove) check(t *testing.T, client *shardline.Client) {
	for mover := range movers {
		bag, target := shardline.Pattern{cargo(mover), shardline.Int}, client.Space(c.target())
		_, err := client.Space(string(c)).Move(bounded(t), bag, shardline.ToSpace(c.target()))
		require.NoError(t, err)
		var want []shardline.Tuple
		for n := range int64(cutMoved) {
			want = append(want, shardline.Tuple{cargo(mover), n})
		}
		require.ElementsMatch(t, want, scan(t, target, bag...))
		removed, err := target.Cancel(bounded(t), bag)
		require.NoError(t, err)
		require.Equal(t, cutMoved, removed)
	}
}
