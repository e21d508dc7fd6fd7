package shardline

import (
	"context"
	"io"
	"iter"
	"time"

	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/client/values"
	"github.com/shardline/shardline/internal/protocol/valueref"
)

// ValueInfo describes a large value, as [Client.Values] lists it.
type ValueInfo struct {
	Ref  string `json:"ref"`
	Size int64  `json:"size"`
	// Stored is when the value appeared.
	Stored time.Time `json:"stored"`
}

func (c *Client) values() values.Client {
	return values.Client{Session: c.space.Session, AwaitLoops: c.space.AwaitFinishes}
}

// Put stores all that r has as a large value, and returns its reference, which a tuple can hold.
// The value stays until it is deleted, or its space is emptied. A put that is cut short leaves nothing.
func (c *Client) Put(ctx context.Context, r io.Reader) (ref string, err error) {
	space, err := c.space.Session.SpaceID(ctx, c.space.Name)
	if err != nil {
		return "", err
	}
	return textOfRef(c.values().Put(ctx, space, nil, r))
}

// Put is [Client.Put] for a result. The value appears when the claim is finished, and is
// discarded if the claim ends in any other way. A [Handler] gets its claim from [ClaimOf].
func (c *Claim) Put(ctx context.Context, r io.Reader) (ref string, err error) {
	flushed := loop.NoteWait(c.handling)
	c.job.FlushForPut(ctx) // An earlier save that came later would keep the value.
	flushed()
	return textOfRef(values.Client{Session: c.job.Terms.Session}.Put(ctx, c.job.Terms.Space, new(c.job.ID), r))
}

func textOfRef(ref valueref.Ref, err error) (string, error) {
	if err != nil {
		return "", err
	}
	return ref.String(), nil
}

// Get copies a value of any space to w, and checks its hash. It returns [ErrNoValue] if there is none.
// The processes of a machine share a cache, so they fetch each value once.
func (c *Client) Get(ctx context.Context, ref string, w io.Writer) error {
	parsed, err := valueref.Parse(ref)
	if err != nil {
		return err
	}
	return c.values().Get(ctx, parsed, w)
}

// ValuePath is [Client.Get] that returns the name of the value's file in the cache. Open it soon, and do not change it.
func (c *Client) ValuePath(ctx context.Context, ref string) (path string, err error) {
	parsed, err := valueref.Parse(ref)
	if err != nil {
		return "", err
	}
	return c.values().Path(ctx, parsed)
}

// Values visits the space's values, in no order. One that stays for the whole listing is seen once. An error is the last item.
func (c *Client) Values(ctx context.Context) iter.Seq2[ValueInfo, error] {
	return func(yield func(ValueInfo, error) bool) {
		space, err := c.space.Session.SpaceID(ctx, c.space.Name)
		if err != nil {
			yield(ValueInfo{}, err)
			return
		}
		for v, err := range c.values().List(ctx, space) {
			ref, err := textOfRef(v.Ref, err)
			if !yield(ValueInfo{ref, int64(v.Size), v.At}, err) {
				return
			}
		}
	}
}

// DeleteValue deletes a value, and reports whether it existed. Equal bytes that were put again are another value, and stay.
func (c *Client) DeleteValue(ctx context.Context, ref string) (existed bool, err error) {
	parsed, err := valueref.Parse(ref)
	if err != nil {
		return false, err
	}
	return c.values().Delete(ctx, parsed)
}
