package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// If each walk met all the unsaved records, this would take hours.
func TestAWalkMeetsOnlyTheUnsavedRecordsOfItsPrefix(t *testing.T) {
	const values = 300_000
	r := memoryRig(t, 1<<30)
	for i := range values {
		r.shard.Put(1, fmt.Sprintf("V%d/0", i), nil)
	}
	for i := range values {
		prefix, met := fmt.Sprintf("V%d/", i), 0
		r.shard.Put(1, prefix+"1", nil)
		r.shard.Records(1, prefix, func(key string, _ []byte) {
			r.shard.Delete(1, key)
			met++
		})
		if met != 2 {
			require.Equal(t, 2, met, prefix)
		}
	}
	r.shard.Records(1, "V", func(key string, _ []byte) { t.Error(key, "is left") })
}
