package kernel

import (
	"unsafe"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// QueryKey names what reservation pools, stock tables, lookups and probes are shared by.
// QueryKey is that of the request's pattern.
type QueryKey struct {
	Space uint64
	Area  wire.Area
	// IsForJobs is set for the pool of claims that pass over paused bags.
	IsForJobs bool
	Pattern   string
}

func (r *Request) QueryKey() QueryKey {
	return QueryKey{Space: r.Space, Area: r.Area, Pattern: r.Text}
}

// Query shares the pattern with the key, since each shard's call keeps it. Nothing may change it.
func (k QueryKey) Query() command.Query {
	return command.Query{Space: k.Space, Area: k.Area, Pattern: unsafe.Slice(unsafe.StringData(k.Pattern), len(k.Pattern))}
}
