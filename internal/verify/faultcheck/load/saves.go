package load

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/client/values"
	"github.com/shardline/shardline/internal/protocol/claimid"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// saves takes several jobs at once through their lives, each in a few runs by any clients. The runs save small and large
// states, give some saves up, and also save late and after their claims have ended. Between runs a job may be parked or
// moved. Each run must find exactly what the last has saved, and in the end the two spaces must be empty.
type saves struct {
	*Run
	spaces []string
	// numbers counts both jobs and states, so that no two states are alike.
	numbers atomic.Int64
}

// savedJob is one job's life.
type savedJob struct {
	*saves
	job   shardline.Tuple
	space string
	// possible has the last confirmed state, which is nil before the first, and those that were given up since.
	possible [][]byte
}

func startSaves(r *Run) (audit func()) {
	const jobsAtOnce = 4
	plain, dropPlain := r.ownSpace("saves", nil)
	keyed, dropKeyed := r.ownSpace("saves-keyed", map[string]int{"saving": 1})
	s := &saves{Run: r, spaces: []string{plain.space, keyed.space}}
	for range jobsAtOnce {
		r.repeat(r.OpsPerSecond/4000, s.life)
	}
	return func() {
		s.audit()
		dropPlain()
		dropKeyed()
	}
}

func (s *saves) life() {
	j := &savedJob{saves: s, job: shardline.Tuple{"saving", s.numbers.Add(1)}, space: pick(s.spaces), possible: [][]byte{nil}}
	j.client().out(j.job)
	var earlier *claim
	for runs := 2 + rand.IntN(3); ; runs-- {
		held, _ := j.client().claimStored(shardline.Pattern(j.job))
		if earlier != nil {
			j.saveWithoutClaim(earlier)
		}
		j.checkState(held)
		j.saveSome(held)
		if runs == 0 && oneIn(2) {
			j.client().end("finish", held, effects{})
			return
		}
		j.client().end(pick([]string{"release", "fail"}), held, effects{})
		if earlier = held; runs == 0 {
			j.client().cancel(shardline.Pattern(j.job), 1)
			return
		}
		j.meanwhile()
	}
}

func (j *savedJob) client() *client { return pick(j.plain).in(j.space) }

func (j *savedJob) newState() []byte {
	return payload(j.numbers.Add(1), 8+rand.IntN(pick([]int{1000, 1000, 2 * limits.InlineStateBytes, 3 * limits.PieceBytes})))
}

func valueClient(c *client) values.Client {
	connection, _ := session.Of(c.Client)
	return values.Client{Session: connection}
}

func saveRequest(c *client, held *claim, serial uint64, state []byte) request {
	handle, _ := claimid.Parse(held.id) // a bad one is refused
	return func(ctx context.Context) (any, error) {
		return len(state), valueClient(c).Save(ctx, handle.Space, handle.Claim, serial, time.Second, bytes.NewReader(state))
	}
}

// save reports false if the claim has ended.
func (j *savedJob) save(held *claim, serial uint64, state []byte) (isConfirmed bool) {
	for c := j.client(); ; {
		if _, err := c.once("save", []any{j.job, serial}, saveRequest(c, held, serial, state)); err == nil || errors.Is(err, shardline.ErrClaimLost) {
			return err == nil
		}
	}
}

func (j *savedJob) saveSome(held *claim) {
	for serial := range uint64(rand.IntN(4)) {
		c, state := j.client(), j.newState()
		if oneIn(5) {
			if _, err := c.try(briefly(), "save", []any{j.job, serial + 1}, saveRequest(c, held, serial+1, state)); err != nil {
				j.possible = append(j.possible, state)
				continue
			}
		} else if !j.save(held, serial+1, state) {
			j.Violate(verdict.FullLease, "a save of %v found its claim lost", j.job)
		}
		j.possible = [][]byte{state}
		j.Add("saves confirmed", 1)
		if serial > 0 && oneIn(2) {
			j.saveLate(held, serial)
		}
	}
}

// saveLate stands for an earlier save that was held up. It must be refused, though release 0.6 confirms it.
func (j *savedJob) saveLate(held *claim, serial uint64) {
	c := j.client()
	send, mustRefuse := saveRequest(c, held, serial, j.newState()), valueClient(c).Session.ClusterVersion() >= wire.Version7
	c.insist("save late", []any{j.job, serial}, func(ctx context.Context) (any, error) {
		size, err := send(ctx)
		if _, isRefused := errors.AsType[wire.LowSerialError](err); isRefused {
			return size, nil
		} else if err == nil && mustRefuse {
			j.Violate(verdict.TrueProgress, "a save of %v with the low serial %d was confirmed", j.job, serial)
		}
		return size, err
	})
}

func (j *savedJob) saveWithoutClaim(ended *claim) {
	if j.save(ended, 100, j.newState()) {
		j.Violate(verdict.TrueProgress, "a run of %v has saved after its claim had ended", j.job)
	}
}

func (j *savedJob) checkState(held *claim) {
	c := j.client()
	handle, _ := claimid.Parse(held.id) // a bad one is refused
	var state bytes.Buffer
	var problem error
	s := c.insist("saved", j.job, func(ctx context.Context) (any, error) {
		state = bytes.Buffer{}
		saved, err := valueClient(c).LastSave(ctx, handle.Space, handle.Claim)
		if errors.Is(err, shardline.ErrNoValue) {
			return nil, nil
		} else if err == nil {
			err = valueClient(c).Saved(ctx, handle.Space, handle.Claim, saved, &state)
		}
		if errors.Is(err, shardline.ErrNoValue) || errors.Is(err, shardline.ErrClaimLost) {
			problem, err = err, nil
		}
		return state.Len(), err
	})
	if problem != nil || !slices.ContainsFunc(j.possible, func(want []byte) bool { return bytes.Equal(want, state.Bytes()) }) {
		j.Violate(verdict.TrueProgress, "%v resumes from %d bytes that are not its last save, during %v (%v)", j.job, state.Len(), s, problem)
	}
	j.possible = [][]byte{state.Bytes()}
	j.Add("runs resumed", 1)
}

// meanwhile may park the waiting job and requeue it, or move it.
func (j *savedJob) meanwhile() {
	c, pattern := j.client(), shardline.Pattern(j.job)
	switch rand.IntN(4) {
	case 0:
		var held *shardline.Claim
		c.insist("claim", pattern, func(ctx context.Context) (_ any, err error) {
			held, err = c.Claim(ctx, pattern, shardline.WithLease(time.Hour), shardline.Detached(), shardline.WithTries(1))
			return nil, err
		})
		c.end("fail", fromLibrary(held), effects{})
		requeue := c.Requeue
		if oneIn(3) {
			requeue, j.possible = c.RequeueAfresh, [][]byte{nil}
		}
		c.insist("requeue", pattern, func(ctx context.Context) (any, error) { return requeue(ctx, pattern) })
	case 1:
		c.insist("move", pattern, func(ctx context.Context) (any, error) {
			return c.Move(ctx, pattern, shardline.WithPriority(rand.IntN(limits.Priority)))
		})
	case 2:
		j.space = j.spaces[1-slices.Index(j.spaces, j.space)]
		c.insist("move", pattern, func(ctx context.Context) (any, error) { return c.Move(ctx, pattern, shardline.ToSpace(j.space)) })
	default:
	}
}

func (s *saves) audit() {
	c := pick(s.plain)
	var left int64
	for deadline := s.Now() + verdict.Bound; ; pause(s.ctx, 100*time.Millisecond) {
		c.insist("usage", s.spaces, func(ctx context.Context) (any, error) {
			spaces, err := c.Usage(ctx)
			left = 0
			for _, space := range spaces {
				if slices.Contains(s.spaces, space.Name) && space.Bytes != nil {
					left += *space.Bytes
				}
			}
			return left, err
		})
		if left == 0 {
			return
		} else if s.Now() > deadline {
			s.Violate(verdict.NoLeftovers, "%d bytes of saves have outlived their jobs", left)
			return
		}
	}
}
