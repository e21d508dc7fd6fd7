package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheNumberOfReplicasChangesByCommand(t *testing.T) {
	f := start(t, 5)
	f.mustRun("out", `("kept", 1)`)
	for wanted, cause := range map[string]string{"2": "between 3 and 7", "7": "add nodes first", "five": "not a number"} {
		require.Contains(t, f.mustRefuse("node", "replicas", wanted), cause)
	}
	f.mustRun("node", "replicas", "5")
	require.Contains(t, f.mustRefuse("node", "drain", f.Addrs()[0]), "5 replicas")

	f.Kill(3)
	f.Kill(4)
	f.mustRun("out", `("kept", 2)`)
	f.mustRun("node", "replicas", "3")
	f.mustRun("node", "remove", f.Addrs()[4])
	f.Kill(2)
	require.Equal(t, "2", f.mustRun("count", `("kept", ?)`))
}
