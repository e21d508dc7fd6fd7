package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (h *Host) unappliedBytesInMemory() (bytes int) {
	for _, r := range h.replicas {
		for _, batch := range r.toApply {
			for _, e := range batch.entries {
				if !onDisk(e) {
					bytes += len(e.Data)
				}
			}
		}
	}
	return bytes
}

func TestEntriesThatWaitToBeAppliedShareOneBound(t *testing.T) {
	const groups, entryBytes = 24, 500 << 10
	w := newWorld(t, 1, 3, 3, groups, func(c *Config) { c.RetainBytes = 64 << 20 })
	behind := w.follower(0)
	var frozen []*replica
	for group := range uint32(groups) {
		if r := behind.host.replicas[group]; r.leadership == nil {
			r.frozen, frozen = true, append(frozen, r)
			w.write(group, 1, entryBytes)
			w.run(200 * time.Millisecond)
			require.NotEmpty(t, r.toApply)
		}
	}
	bound := int(behind.host.config.CacheBytes) + mostApplySlice
	require.Greater(t, len(frozen)*entryBytes, 3*bound)
	require.LessOrEqual(t, behind.host.unappliedBytesInMemory(), bound)

	for _, r := range frozen {
		r.frozen = false
		r.wantApply()
	}
	w.beforeFlush = func(n *node) {
		require.LessOrEqual(t, n.host.unappliedBytesInMemory(), bound+entryBytes, "they are not all read back at once")
	}
	w.until("the entries to be applied", time.Second, w.settled)
}
