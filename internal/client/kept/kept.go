// Package kept holds the large tuples that a client's jobs have read, so that each crosses the network once.
//
// A tuple is found by the digest that a read has returned, and never by its pattern. So the cache decides
// no answer: the node has made that read, at an instant of its own.
package kept

import (
	"container/list"
	"context"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Cache is one client's tuples. The zero value is empty, and is safe for concurrent use.
type Cache struct {
	mu       sync.Mutex
	byDigest map[wire.Digest]*entry
	// byQuery has each pattern's latest match, which the next one replaces.
	byQuery map[query]*entry
	// byUse has the least recently used entry in front.
	byUse     list.List
	bytes     int
	downloads map[query]*download
	// started counts the downloads.
	started uint64
}

// Session is the client's.
type Session interface {
	Call(context.Context, *wire.Request) (wire.Reply, error)
	CallAside(context.Context, *wire.Request) (wire.Reply, error)
}

// When a parameter changes, all of a site's machines download it at once. Above asideBytes that can take seconds, so it
// gets a connection of its own, and the machine's other jobs go on.
const asideBytes = 256 << 10

type query struct {
	space   uint64
	pattern string
}

type entry struct {
	digest wire.Digest
	query  query
	tuple  []any
	bytes  int
	place  *list.Element
}

// download is a read of a whole tuple, for all that lack it.
type download struct {
	number uint64
	done   chan struct{}
	// tuple is nil if there was no match.
	tuple []any
	err   error
}

// Find returns the caller's own copy of a tuple, or nil.
func (c *Cache) Find(digest wire.Digest) []any {
	c.mu.Lock()
	e := c.byDigest[digest]
	if e == nil {
		c.mu.Unlock()
		return nil
	}
	c.byUse.MoveToBack(e.place)
	c.mu.Unlock()
	return ownCopy(e.tuple)
}

// ownCopy shares the strings, which nobody can change.
func ownCopy(fields []any) []any {
	fields = slices.Clone(fields)
	for i, field := range fields {
		if data, ok := field.([]byte); ok {
			fields[i] = slices.Clone(data)
		}
	}
	return fields
}

// Read makes an rd or rdp that takes effect during this call, and returns nil if there is no match. likely, unless
// it is nil, is the digest that the pattern has just been found to have, which may save a round trip.
func (c *Cache) Read(ctx context.Context, s Session, request wire.Request, likely *wire.Digest) ([]any, error) {
	q := query{request.Space, string(request.Pattern)}
	c.mu.Lock()
	earlier := c.started
	c.mu.Unlock()
	for request.Digests = true; ; {
		if d := c.downloadIfLacking(ctx, s, q, likely); d != nil {
			select {
			case <-d.done:
			case <-ctx.Done(): // The call below says so.
				d = &download{}
			}
			// One that began before this read may have found an older match.
			if d.number > earlier && (d.tuple != nil || d.err != nil || request.Op == wire.OpRdp) {
				return ownCopy(d.tuple), d.err
			}
		}
		reply, err := s.Call(ctx, new(request))
		switch {
		case err != nil || len(reply.Digest) == 0:
			return matchOf(&reply, err)
		case len(reply.Digest) != len(wire.Digest{}):
			return nil, errcode.New(errcode.Invalid, "the node answered with a malformed digest")
		}
		likely = (*wire.Digest)(reply.Digest)
		if found := c.Find(*likely); found != nil {
			return found, nil
		}
	}
}

func matchOf(reply *wire.Reply, err error) (found []any, _ error) {
	if err == nil && reply.Count > 0 {
		found, _, err = tuple.Decode(reply.Tuples)
	}
	return found, err
}

// downloadIfLacking returns the pattern's download, which it may start, unless the digest is nil or its tuple is kept.
// A download outlasts its callers, or a slow link would bring the tuple again and again for ones that give up.
func (c *Cache) downloadIfLacking(ctx context.Context, s Session, q query, digest *wire.Digest) *download {
	c.mu.Lock()
	defer c.mu.Unlock()
	if digest == nil || c.byDigest[*digest] != nil {
		return nil
	}
	if d := c.downloads[q]; d != nil {
		return d
	}
	if c.downloads == nil {
		c.downloads, c.byDigest, c.byQuery = map[query]*download{}, map[wire.Digest]*entry{}, map[query]*entry{}
	}
	call := s.Call
	if old := c.byQuery[q]; old != nil && old.bytes > asideBytes {
		call = s.CallAside
	}
	c.started++
	d := &download{number: c.started, done: make(chan struct{})}
	c.downloads[q] = d
	go func() {
		defer close(d.done)
		reply, err := call(context.WithoutCancel(ctx), &wire.Request{Op: wire.OpRdp, Space: q.space, Pattern: []byte(q.pattern)})
		d.tuple, d.err = matchOf(&reply, err)
		e := &entry{digest: wire.DigestOf(reply.Tuples), query: q, tuple: d.tuple, bytes: len(reply.Tuples) + len(q.pattern)}
		c.mu.Lock()
		defer c.mu.Unlock()
		if delete(c.downloads, q); d.tuple != nil {
			c.keep(e)
		}
	}()
	return d
}

func (c *Cache) keep(e *entry) {
	c.drop(c.byQuery[e.query])
	c.drop(c.byDigest[e.digest])
	e.place = c.byUse.PushBack(e)
	c.byDigest[e.digest], c.byQuery[e.query], c.bytes = e, e, c.bytes+e.bytes
	for c.bytes > limits.KeptBytes {
		c.drop(c.byUse.Front().Value.(*entry))
	}
}

// drop takes an entry, or nil.
func (c *Cache) drop(e *entry) {
	if e != nil {
		c.byUse.Remove(e.place)
		delete(c.byDigest, e.digest)
		delete(c.byQuery, e.query)
		c.bytes -= e.bytes
	}
}
