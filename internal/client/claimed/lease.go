package claimed

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// NewLease checks the terms of a claim. Each is the default if it is 0.
func NewLease(length, maxAge time.Duration, tries int, tag string) (wire.Lease, error) {
	if length < 0 || maxAge < 0 || tries < 0 {
		return wire.Lease{}, errcode.New(errcode.Invalid, "a claim's lease, maximum age and tries cannot be negative")
	}
	return wire.Lease{Millis: ceilMillis(length), MaxAgeMillis: ceilMillis(maxAge), Tries: uint32(min(tries, math.MaxInt32)), Tag: tag}, wire.CheckTag(tag)
}

// ceilMillis rounds up, because zero would mean the default.
func ceilMillis(d time.Duration) uint64 {
	const milli = uint64(time.Millisecond)
	return (uint64(d) + milli - 1) / milli
}
