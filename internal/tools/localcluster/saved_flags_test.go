package localcluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestANodeStaysOnlyIfItListensAndAdvertisesAsBefore(t *testing.T) {
	const advertised = `{"listen": "127.0.0.1:8200", "advertise": "a:9000"}`
	for name, c := range map[string]struct {
		saved, args string
		port        int
		stays       bool
	}{
		"the same command":  {advertised, "--advertise a:9000", 8200, true},
		"among other flags": {advertised, "--zone z --log-json --advertise=a:9000 --trust-local-users", 8200, true},
		"the saved flag":    {advertised, "", 8200, true},
		"its own --listen":  {`{"listen": "a:9000"}`, "--listen a:9000", 8200, true},
		"another port":      {advertised, "--advertise a:9000", 8400, false},
		"another host":      {advertised, "--log-json --advertise b:9000", 8200, false},
		"another --listen":  {advertised, "--listen b:8200", 8200, false},
		"damaged flags":     {"{", "", 8200, false},
	} {
		t.Run(name, func(t *testing.T) {
			o := Options{Dir: t.TempDir(), Args: strings.Fields(c.args)}
			require.NoError(t, os.Mkdir(o.DataDir(0), 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(o.DataDir(0), FlagsName), []byte(c.saved), 0o600))
			want := map[string]string{}
			if !c.stays {
				want[o.DataDir(0)] = loopback(c.port)
			}
			assert.Equal(t, want, o.changedAddrs([]string{loopback(c.port)}))
		})
	}
}
