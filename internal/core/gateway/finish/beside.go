package finish

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A finish's tuples for a wide bag stay on their job's shard if that has an open part, so such a finish is one commit.
// Only that shard can tell, and it cannot split a parcel. So each wide bag's tuples get a parcel of their own.
// Gateways may differ in this, since only the job's shard records the request.

// wideBags tells which runs of one request are for wide bags.
type wideBags struct {
	*kernel.Preparer
	space uint64
	// updated are the signatures of the request's updates. Their tuples go to the home with them, and so stay in order.
	updated []tuple.Signature
}

// setWideBagsApart is for groups that have passed the check.
func (o *settle) setWideBagsApart(p *kernel.Preparer) {
	if len(o.Tuples) == 0 || len(p.View().Listings(o.Space)) == 0 {
		return
	}
	w := wideBags{Preparer: p, space: o.Space}
	for i := range o.groups {
		for _, parcel := range o.groups[i].effects {
			for u := range parcel.Updates {
				if signature := w.listingOf(parcel.Updates[u].Initial); signature != nil {
					w.updated = append(w.updated, signature)
				}
			}
		}
	}
	for i := range o.groups {
		o.groups[i].effects = w.setApart(o.groups[i].effects, o.shard)
	}
}

// setApart puts the new parcels first, since a precheck looks for a keep-best in the last.
func (w *wideBags) setApart(effects []command.Parcel, own uint32) []command.Parcel {
	var apart []command.Parcel
	for i := range effects {
		switch parcel := &effects[i]; {
		case parcel.Shard == own:
		case len(parcel.Runs) == 1 && len(parcel.Updates) == 0:
			parcel.Beside = w.bagOf(parcel.Runs[0])
		default:
			parcel.Runs = slices.DeleteFunc(parcel.Runs, func(run command.Run) bool {
				signature := w.bagOf(run)
				if signature == nil {
					return false
				}
				at := slices.IndexFunc(apart, func(p command.Parcel) bool { return bytes.Equal(p.Beside, signature) })
				if at < 0 {
					at, apart = len(apart), append(apart, command.Parcel{Shard: parcel.Shard, Beside: signature})
				}
				apart[at].Runs = append(apart[at].Runs, run)
				return true
			})
		}
	}
	if apart == nil {
		return effects
	}
	return append(apart, slices.DeleteFunc(effects, func(p command.Parcel) bool { return len(p.Runs)+len(p.Updates) == 0 })...)
}

// bagOf returns the signature of a run that may stay beside its job, or nil.
func (w *wideBags) bagOf(run command.Run) tuple.Signature {
	signature := w.listingOf(run.Tuples)
	if run.Schedule.IsLastJob() || slices.ContainsFunc(w.updated, func(updated tuple.Signature) bool { return bytes.Equal(updated, signature) }) {
		return nil
	}
	return signature
}

// listingOf returns the signature of a batch's first tuple if the catalog lists it as wide, or nil.
func (w *wideBags) listingOf(batch []byte) tuple.Signature {
	var (
		fields    [8]tuple.Field
		signature [64]byte
	)
	return w.View().Listing(w.space, tuple.AppendSignature(signature[:0], tuple.Fields(batch, fields[:])))
}
