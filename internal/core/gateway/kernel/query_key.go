package gateway

import (
	"unsafe"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// queryKey names what reservation pools, stock tables, lookups and probes are shared by.
type queryKey struct {
	space uint64
	area  wire.Area
	// isForJobs is set for the pool of claims that pass over paused bags.
	isForJobs bool
	pattern   string
}

func (r *Request) queryKey() queryKey {
	return queryKey{space: r.Space, area: r.Area, pattern: r.text}
}

// query shares the pattern with the key, since each shard's call keeps it. Nothing may change it.
func (k queryKey) query() command.Query {
	return command.Query{Space: k.space, Area: k.area, Pattern: unsafe.Slice(unsafe.StringData(k.pattern), len(k.pattern))}
}
