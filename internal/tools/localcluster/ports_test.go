package localcluster

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAChosenPortIsReserved(t *testing.T) {
	addr, err := FreeAddr()
	require.NoError(t, err)
	require.Error(t, reserve(int(netip.MustParseAddrPort(addr).Port())))
}
