package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"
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

func TestAProgramInheritsItsWorkersDescriptors(t *testing.T) {
	s := newShell(t, startCluster(t))
	s.ok("out", `("job", 1)`)
	program := s.script(`echo a >&3; echo b >&5`)
	s.command("sh", "-c", `shardline work '("job", ?int)' --until-done -- "$0" 3>log 5>&3`, program).start().exits(0)
	require.Equal(t, "a\nb\n", s.read("log"))
}
