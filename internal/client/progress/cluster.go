package progress

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/client/values"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// ErrStateLost says that a large state has lost a piece, as it can in a recovery. The job can only start over.
var ErrStateLost = errors.New("the cluster has lost a job's saved state, so that job starts from the beginning")

// Cluster is where states are kept.
type Cluster interface {
	// CheckSaves returns an error if no state can be saved yet.
	CheckSaves() error
	// Put stores the bytes of a large state. The save that names the value uses it up, whatever its answer.
	Put(ctx context.Context, claim Claim, state io.ReadSeeker, turn values.Turn) (*wire.Value, error)
	// Save returns the final answer to each save, however long that takes, or an error once the connection is closed. The node may keep them for linger.
	// handOn has the indexes of the stored ones whose runs should hand their jobs on.
	Save(linger time.Duration, space uint64, shard uint32, saves []wire.Save) (errs []error, handOn []uint32)
	// Fetch copies a state to w. It returns ErrStateLost if that is still the job's last, but has lost its bytes.
	Fetch(ctx context.Context, claim Claim, saved *wire.Saved, w io.Writer) error
	Log(format string, args ...any)
}

// Over returns the cluster of a session.
func Over(s *session.Session) Cluster { return connected{s} }

type connected struct{ *session.Session }

func (c connected) Put(ctx context.Context, claim Claim, state io.ReadSeeker, turn values.Turn) (value *wire.Value, err error) {
	for {
		if value, err = (values.Client{Session: c.Session}).PutState(ctx, claim.Space, claim.ID, state, turn); ctx.Err() != nil || errors.Is(err, errTooLate) || !c.pausesFor(err) {
			return value, err
		}
		if _, err := state.Seek(0, io.SeekStart); err != nil {
			return nil, err
		}
	}
}

// Save repeats a request that may have run, since a save's serial makes that harmless.
func (c connected) Save(linger time.Duration, space uint64, shard uint32, saves []wire.Save) ([]error, []uint32) {
	for {
		if errs, handOn := c.SaveWithin(context.Background(), linger, space, shard, saves); !c.pausesFor(errs[0]) {
			return errs, handOn
		}
	}
}

// pausesFor reports whether a request's error will pass, and then first waits a while.
func (c connected) pausesFor(err error) bool {
	passes := errcode.Is(err, errcode.Overloaded) || errcode.Is(err, errcode.Unavailable) || errcode.Is(err, errcode.OutcomeUnknown)
	if passes = passes && !c.HasEnded(); passes {
		time.Sleep(retryPause)
	}
	return passes
}

func (c connected) Fetch(ctx context.Context, claim Claim, saved *wire.Saved, w io.Writer) error {
	client := values.Client{Session: c.Session}
	err := client.Saved(ctx, claim.Space, claim.ID, saved, w)
	if errcode.Is(err, errcode.NoValue) {
		if last, lastErr := client.LastSave(ctx, claim.Space, claim.ID); lastErr == nil && last.Number == saved.Number {
			return ErrStateLost
		}
	}
	return err
}
