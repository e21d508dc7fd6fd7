package cli_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
	"github.com/shardline/shardline/internal/tools/storage/s3test"
)

// maxWait bounds a command that should end, so that a hang fails its own test.
const maxWait = 2 * time.Minute

// shell runs the real program in a folder and a space of its own.
type shell struct {
	*testing.T
	cluster    *localcluster.Cluster
	dir, space string
	// endpoint is where the program finds buckets. By default, nothing answers there.
	endpoint string
}

var spaces atomic.Int64

func startCluster(t *testing.T) *localcluster.Cluster {
	return clustertest.Start(t, localcluster.Options{Shards: 8})
}

func newShell(t *testing.T, cluster *localcluster.Cluster, spaceFlags ...string) *shell {
	s := &shell{t, cluster, t.TempDir(), fmt.Sprint("test", spaces.Add(1)), ""}
	s.ok(append([]string{"space", "create", s.space}, spaceFlags...)...)
	return s
}

// runAll runs tests side by side on one cluster.
func runAll(t *testing.T, tests map[string]func(*shell)) {
	t.Parallel()
	cluster := startCluster(t)
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newShell(t, cluster))
		})
	}
}

type process struct {
	*exec.Cmd
	shell          *shell
	stdin          io.WriteCloser
	stdout, stderr bytes.Buffer
}

func (s *shell) command(program string, args ...string) *process {
	ctx, cancel := context.WithTimeout(s.Context(), maxWait)
	s.Cleanup(cancel)
	p := &process{Cmd: exec.CommandContext(ctx, program, args...), shell: s}
	p.Dir, p.Stdout, p.Stderr, p.WaitDelay = s.dir, &p.stdout, &p.stderr, time.Second
	p.Env = append(os.Environ(), "SHARDLINE_ADDR="+strings.Join(s.cluster.Addrs(), ","), "SHARDLINE_SPACE="+s.space, "SHARDLINE_CACHE="+s.dir+"/cache",
		"PATH="+filepath.Dir(clustertest.Binary(s))+":"+os.Getenv("PATH"))
	p.Env = append(p.Env, s3test.Env(cmp.Or(s.endpoint, "http://127.0.0.1:1"))...)
	return p
}

func (p *process) start() *process {
	var err error
	p.stdin, err = p.StdinPipe()
	require.NoError(p.shell, err)
	require.NoError(p.shell, p.Start())
	return p
}

func (s *shell) start(args ...string) *process {
	return s.command(clustertest.Binary(s), args...).start()
}

// exits ends the input, requires an exit code, and returns the output.
func (p *process) exits(code int) string {
	p.shell.Helper()
	_ = p.stdin.Close()
	_ = p.Wait() // the code says it all
	require.Equal(p.shell, code, p.ProcessState.ExitCode(), "%.300q\n%.2000s", p.Args[1:], &p.stderr)
	return strings.TrimSuffix(p.stdout.String(), "\n")
}

func (p *process) signal(signal syscall.Signal) *process {
	require.NoError(p.shell, p.Process.Signal(signal))
	return p
}

func (p *process) kill() { p.signal(syscall.SIGKILL).exits(-1) }

func (p *process) feed(text string) *process {
	_, _ = io.WriteString(p.stdin, text) // a refusal may come before the end
	return p
}

func (s *shell) ok(args ...string) string {
	s.Helper()
	return s.start(args...).exits(0)
}

func (s *shell) prints(want string, args ...string) {
	s.Helper()
	require.Equal(s, want, s.ok(args...))
}

// fails requires an exit code, no output, and a message that holds cause.
func (s *shell) fails(code int, cause string, args ...string) {
	s.Helper()
	p := s.start(args...)
	require.Empty(s, p.exits(code))
	require.Contains(s, p.stderr.String(), cause)
}

// until repeats check until it holds.
func (s *shell) until(check func() bool) {
	s.Helper()
	for deadline, ticks := time.Now().Add(maxWait), time.Tick(5*time.Millisecond); !check(); <-ticks {
		require.True(s, time.Now().Before(deadline), "the condition never held")
	}
}

func (s *shell) untilPrints(part string, args ...string) {
	s.Helper()
	s.until(func() bool { return strings.Contains(s.ok(args...), part) })
}

func (s *shell) counts(pattern string, waiting, claimed, parked int) {
	s.Helper()
	require.JSONEq(s, fmt.Sprintf(`{"waiting":%d,"claimed":%d,"parked":%d,"delayed":0}`, waiting, claimed, parked), s.ok("count", pattern, "--json"))
}

func (s *shell) write(name, content string) string {
	require.NoError(s, os.WriteFile(filepath.Join(s.dir, name), []byte(content), 0o700))
	return "./" + name
}

func (s *shell) read(name string) string {
	content, _ := os.ReadFile(filepath.Join(s.dir, name)) // empty until it exists
	return string(content)
}

// numbered formats each number from first up to end.
func numbered(format string, first, end int) string {
	var text []byte
	for i := first; i < end; i++ {
		text = fmt.Appendf(text, format, i)
	}
	return string(text)
}

// sameLines compares line by line in any order, since equal totals could hide a loss and a duplicate.
func (s *shell) sameLines(want, got string) {
	s.Helper()
	sorted := func(text string) []string {
		return slices.Sorted(strings.SplitSeq(strings.TrimSuffix(text, "\n"), "\n"))
	}
	wantLines, gotLines := sorted(want), sorted(got)
	for i := range min(len(wantLines), len(gotLines)) {
		if wantLines[i] != gotLines[i] {
			s.Fatalf("got %q where %q belongs, with %d lines for %d", gotLines[i], wantLines[i], len(gotLines), len(wantLines))
		}
	}
	require.Equal(s, len(wantLines), len(gotLines))
}
