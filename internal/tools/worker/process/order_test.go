package process

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAProgramIsSignalledBeforeChildrenWhoseIDsHaveWrappedAround(t *testing.T) {
	require.Equal(t, []int{32700, 32760, 301, 305}, inOrderOfStart([]int{301, 305, 32700, 32760}, 32700))
}
