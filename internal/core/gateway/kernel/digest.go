package kernel

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A named request is recorded with a digest of the arguments that a retry must repeat. Records outlive
// releases, so a request that a shard calls a mismatch is tried again with each digest of an earlier release.

// arguments are what a digest covers, apart from the fields that every release has taken from the request as they are.
type arguments struct {
	op     wire.Op
	reads  wire.Templates
	tuples []byte
	groups []wire.Group
	// move is where a move's tuples go, and terms is a lease and the flags that change how a claim ends.
	move, terms []byte
}

// setDigests puts first the digest with which a new request is recorded.
func (r *Request) setDigests(view *topology.View) {
	if r.Name == "" {
		return
	}
	digests := r.digestsAsSent(view)
	if one := r.withNaNs(GoNaN); one != nil {
		digests = slices.Concat(one.digestsAsSent(view), r.withNaNs(PythonNaN).digestsAsSent(view), digests)
	}
	if r.Op == wire.OpAcknowledge {
		digests = append(digests, command.AnyCopy)
	}
	r.digest, r.otherDigests = digests[0], digests[1:]
}

func (r *Request) digestsAsSent(view *topology.View) []uint64 {
	second := arguments{op: r.Op, reads: r.Reads, tuples: r.Tuples, groups: r.Groups}
	if r.move != nil {
		second.move = wire.Append(nil, r.move)
	}
	digests := []uint64{r.digestOf(&second)}
	switch {
	case r.Op == wire.OpAcknowledge:
		digests = []uint64{r.digestOf(&arguments{op: wire.OpInp}), r.digestOf(&arguments{op: wire.OpIn})}
	case r.Op == wire.OpUndo:
		digests = []uint64{r.digestOf(&arguments{op: wire.OpInp})}
	case len(r.Reads) > 0:
		first := second
		first.reads = nil // The records of release 0.1 leave them out.
		digests = append(digests, r.digestOf(&first))
	}
	if third, differs := r.argumentsInVersion3(second, view); differs {
		digests = slices.Insert(digests, 0, r.digestOf(&third))
	}
	return digests
}

// argumentsInVersion3 covers what the request means, however its client has encoded that.
func (r *Request) argumentsInVersion3(a arguments, view *topology.View) (_ arguments, differs bool) {
	if r.claims() && len(r.Pattern) > 0 {
		lease := cmp.Or(r.Lease, new(wire.Lease))
		a.terms = wire.Append(nil, &wire.Lease{
			Millis: cmp.Or(lease.Millis, uint64(limits.DefaultLease.Milliseconds())), Tries: cmp.Or(lease.Tries, limits.DefaultTries),
			Detached: lease.Detached, MaxAgeMillis: lease.MaxAgeMillis,
		})
	}
	if r.Interrupted || r.Alone {
		a.terms = msgp.AppendBool(msgp.AppendBool(a.terms, r.Interrupted), r.Alone)
	}
	switch r.Op {
	case wire.OpMove: // the target's ID changes when it is emptied
		a.move = msgp.AppendString(nil, r.targetName(view))
		if r.ToPriority != nil {
			a.move = append(a.move, *r.ToPriority)
		}
	case wire.OpFinish:
		a.tuples = appendWithFewestSchedules(nil, r.Tuples)
	case wire.OpSettle:
		a.tuples, a.groups = nil, slices.Clone(r.Groups)
		rest := r.Tuples
		for i := range a.groups {
			size, before := min(int(a.groups[i].TupleBytes), len(rest)), len(a.tuples)
			a.tuples, rest = appendWithFewestSchedules(a.tuples, rest[:size]), rest[size:]
			a.groups[i].TupleBytes = uint32(len(a.tuples) - before)
		}
	default:
	}
	return a, r.Op == wire.OpMove || len(a.terms) > 0 || !bytes.Equal(a.tuples, r.Tuples)
}

// appendWithFewestSchedules copies a batch with a schedule only where it changes. It stops at a fault, for which the request is refused.
func appendWithFewestSchedules(dst, batch []byte) []byte {
	var written, current wire.Schedule
	for len(batch) > 0 {
		rest, err := msgp.Skip(batch)
		switch {
		case err != nil:
			return dst
		case wire.StartsWithSchedule(batch):
			current, _, _ = wire.CutSchedule(batch)
		default:
			if current != written {
				dst, written = wire.Append(dst, &current), current
			}
			dst = append(dst, batch[:len(batch)-len(rest)]...)
		}
		batch = rest
	}
	return dst
}

func (r *Request) digestOf(a *arguments) uint64 {
	fixed := binary.BigEndian.AppendUint32([]byte{byte(a.op), byte(r.Area)}, max(r.Max, 1))
	if r.Claim != nil {
		fixed = binary.BigEndian.AppendUint64(fixed, r.Claim.Secret)
	}
	fixed = append(fixed, a.move...)
	if r.Walk {
		fixed = append(fixed, r.Cursor...)
	}
	if r.Afresh {
		fixed = append(fixed, "afresh"...)
	}
	if r.DelayMillis > 0 {
		fixed = binary.BigEndian.AppendUint64(fixed, r.DelayMillis)
	}
	for i := range r.Updates {
		fixed = wire.Append(fixed, &r.Updates[i])
	}
	for i := range a.groups {
		fixed = wire.Append(binary.BigEndian.AppendUint32(fixed, r.Shard), &a.groups[i])
	}
	for _, template := range a.reads {
		fixed = msgp.AppendBytes(fixed, template)
	}
	digest := xxhash.New()
	for _, part := range [...][]byte{append(fixed, a.terms...), r.Pattern, a.tuples, []byte(r.Error)} {
		_, _ = digest.Write(binary.BigEndian.AppendUint32(nil, uint32(len(part)))) // cannot fail
		_, _ = digest.Write(part)
	}
	return digest.Sum64()
}
