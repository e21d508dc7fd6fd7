package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
)

func TestAProgramKeepsToItsWorkersCluster(t *testing.T) {
	own, other := startCluster(t), startCluster(t)
	s, ours, theirs := newShell(t, own), own.Addrs()[0], other.Addrs()[0]
	s.ok("out", `("job", 1)`)
	s.ok("out", "--addr", theirs, "--space", "default", `("param", "theirs")`)
	s.ok("out", "--space", "default", `("param", "ours")`)
	// Each command picks one of its addresses at random. The last names the other cluster on purpose.
	program := s.script(`for try in $(seq 20); do shardline rd --space default --addr "$1,$2" '("param", ?string)'; done | sort -u > mixed
shardline rd --space default --addr "$2" '("param", ?string)' > named`)
	s.ok("work", `("job", ?int)`, "--until-done", "--", program, ours, theirs)
	require.Equal(t, `("param", "ours")`+"\n", s.read("mixed"))
	require.Equal(t, `("param", "theirs")`+"\n", s.read("named"))
}

func TestAProgramFindsItsWorkersCredentialsFromAnyFolder(t *testing.T) {
	t.Parallel()
	s := &shell{T: t, cluster: &localcluster.Cluster{}, dir: t.TempDir(), space: "default"}
	const credentials = "--credentials=creds/worker.json"
	s.ok("credentials", "create", "creds", "--addr", "127.0.0.1:1")
	addr := s.dev("--data", "data", "--nodes", "1", "--shards", "1")
	s.ok("out", `("param", 1)`, addr, credentials)
	program := s.script(`cd / && shardline rd '("param", ?int)' >&2`)
	for _, start := range []string{
		"shardline work " + credentials,
		"SHARDLINE_CREDENTIALS=creds/worker.json shardline work",
		"mkdir creds/inner && ln -s creds/inner link && shardline work --credentials link/../worker.json",
	} {
		s.ok("out", `("job", 1)`, addr, credentials)
		work := s.command("sh", "-c", start+` '("job", ?int)' --until-done --tries 1 --signal-grace 0 "$0" -- "$1"`, addr, program)
		require.Contains(t, work.start().exits(0), "1 job finished")
	}
}

func TestAProgramInheritsItsWorkersDescriptors(t *testing.T) {
	s := newShell(t, startCluster(t))
	s.ok("out", `("job", 1)`)
	program := s.script(`echo a >&3; echo b >&5`)
	s.command("sh", "-c", `shardline work '("job", ?int)' --until-done -- "$0" 3>log 5>&3`, program).start().exits(0)
	require.Equal(t, "a\nb\n", s.read("log"))
}
