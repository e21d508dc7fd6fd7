package kernel

import (
	"slices"

	"github.com/shardline/shardline/internal/core/link"
)

// Only a shard's log can end a write of which another gateway may have had a copy. But most requests are first copies,
// and while the calls of such a one are held back here, giving it up or refusing it costs the cluster nothing.
// A later copy cannot contradict that answer, since a client that sends one reads no more from this connection.

// noteCopy decides whether r is its request's first copy. It is if the client says so, or if the request before it in
// its slot came on this connection too. Any process may have sent a named request.
func (c *Client) noteCopy(r *Request) {
	if missing := int(r.Slot) + 1 - len(c.lastSeqs); missing > 0 {
		c.lastSeqs = append(c.lastSeqs, make([]uint64, missing)...)
	}
	last := c.lastSeqs[r.Slot]
	r.isFirstCopy = r.Name == "" && last < r.Seq && (r.Fresh || last != 0)
	c.lastSeqs[r.Slot] = max(last, r.Seq)
}

// IsUnsent reports whether the request has made calls, but no shard can have heard of them.
func (r *Request) IsUnsent() bool {
	return r.isFirstCopy && len(r.calls) > 0 && !slices.ContainsFunc(r.calls, func(call *link.Call) bool { return !call.Unsent() })
}

// Origin is whose turn the request's calls take while calls are held back.
func (r *Request) Origin() link.Origin {
	return link.Origin{Space: r.Space, Client: r.Client.id, Stamp: r.Stamp, Share: r.share}
}
