package admin

// Recoveries has a number for each shard, which is zero unless a recovery may have lost writes there.
// The numbers come from a clock, so those of a later recovery are higher.
type Recoveries []uint64

// Of returns a shard's number.
func (r Recoveries) Of(shard uint32) uint64 {
	if int(shard) < len(r) {
		return r[shard]
	}
	return 0
}

// Last returns the highest number.
func (r Recoveries) Last() (last uint64) {
	for _, number := range r {
		last = max(last, number)
	}
	return last
}
