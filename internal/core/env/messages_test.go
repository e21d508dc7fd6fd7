package env

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANewMessageIsEmptyAndHasItsRoom(t *testing.T) {
	for _, size := range []int{0, 100, 2047, 2048, 4095, 4096, 100_000, 1<<mostRecycledBits - 1, 1 << mostRecycledBits} {
		for range 3 {
			msg := NewMessage(size)
			require.Empty(t, msg)
			require.GreaterOrEqual(t, cap(msg), size)
			RecycleMessage(msg[:size])
		}
	}
}

func TestOnlyAWholeMessageIsUsedAgain(t *testing.T) {
	const size = 5000
	for _, other := range [][]byte{make([]byte, size, 8192), NewMessage(size)[1:size]} {
		RecycleMessage(other)
		require.NotSame(t, &other[0], &NewMessage(size)[:1][0])
	}
}
