package peer

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

func FuzzGreeting(f *testing.F) {
	f.Add(appendFrame(nil, []byte(`{"version":1,"addr":"a:7400","lane":1}`)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		g, err := readGreeting(bytes.NewReader(stream))
		if err != nil || len(stream) > greetingBytes/6 { // an escape takes six bytes
			return
		}
		var written bytes.Buffer
		require.NoError(t, writeGreeting(&written, "", g))
		again, err := readGreeting(&written)
		require.NoError(t, err)
		g.Version, g.Supports = Version, wire.LatestVersion
		require.Equal(t, g, again)
	})
}
