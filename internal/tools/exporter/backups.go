package exporter

// A restore brings back the tuples that were taken after its instant, and runs later jobs again. Rows that a drain
// had saved by then would so come twice. While the cluster's backups are continuous, a drain therefore saves a take
// only once a backup that began after it is stored. The latest backup then has every saved take, and the drain goes on
// from it as it does after a kill. models/backup_history.pml checks this.
//
// Meanwhile the drain goes on taking. It is then "held": it saves only the plan of its rounds (rounds.go), from which
// a later run can repeat them all.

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
	askEvery = 250 * time.Millisecond
	// lateBackups is after how many intervals a drain says what it is waiting for.
	lateBackups = 2
)

// ask repeats a question for as long as the space's MaxWait, while the cluster cannot answer it.
func (e Export) ask(ctx context.Context, command string, question, answer any) error {
	body, _ := json.Marshal(question) // It is plain data.
	for began := time.Now(); ; {
		reply, err := e.Space.Call(ctx, wire.Request{Op: wire.OpAdmin, Name: command, Body: body})
		if err == nil {
			return json.Unmarshal(reply.Body, answer)
		}
		if !errcode.IsTrouble(err) && !errcode.Is(err, errcode.Timeout) || time.Since(began) >= e.Space.MaxWait || !pace.Sleep(ctx, askEvery) {
			return err
		}
		e.Space.Session.Leave() // It may be only this node that is cut off.
	}
}

// Cluster returns the name that tells the space's cluster from others.
func (e Export) Cluster(ctx context.Context) (string, error) {
	var status admin.Status
	err := e.ask(ctx, admin.GetStatus, struct{}{}, &status)
	return status.Cluster, err
}

var errNewBranch = errors.New("the cluster has been copied, moved or recovered during the drain")

// acrossBranches starts a drain again that has met a new branch, so that it is checked as any later run is.
func acrossBranches(drain func() (uint64, error)) (total uint64, err error) {
	for {
		rows, err := drain()
		if _, isFlawed := errors.AsType[Flawed](err); isFlawed || !errors.Is(err, errNewBranch) {
			return total + rows, err
		}
		total += rows
	}
}

// askCluster renews d.backups, and leaves the state alone.
func (d *drain) askCluster(ctx context.Context) error {
	if d.Space.Session.ClusterVersion() < wire.Version6 {
		return nil
	}
	var backups admin.Backups
	if err := d.ask(ctx, admin.GetBackups, admin.BackupsQuestion{Fresh: true}, &backups); err != nil {
		return err
	}
	if d.backups.Branch != "" && backups.MayDifferFrom(d.backups.Branch) {
		return errNewBranch
	}
	d.backups = backups
	return nil
}

func (d *drain) askBackups(ctx context.Context) error {
	err := d.askCluster(ctx)
	if err == nil {
		d.state.Waits = d.backups.IsContinuous()
	}
	return err
}

// isWhereSaved reports whether this is the cluster in which a state was saved, and the same branch of it.
func (d *drain) isWhereSaved(ctx context.Context, cluster string, state *drainState) (bool, error) {
	if state.Cluster != cluster {
		return false, nil
	}
	err := d.askCluster(ctx)
	return err == nil && !d.backups.MayDifferFrom(state.Branch), err
}

// hold is a drain's wait for a backup.
type hold struct {
	// after is the number of the last backup that may lack some of its takes.
	after   uint64
	since   time.Time
	isNoted bool
}

// holdIfContinuous holds the drain until a backup has all that it has done so far.
func (d *drain) holdIfContinuous(ctx context.Context) error {
	err := d.askBackups(ctx)
	if d.hold = nil; err == nil && d.backups.IsContinuous() {
		d.hold = &hold{after: d.backups.Begun, since: time.Now()}
	}
	return err
}

// isCovered reports whether the drain need not wait for a backup.
func (d *drain) isCovered(ctx context.Context) (bool, error) {
	if d.hold == nil {
		return true, nil
	}
	if err := d.askBackups(ctx); err != nil {
		return false, err
	}
	d.hold.after = min(d.hold.after, d.backups.Begun) // A recovery may have taken the numbers back.
	if !d.backups.IsContinuous() || d.backups.Stored > d.hold.after {
		return true, nil
	}
	if !d.hold.isNoted && time.Since(d.hold.since) > lateBackups*d.backups.Every {
		d.Note("the drain waits for the cluster's next backup, which is late; run `shardline backup --every` again, or end the backups with `shardline backup --stop`")
		d.hold.isNoted = true
	}
	return false, nil
}

func (d *drain) awaitBackup(ctx context.Context) error {
	for {
		if isCovered, err := d.isCovered(ctx); isCovered || err != nil {
			return err
		}
		if !pace.Sleep(ctx, askEvery) {
			return ctx.Err()
		}
	}
}

// continuesIn reports whether a restored cluster, or another branch of the drain's own, has every saved take of the drain.
func (d *drain) continuesIn(ctx context.Context, cluster string) (bool, error) {
	if d.state.Salvaged {
		return false, nil
	}
	if d.state.Take == 0 && cluster == d.state.Cluster { // It has no saved take that this branch could lack.
		return true, nil
	}
	if d.state.hasOnlyHeldTakes() { // The latest backup may be from before its first take.
		if err := d.askBackups(ctx); err != nil || slices.Contains(d.backups.Origins, d.state.Cluster) {
			return err == nil, err
		}
	}
	known, err := d.knowsSavedTakes(ctx)
	if known {
		d.acknowledgeAgain(ctx)
	}
	return known, err
}

func (s *drainState) hasOnlyHeldTakes() bool { return s.Take == 0 && s.Waits && !s.Salvaged }

// releasedTakes bounds a round of release 0.6, which listed none.
const releasedTakes = 8 * partTakes

// acknowledgeAgain frees the tuples of the last saved takes, whose backup came before their acknowledgement.
// One that fails only takes room until the space is emptied.
func (d *drain) acknowledgeAgain(ctx context.Context) {
	own := savedTakes{ID: d.state.ID, Rounds: d.state.Rounds, End: d.state.Take}
	if own.Rounds == nil {
		first := own.End - min(own.End, releasedTakes)
		own.Rounds = []round{{Bag: d.state.Bag, First: first}, {Bag: d.state.EarlierBag, First: first}}
	}
	var group errgroup.Group
	group.SetLimit(parallelAcknowledgements)
	for _, takes := range append(slices.Clip(d.state.Before), own) {
		for _, r := range takes.Rounds {
			for take := r.First; take < takes.End && !r.endsBefore(take) && r.Bag != nil; take++ {
				request := d.request(wire.OpAcknowledge, take)
				request.Pattern, request.Name = r.Bag, wire.DrainName(takes.ID, take)
				group.Go(func() error {
					_, _ = d.Space.Call(ctx, request)
					return nil
				})
			}
		}
	}
	_ = group.Wait() // None fails.
}

// savedTakes are those of a drain's rounds up to End.
type savedTakes struct {
	ID     string  `json:"id"`
	Rounds []round `json:"rounds"`
	End    uint64  `json:"end"`
	// After is that of the drain's hold.
	After uint64 `json:"after"`
}

// follow keeps in a held part the takes of the parts before it, as far as the backup that has its own may lack their acknowledgements.
// It returns those for the next part.
func (d *drain) follow(before []savedTakes) []savedTakes {
	if d.hold == nil {
		return nil
	}
	d.state.Before = slices.DeleteFunc(slices.Clone(before), func(takes savedTakes) bool { return takes.After+1 < d.hold.after })
	return append(slices.Clip(d.state.Before), savedTakes{d.state.ID, d.state.Rounds, d.state.Take, d.hold.after})
}
