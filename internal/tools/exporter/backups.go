package exporter

// A restore brings back the tuples that were taken after its instant, and runs later jobs again. Rows that a drain
// had saved by then would so come twice. While the cluster's backups are continuous, a drain therefore saves a take
// only once a backup that began after it is stored. The latest backup then has every saved take, and the drain goes on
// from it as it does after a kill. models/backup_history.pml checks this.

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// longerRounds keeps up the rate of a drain that can save only once for each backup.
	longerRounds = 8
	askEvery     = 250 * time.Millisecond
	// lateBackups is after how many intervals a drain says what it is waiting for.
	lateBackups = 2
)

func (d *drain) askBackups(ctx context.Context) (backups admin.Backups, err error) {
	if d.Space.Session.ClusterVersion() < wire.Version6 {
		return backups, nil
	}
	for {
		reply, err := d.Space.Call(ctx, wire.Request{Op: wire.OpAdmin, Name: admin.GetBackups})
		if err == nil {
			err = json.Unmarshal(reply.Body, &backups)
			d.state.Waits = backups.IsContinuous()
			return backups, err
		}
		// A catalog without a leader takes no backup, which is one more reason to wait.
		if !errors.Is(err, &errcode.Error{Code: errcode.Unavailable}) || errors.Is(err, context.DeadlineExceeded) || !pace.Sleep(ctx, askEvery) {
			return backups, err
		}
	}
}

// awaitBackup returns once a backup has all that the drain has done so far, or if backups are not continuous.
func (d *drain) awaitBackup(ctx context.Context) error {
	backups, err := d.askBackups(ctx)
	begun, since, isNoted := backups.Begun, time.Now(), false
	for err == nil && backups.IsContinuous() && backups.Stored <= begun {
		if !isNoted && time.Since(since) > lateBackups*backups.Every {
			d.Note("the drain waits for the cluster's next backup, which is late; run `shardline backup --every` again, or end the backups with `shardline backup --stop`")
			isNoted = true
		}
		if !pace.Sleep(ctx, askEvery) {
			return ctx.Err()
		}
		backups, err = d.askBackups(ctx)
	}
	return err
}

// continuesInRestored reports whether another cluster is a restored one that has every saved take of the drain.
func (d *drain) continuesInRestored(ctx context.Context) (bool, error) {
	if d.state.Salvaged {
		return false, nil
	}
	if d.state.Take == 0 && d.state.Waits { // The latest backup may be from before its first take.
		if backups, err := d.askBackups(ctx); err != nil || slices.Contains(backups.Origins, d.state.Cluster) {
			return err == nil, err
		}
	}
	known, err := d.knowsSavedTakes(ctx)
	if known {
		d.acknowledgeAgain(ctx)
	}
	return known, err
}

// acknowledgeAgain frees the tuples of the last saved takes, whose backup came before their acknowledgement.
// One that fails only takes room until the space is emptied.
func (d *drain) acknowledgeAgain(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(parallelAcknowledgements)
	for _, bag := range [][]byte{d.state.Bag, d.state.EarlierBag} {
		for take := d.state.Take - min(d.state.Take, longerRounds*partTakes); take < d.state.Take && bag != nil; take++ {
			request := d.request(wire.OpAcknowledge, take)
			request.Pattern = bag
			group.Go(func() error {
				_, _ = d.Space.Call(ctx, request)
				return nil
			})
		}
	}
	_ = group.Wait() // None fails.
}
