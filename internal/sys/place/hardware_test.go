package place

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestOnlyCardsWithADeviceAreHardware(t *testing.T) {
	require.Equal(t, []string{"52:54:00:12:34:56"}, Hardware(fstest.MapFS{
		"class/net/docker0/address":    {Data: []byte("02:42:ac:11:00:01\n")},
		"class/net/eth0/address":       {Data: []byte("52:54:00:12:34:56\n")},
		"class/net/eth0/device/vendor": {},
	}))
}
