package load

import (
	"bytes"
	"context"
	"errors"
	"maps"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// startMixedQuota is startSpreadQuota with moves and puts of values too. It has its own space,
// since a move may pass the quota by a batch, which is one tuple here.
func startMixedQuota(r *Run) (drop func()) {
	space, dropTarget := r.spreadSpace("mixed-quota")
	donor, dropDonor := r.ownSpace("quota-donor", nil)
	r.repeat(r.OpsPerSecond/4000, func() { r.raceWithMovesAndPuts(space, pick(r.plain).in(donor.space)) })
	return func() {
		dropTarget()
		dropDonor()
	}
}

func (r *Run) raceWithMovesAndPuts(space string, donor *client) {
	var refs []string
	var offered int64 // This is the key of the donor's row. A move that is tried again brings the same.
	ways := maps.Clone(growths)
	ways["put"] = func(ctx context.Context, c *client, row shardline.Tuple) error {
		ref, err := c.Put(ctx, bytes.NewReader(payload(row.Int(1), quotaTupleBytes)))
		if err == nil {
			refs = append(refs, ref)
			r.Add("values put under a quota", 1)
		}
		return err
	}
	ways["move"] = func(ctx context.Context, _ *client, row shardline.Tuple) error {
		if offered != row.Int(1) {
			if err := donor.Out(ctx, row); err != nil {
				return err
			}
			offered = row.Int(1)
		}
		moved, err := donor.Move(ctx, shardline.Pattern(row), shardline.ToSpace(space))
		r.Add("tuples moved under a quota", moved)
		if moved > 0 && errors.Is(err, shardline.ErrOutcomeUnknown) { // Only its search for more has failed.
			return nil
		}
		return err
	}
	r.raceToQuota(space, ways, mostUnderQuota+1)
	donor.drain(quotaRows, func(t shardline.Tuple, _ span) {
		if t.Int(1) != offered {
			r.Violate(verdict.Once, "%v was moved into a space with a quota, and is still in its old one", t[:2])
		}
	})
	c := donor.in(space)
	for _, ref := range refs {
		c.insist("delete value", ref, func(ctx context.Context) (any, error) { return c.DeleteValue(ctx, ref) })
	}
}
