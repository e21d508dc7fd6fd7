package consensus

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARecordThatIsLargerThanAMessageIsCopied(t *testing.T) {
	w := newWorld(t, 1, 2, 1, 1)
	large := bytes.Repeat([]byte("0123456789a"), 1<<20)
	w.nodes[0].machines[0].shard.Put(2, "large", large)
	w.write(0, 1, 10)
	w.until("the copy", 5*time.Second, func() bool { return w.replace(0, w.nodes...) })
	copied, _ := w.nodes[1].machines[0].shard.Get(2, "large")
	require.True(t, bytes.Equal(large, copied))
}
