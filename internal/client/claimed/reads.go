package claimed

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tinylib/msgp/msgp"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/client/kept"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// JobField stands for one of the claimed job's fields in the pattern of a read.
type JobField struct{ index int }

// Field stands for the job's field i, counted from 0.
func Field(i int) JobField { return JobField{i} }

// ReadPlan is the reads that each job brings. A nil plan has none.
type ReadPlan struct {
	patterns  [][]any
	templates [][]byte
	// widest has the patterns with a wildcard for each of the job's fields.
	widest []*tuple.Pattern
	// jobFields is how many fields a job must have.
	jobFields int
	err       error
}

// NewReadPlan returns the plan that reads these patterns. Check reports what is wrong with them.
func NewReadPlan[P ~[]any](patterns []P) *ReadPlan {
	if len(patterns) == 0 {
		return nil
	}
	if len(patterns) > limits.Reads {
		return &ReadPlan{err: errcode.New(errcode.TooLarge, "%d reads are more than the limit of %d", len(patterns), limits.Reads)}
	}
	plan := &ReadPlan{}
	for i, p := range patterns {
		if err := plan.add(p); err != nil {
			return &ReadPlan{err: fmt.Errorf("read %d: %w", i, err)}
		}
	}
	return plan
}

func (r *ReadPlan) add(p []any) error {
	encoded, err := tuple.Append(nil, fillIn(p, func(int) any { return tuple.Any })...)
	if err != nil {
		return err
	}
	parsed, err := tuple.ParsePattern(encoded)
	if err != nil {
		return err
	}
	template := msgp.AppendArrayHeader(nil, uint32(len(p)))
	for i, value := range p {
		switch field, ok := value.(JobField); {
		case !ok:
			template = parsed.Fields[i].Append(template)
		case field.index < 0 || field.index >= limits.Fields:
			return errcode.New(errcode.Invalid, "no job has a field %d", field.index)
		default:
			template, r.jobFields = wire.AppendJobField(template, field.index), max(r.jobFields, field.index+1)
		}
	}
	r.widest = append(r.widest, parsed)
	r.patterns, r.templates = append(r.patterns, slices.Clone(p)), append(r.templates, template)
	return nil
}

// fillIn returns p with a value in place of each [Field].
func fillIn(p []any, valueOf func(jobField int) any) []any {
	filled := slices.Clone(p)
	for i, value := range p {
		if field, ok := value.(JobField); ok {
			filled[i] = valueOf(field.index)
		}
	}
	return filled
}

// Patterns returns, for each read, a pattern for all that it could find for any job.
func (r *ReadPlan) Patterns() []*tuple.Pattern {
	if r == nil {
		return nil
	}
	return r.widest
}

// Check refuses a plan that cannot serve the matches of jobs.
func (r *ReadPlan) Check(jobs []any) error {
	switch {
	case r == nil:
		return nil
	case r.jobFields > len(jobs):
		return errcode.New(errcode.Invalid, "a read uses field %d of a job that has %d fields, counted from 0", r.jobFields-1, len(jobs))
	}
	return r.err
}

// Encoded returns the plan as a request carries it.
func (r *ReadPlan) Encoded() [][]byte {
	if r == nil {
		return nil
	}
	return r.templates
}

// ReadSet has bit i set for a claim's read i.
type ReadSet uint16

var errMalformedRead = errcode.New(errcode.Invalid, "the node answered with a malformed read")

// decode gives each claim its share of a reply's reads, and notes those that the node did not make, or whose tuples the client lacks.
func (r *ReadPlan) decode(encoded []byte, claims []Job, cache *kept.Cache) (err error) {
	if r == nil {
		return nil
	}
	each := len(r.templates)
	reads := make([][]any, each*len(claims))
	for i := range reads {
		claim, position := &claims[i/each], i%each
		claim.Reads = reads[i-position : i+1 : i+1]
		unread, digest := false, (*wire.Digest)(nil)
		switch msgp.NextType(encoded) {
		case msgp.InvalidType:
			unread = true
		case msgp.BoolType:
			unread, encoded = true, encoded[1:]
		case msgp.NilType:
			encoded = encoded[1:]
		case msgp.ArrayType:
			reads[i], encoded, err = tuple.Decode(encoded)
		case msgp.BinType:
			digest = new(wire.Digest)
			if encoded, err = msgp.ReadExactBytes(encoded, digest[:]); err != nil {
				return errMalformedRead
			}
			reads[i] = cache.Find(*digest)
			unread = reads[i] == nil
		default:
			var earlier uint
			if earlier, encoded, err = msgp.ReadUintBytes(encoded); err != nil || earlier >= uint(i) {
				return errMalformedRead
			}
			first, at := &claims[int(earlier)/each], int(earlier)%each
			reads[i], unread, digest = slices.Clone(reads[earlier]), first.Unread&(1<<at) != 0, first.lackedDigest(at)
		}
		if err != nil {
			return err
		}
		if unread {
			claim.noteUnread(position, digest)
		}
	}
	return nil
}

// noteUnread takes a digest, or nil.
func (c *Job) noteUnread(position int, digest *wire.Digest) {
	if c.Unread |= 1 << position; digest != nil {
		c.lacked = append(append(c.lacked, make([]*wire.Digest, position-len(c.lacked))...), digest)
	}
}

func (c *Job) lackedDigest(position int) *wire.Digest {
	if position < len(c.lacked) {
		return c.lacked[position]
	}
	return nil
}

// wantedRead is one pattern, and where its match goes.
type wantedRead struct {
	likely *wire.Digest
	into   []*[]any
}

// CompleteReads makes the reads that the claims still lack, all at once and each distinct one once. Op is rd or rdp.
func (t *Terms) CompleteReads(ctx context.Context, op wire.Op, claims []Job) error {
	if !slices.ContainsFunc(claims, func(c Job) bool { return c.Unread != 0 }) {
		return nil
	}
	wanted := map[string]wantedRead{}
	for i := range claims {
		claim := &claims[i]
		for position, p := range t.Reads.patterns {
			if claim.Unread&(1<<position) == 0 {
				continue
			}
			pattern, err := tuple.Append(nil, fillIn(p, func(field int) any { return claim.Tuple[field] })...)
			if err != nil {
				return fmt.Errorf("read %d: %w", position, err)
			}
			wanted[string(pattern)] = wantedRead{claim.lackedDigest(position), append(wanted[string(pattern)].into, &claim.Reads[position])}
		}
		clear(claim.lacked) // The caller may have a copy of the job.
		claim.Unread = 0
	}
	if t.Lease != nil && t.Lease.Detached { // the caller cannot renew claims that it has not got yet
		ids := make([]wire.ClaimID, len(claims))
		for i := range claims {
			ids[i] = claims[i].ID
		}
		defer t.Session.KeepRenewing(ctx, t.Space, t.Lease, ids)()
	}
	reading, ctx := errgroup.WithContext(ctx)
	for pattern, read := range wanted {
		reading.Go(func() error {
			found, err := t.Session.Kept.Read(ctx, t.Session, wire.Request{Op: op, Space: t.Space, Pattern: []byte(pattern)}, read.likely)
			if err != nil {
				return err
			}
			for _, into := range read.into {
				*into = slices.Clone(found)
			}
			return nil
		})
	}
	return reading.Wait()
}

// DescribeMissingReads returns the patterns of the job's reads that have no match yet, as text.
func (c *Job) DescribeMissingReads() string {
	var missing []string
	for position, p := range c.Terms.Reads.patterns {
		if pattern, err := tuple.Append(nil, fillIn(p, func(field int) any { return c.Tuple[field] })...); err == nil && c.Reads[position] == nil {
			missing = append(missing, notation.Text(pattern))
		}
	}
	return strings.Join(missing, ", ")
}
