package consensus

import pb "go.etcd.io/raft/v3/raftpb"

// Raft bounds the entries in memory only for each group, and a node has hundreds. So Config.CacheBytes bounds
// them for the node, at each of three stages. Entries that the disk has yet to take hold up new ones.
// Durable ones leave memory, even if they wait to be applied. And those are read back only as there is room.

// UsualCacheBytes is the default of Config.CacheBytes.
const UsualCacheBytes = 64 << 20

// HalveBuffers sets how many times that bound and the store's are halved, for a node that is short of memory.
func (h *Host) HalveBuffers(times uint) {
	h.retention.halvings, h.retention.cacheGrew = times, true
	h.engine.HalveBuffers(times)
}

func (h *Host) cacheLimit() int64 { return h.config.CacheBytes >> h.retention.halvings }

// unwrittenLimit bounds what waits in memory for the disk. Past it, proposals are refused and appends dropped.
func (h *Host) unwrittenLimit() int64 { return max(h.cacheLimit(), MaxEntryBytes) }

func (h *Host) diskIsBehind() bool { return h.log.PendingBytes() >= h.unwrittenLimit() }

// boundCache evicts what is applied and then what is merely durable, until the cache fits.
func (h *Host) boundCache() (fits bool) {
	excess := -h.cacheLimit()
	for _, r := range h.inOrder() {
		excess += r.log.cacheBytes
	}
	evict := func(upTo func(*replica) uint64) {
		for _, r := range h.inOrder() {
			if excess > 0 {
				excess -= r.log.cacheBytes
				r.log.evict(upTo(r))
				excess += r.log.cacheBytes
			}
		}
	}
	evict(func(r *replica) uint64 { return min(r.stable, r.applied.index) })
	if excess > 0 {
		evict(func(r *replica) uint64 { return r.stable })
		h.boundBatches()
	}
	return excess <= 0
}

// boundBatches takes evicted entries out of the batches that wait to be applied. It leaves
// a slice of them, or a node that is only busy would read each one back, a turn later.
func (h *Host) boundBatches() {
	room := mostApplySlice
	for _, r := range h.inOrder() {
		for _, batch := range r.toApply {
			for i, e := range batch.entries {
				if batch.loadedBytes > 0 || len(e.Data) == 0 || onDisk(e) || e.GetIndex() >= r.log.firstCached() {
					continue
				}
				if room -= len(e.Data); room < 0 {
					batch.entries[i] = r.log.entry(e.GetIndex())
				}
			}
		}
	}
}

// loadBatch has the first batch's data read from the log on disk. Callers wait for a leader's, so that does not queue.
func (r *replica) loadBatch() {
	r.loading = true
	if h := r.host; r.leadership != nil {
		r.readBatch()
	} else {
		h.unloaded = append(h.unloaded, r)
	}
}

// startLoads reads batches while those that have been read and can be applied leave room.
func (h *Host) startLoads() {
	if len(h.unloaded) == 0 {
		return
	}
	room := h.cacheLimit()
	for _, r := range h.inOrder() {
		if len(r.toApply) > 0 && (r.isApplying || r.loading) {
			room -= r.toApply[0].loadedBytes
		}
	}
	for len(h.unloaded) > 0 && room > 0 {
		r := h.unloaded[0]
		h.unloaded[0], h.unloaded = nil, h.unloaded[1:]
		if r.loading = len(r.toApply) > 0 && !r.retired; r.loading {
			r.readBatch()
			room -= r.toApply[0].loadedBytes
		}
	}
}

func (r *replica) readBatch() {
	entries, node := r.toApply[0].entries, r.raft
	// Entries that are committed and not applied never leave the log.
	positions, _ := r.log.locate(entries)
	r.toApply[0].loadedBytes = weightOf(entries)
	r.host.log.Read(positions, func(data [][]byte, err error) {
		r.loading = false
		isCurrent := r.raft == node && len(r.toApply) > 0
		if err != nil {
			if isCurrent {
				r.toApply[0].loadedBytes = 0
			}
			r.host.readFailed(err)
			r.keepTicking() // The tick tries again.
			return
		}
		if isCurrent {
			r.toApply[0].entries, _ = fill(entries, data)
		}
		r.wantApply()
	})
}

func weightOf(entries []*pb.Entry) (bytes int64) {
	for _, e := range entries {
		bytes += int64(len(e.Data)) + cachedOverhead
	}
	return bytes
}
