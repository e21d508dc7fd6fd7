package server_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/server/auth"
)

// rotate puts a new token in the connection file at path, and revokes the old one.
func (f *fixture) rotate(path, old, name string) {
	f.mustRun("token", "create", name, "--out", path+".new")
	require.NoError(f.t, os.Rename(path+".new", path))
	f.mustRun("token", "revoke", old)
}

func (f *fixture) copyOfWorkerFile() string {
	file, path := f.readFile(f.folder.Path(auth.WorkerFile)), filepath.Join(f.t.TempDir(), "worker.json")
	require.NoError(f.t, os.WriteFile(path, file.Encode(), 0o600))
	return path
}

func TestEveryRequestRunsOnceWhileTokensRotate(t *testing.T) {
	t.Parallel()
	const pairs = 16
	f := startSecure(t, 3)
	path := f.copyOfWorkerFile()
	client, err := shardline.Connect(f.ctx, f.Addrs(), shardline.WithCredentials(path))
	require.NoError(t, err)
	defer func() { require.NoError(t, client.Close()) }()

	var passed atomic.Int64
	var isOver atomic.Bool
	var loops sync.WaitGroup
	defer loops.Wait()
	defer isOver.Store(true)
	// A take that is lost, or an out that runs twice, breaks its pair's sequence.
	for pair := range pairs {
		loops.Go(func() {
			for i := int64(0); !isOver.Load(); i++ {
				if !assert.NoError(t, client.Out(f.ctx, shardline.Tuple{fmt.Sprint("item", pair), i})) {
					return
				}
				got, err := client.In(f.ctx, shardline.Pattern{fmt.Sprint("item", pair), shardline.Int})
				if !assert.NoError(t, err) || !assert.EqualValues(t, i, got[1]) {
					return
				}
				passed.Add(1)
			}
		})
	}
	blocked := make(chan error, 1)
	go func() { _, err := client.In(f.ctx, shardline.Pattern{"last"}); blocked <- err }()
	// The name of the first token comes back, and so does that of a later one.
	names := []string{"worker", "a", "b", "worker", "a", "c"}
	for i, name := range names[1:] {
		f.rotate(path, names[i], name)
		before := passed.Load()
		f.eventually(func() bool { return passed.Load() > before+20*pairs || t.Failed() })
	}
	isOver.Store(true)
	loops.Wait()
	require.NoError(t, client.Out(f.ctx, shardline.Tuple{"last"}))
	require.NoError(t, <-blocked)
	for pair := range pairs {
		require.Zero(t, f.count(client, fmt.Sprint("item", pair), shardline.Int).Waiting)
	}

	f.mustRun("token", "revoke", "c")
	f.eventually(func() bool { _, err = client.Count(f.ctx, shardline.Pattern{"last"}); return err != nil })
	require.ErrorIs(t, err, shardline.ErrUnauthorized)
}

// deafConn loses all that it reads while isDeaf is set, until it ends.
type deafConn struct {
	net.Conn
	isDeaf *atomic.Bool
}

func (c deafConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); !c.isDeaf.Load() {
			return n, err
		} else if err != nil {
			return 0, err
		}
	}
}

func TestRequestsWhoseRepliesWereLostRunOnceUnderTheNextToken(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 1)
	path, operator := f.copyOfWorkerFile(), f.connect()
	var isDeaf atomic.Bool
	client, err := shardline.Connect(f.ctx, f.Addrs(), shardline.WithCredentials(path),
		shardline.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return deafConn{conn, &isDeaf}, err
		}))
	require.NoError(t, err)
	defer func() { require.NoError(t, client.Close()) }()
	require.NoError(t, client.OutMany(f.ctx, []shardline.Tuple{{"taken", 1}, {"taken", 2}}))
	waiting := func(name string) int64 { return f.count(operator, name, shardline.Int).Waiting }

	isDeaf.Store(true)
	var calls sync.WaitGroup
	calls.Go(func() { assert.NoError(t, client.Out(f.ctx, shardline.Tuple{"written", 1})) })
	calls.Go(func() {
		got, err := client.In(f.ctx, shardline.Pattern{"taken", shardline.Int})
		assert.NoError(t, err)
		assert.Equal(t, shardline.Tuple{"taken", int64(1)}, got)
	})
	f.eventually(func() bool { return waiting("written") == 1 && waiting("taken") == 1 })
	f.rotate(path, "worker", "next")
	isDeaf.Store(false)
	calls.Wait()
	require.Equal(t, []int64{1, 1}, []int64{waiting("written"), waiting("taken")})
}

func TestAWorkerKeepsItsJobsWhileTokensRotate(t *testing.T) {
	t.Parallel()
	f, dir := startSecure(t, 1), t.TempDir()
	f.mustRun("token", "create", "old", "--out", dir+"/worker.json")
	f.mustRun("out", `("job", 1)`)
	work := f.command("work", `("job", ?int)`, "--credentials", "worker.json", "--jobs", "2", "--limit", "2", "--", "/bin/sh", "-c",
		`echo "$1" >>starts; until [ -e go ]; do /bin/sleep 0.1; done; echo "(\"result\", $1)"`)
	work.Dir = dir
	f.background(work)
	starts := func() string { text, _ := os.ReadFile(dir + "/starts"); return string(text) }
	f.eventually(func() bool { return starts() == "1\n" })
	f.rotate(dir+"/worker.json", "old", "new")
	f.mustRun("out", `("job", 2)`)
	require.NoError(t, os.WriteFile(dir+"/go", nil, 0o600))
	require.NoError(t, work.Wait())
	require.Equal(t, "1\n2\n", starts())
	require.Equal(t, "2", f.mustRun("count", `("result", ?int)`))
}

func TestSettingsGoOnWhileTokensRotate(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 3)
	path := f.copyOfWorkerFile()
	client, err := shardline.Connect(f.ctx, f.Addrs(), shardline.WithCredentials(path))
	require.NoError(t, err)
	defer func() { require.NoError(t, client.Close()) }()

	var paused atomic.Int64
	var isOver atomic.Bool
	var loop sync.WaitGroup
	defer loop.Wait()
	defer isOver.Store(true)
	// Its refusal tells the client of the rotation.
	loop.Go(func() {
		_, err := client.In(f.ctx, shardline.Pattern{"last"})
		assert.NoError(t, err)
	})
	defer func() { assert.NoError(t, client.Out(f.ctx, shardline.Tuple{"last"})) }()
	loop.Go(func() {
		for ; !isOver.Load(); paused.Add(1) {
			_, pauseErr := client.Pause(f.ctx, shardline.Pattern{"job", shardline.Int})
			_, err := client.Unpause(f.ctx, shardline.Pattern{"job", shardline.Int})
			if !assert.NoError(t, pauseErr) || !assert.NoError(t, err) {
				return
			}
		}
	})
	names := []string{"worker", "a", "b", "c", "d", "e", "f", "g", "h"}
	for i, name := range names[1:] {
		f.rotate(path, names[i], name)
		before := paused.Load()
		f.eventually(func() bool { return paused.Load() > before+2 || t.Failed() })
	}
}
