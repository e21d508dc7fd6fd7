package cli_test

import (
	"bufio"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// startOnTerminal returns the process, and the user's end of its terminal.
func (s *shell) startOnTerminal(args ...string) (*process, *os.File) {
	user, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(s, err)
	s.Cleanup(func() { _ = user.Close() })
	require.NoError(s, unix.IoctlSetPointerInt(int(user.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(user.Fd()), unix.TIOCGPTN)
	require.NoError(s, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(s, err)
	p := s.command(clustertest.Binary(s), args...)
	p.Stdin, p.Stderr, p.stdin = terminal, terminal, terminal
	require.NoError(s, p.Start())
	require.NoError(s, terminal.Close())
	return p, user
}

func TestATerminalIsAskedBeforeTuplesAreDeleted(t *testing.T) {
	asks := func(verb string) func(*shell) {
		return func(s *shell) {
			s.ok("out", `("job", 1)`, `("result", 2)`)
			ask := func(answer string) *process {
				p, user := s.startOnTerminal("space", verb, s.space)
				question, err := bufio.NewReader(user).ReadString(']')
				require.NoError(s, err)
				require.Equal(s, fmt.Sprintf("Delete 2 tuples and any large values in the space %q? [y/N]", s.space), question)
				_, err = user.WriteString(answer)
				require.NoError(s, err)
				return p
			}
			for _, answer := range []string{"n\n", "\n", "\x04"} {
				ask(answer).exits(2)
			}
			ask("").signal(syscall.SIGINT).exits(2)
			ask("Yes\n").exits(0)
			s.ok("space", "create", s.space)
			require.Equal(s, "0", s.ok("count", "(?, ?)"))
		}
	}
	runAll(t, map[string]func(*shell){
		"empty": asks("empty"),
		"drop":  asks("drop"),
		"only a value": func(s *shell) {
			ref := s.ok("value", "put", s.write("model", "weights"))
			p, user := s.startOnTerminal("space", "drop", s.space)
			_, err := user.WriteString("n\n")
			require.NoError(s, err)
			p.exits(2)
			s.prints("weights", "value", "get", ref)
		},
		"an empty space": func(s *shell) {
			for _, c := range []struct {
				answer   string
				exitCode int
			}{{"n\n", 2}, {"y\n", 0}} {
				s.prints("0", "count", "(?, ?)")
				p, user := s.startOnTerminal("space", "drop", s.space)
				question, err := bufio.NewReader(user).ReadString(']')
				require.NoError(s, err)
				require.Equal(s, fmt.Sprintf("Delete any large values in the space %q? [y/N]", s.space), question)
				_, err = user.WriteString(c.answer)
				require.NoError(s, err)
				p.exits(c.exitCode)
			}
			s.fails(2, s.space, "count", "(?, ?)")
		},
		"not with --yes": func(s *shell) {
			s.ok("out", `("job", 1)`)
			p, _ := s.startOnTerminal("space", "empty", s.space, "--yes")
			p.exits(0)
			p, _ = s.startOnTerminal("space", "drop", s.space, "--yes")
			p.exits(0)
		},
	})
}
