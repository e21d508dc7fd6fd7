package rig

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRigsThatDrawTheSameSubnetGetDifferentOnes(t *testing.T) {
	first, err := reserveSubnet(subnets - 1)
	require.NoError(t, err)
	defer first.release()
	second, err := reserveSubnet(subnets - 1)
	require.NoError(t, err)
	defer second.release()
	require.NotEqual(t, first.host(1), second.host(1))
}
