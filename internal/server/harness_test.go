package server_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/server/auth"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

const (
	maxWait = time.Minute
	poll    = 10 * time.Millisecond
)

// fixture is a running cluster, and the ways to reach it.
type fixture struct {
	*localcluster.Cluster
	t      testing.TB
	ctx    context.Context
	folder auth.Folder // empty without credentials
	tls    *tls.Config
	token  string // the admin's
}

func newFixture(t testing.TB) *fixture {
	clustertest.Binary(t) // the first build may take longer than a test is given
	ctx, cancel := context.WithTimeout(t.Context(), maxWait)
	t.Cleanup(cancel)
	return &fixture{t: t, ctx: ctx}
}

func start(t testing.TB, nodes int, args ...string) *fixture {
	return newFixture(t).start(nodes, args)
}

func startSecure(t testing.TB, nodes int, args ...string) *fixture {
	f := newFixture(t)
	f.folder = auth.Folder(t.TempDir())
	f.mustRun("credentials", "create", string(f.folder))
	file := f.readFile(f.folder.Path(auth.AdminFile))
	var err error
	f.tls, err = file.TLS()
	require.NoError(t, err)
	f.token = file.Token
	return f.start(nodes, append(args, "--credentials", f.folder.Path(auth.NodeFile)))
}

func (f *fixture) start(nodes int, args []string) *fixture {
	f.Cluster = clustertest.Start(f.t, localcluster.Options{Nodes: nodes, Shards: 8, Args: args, TLS: f.tls})
	return f
}

func (f *fixture) readFile(path string) *connfile.File {
	file, err := connfile.Read(path)
	require.NoError(f.t, err)
	return file
}

// command is the shardline program, as the admin of the cluster if one is running.
func (f *fixture) command(args ...string) *exec.Cmd {
	command := exec.CommandContext(f.ctx, clustertest.Binary(f.t), args...)
	command.Env = []string{}
	if f.Cluster != nil {
		command.Env = append(command.Env, "SHARDLINE_ADDR="+strings.Join(f.Addrs(), ","))
	}
	if f.folder != "" {
		command.Env = append(command.Env, "SHARDLINE_CREDENTIALS="+f.folder.Path(auth.AdminFile))
	}
	return command
}

func (f *fixture) mustRun(args ...string) string {
	f.t.Helper()
	command, problems := f.command(args...), &strings.Builder{}
	command.Stderr = problems
	output, err := command.Output()
	require.NoError(f.t, err, "%s", problems)
	return strings.TrimSpace(string(output))
}

// mustRefuse returns what the program printed.
func (f *fixture) mustRefuse(args ...string) string {
	f.t.Helper()
	command := f.command(args...)
	output, _ := command.CombinedOutput()
	require.Equal(f.t, 2, command.ProcessState.ExitCode(), "%s", output)
	return string(output)
}

// background runs the program until the test ends.
func (f *fixture) background(command *exec.Cmd) *exec.Cmd {
	if command.Stderr == nil {
		command.Stderr = f.t.Output()
	}
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	return command
}

func (f *fixture) freeAddr() string {
	addr, err := localcluster.FreeAddr()
	require.NoError(f.t, err)
	return addr
}

func (f *fixture) tryConnect(token string, addrs ...string) (*shardline.Client, error) {
	client, err := shardline.Connect(f.ctx, addrs, shardline.WithToken(token), shardline.WithTLS(f.tls), shardline.WithFixedAddrs())
	if err == nil {
		f.t.Cleanup(func() { _ = client.Close() })
	}
	return client, err
}

func (f *fixture) connectAs(token string, addrs ...string) *shardline.Client {
	f.t.Helper()
	client, err := f.tryConnect(token, addrs...)
	require.NoError(f.t, err)
	return client
}

func (f *fixture) connect() *shardline.Client { return f.connectAs(f.token, f.Addrs()...) }

// roundTrip shows that client is served.
func (f *fixture) roundTrip(client *shardline.Client) {
	f.t.Helper()
	id := rand.Int64()
	require.NoError(f.t, client.Out(f.ctx, shardline.Tuple{"probe", id}))
	_, err := client.In(f.ctx, shardline.Pattern{"probe", id})
	require.NoError(f.t, err)
}

// request sends a body-less GET, or a POST of body. headers are names and values in turn.
func (f *fixture) request(addr, path, body string, headers ...string) (status int, answer string) {
	f.t.Helper()
	method, scheme := http.MethodGet, "http://"
	if body != "" {
		method = http.MethodPost
	}
	if f.tls != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(f.ctx, method, scheme+addr+path, strings.NewReader(body))
	require.NoError(f.t, err)
	request.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := (&http.Transport{TLSClientConfig: f.tls, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, err.Error()
	}
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, string(text)
}

func (f *fixture) awaitReady(addr string) {
	f.t.Helper()
	f.eventually(func() bool {
		status, _ := f.request(addr, "/readyz", "")
		return status == http.StatusOK
	})
}

func (f *fixture) eventually(done func() bool) {
	f.t.Helper()
	for !done() {
		select {
		case <-f.ctx.Done():
			f.t.Fatal("timed out")
		case <-time.After(poll):
		}
	}
}

func (f *fixture) metric(node int, name string) float64 {
	f.t.Helper()
	status, text := f.request(f.Addrs()[node], "/metrics", "", "Authorization", "Bearer "+f.token)
	require.Equal(f.t, http.StatusOK, status, text)
	_, rest, found := strings.Cut(text, "\n"+name+" ")
	require.True(f.t, found, "no metric %s", name)
	line, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(line, 64)
	require.NoError(f.t, err)
	return value
}

func (f *fixture) log(node int) string {
	text, err := os.ReadFile(f.LogPath(node))
	require.NoError(f.t, err)
	return string(text)
}

// rawConn speaks the protocol by hand, to do what the library would not.
type rawConn struct {
	net.Conn
	t       testing.TB
	reader  *bufio.Reader
	welcome wire.Welcome
}

func (f *fixture) dial(node int, config *tls.Config) *rawConn {
	f.t.Helper()
	return f.dialAddr(f.Addrs()[node], config)
}

func (f *fixture) dialAddr(addr string, config *tls.Config) *rawConn {
	f.t.Helper()
	conn, err := net.Dial("tcp", addr)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(maxWait)))
	stream := conn
	if config != nil {
		stream = tls.Client(conn, config)
	}
	return &rawConn{Conn: stream, t: f.t, reader: bufio.NewReaderSize(stream, 512)}
}

func hello(token string, client uint64) []byte {
	return wire.AppendFrame([]byte(wire.ClientPreamble), &wire.Hello{Version: wire.Version, Client: client, Token: token})
}

// open returns a welcomed connection.
func (f *fixture) open(node int) *rawConn {
	f.t.Helper()
	c := f.dial(node, f.tls).greet(hello(f.token, rand.Uint64()))
	require.Empty(f.t, c.welcome.Message)
	return c
}

func (c *rawConn) write(data []byte) {
	c.t.Helper()
	_, err := c.Write(data)
	require.NoError(c.t, err)
}

func (c *rawConn) greet(opening []byte) *rawConn {
	c.t.Helper()
	c.write(opening)
	body, err := wire.ReadFrame(c.reader, limits.FrameBytes)
	require.NoError(c.t, err)
	require.NoError(c.t, wire.Decode(body, &c.welcome))
	return c
}

func (c *rawConn) frame(r wire.Request) []byte {
	r.Seq, r.Stamp = max(r.Seq, 1), c.welcome.Stamp
	return wire.AppendFrame(nil, &r)
}

// reply returns the next final reply.
func (c *rawConn) reply() (reply wire.Reply) {
	c.t.Helper()
	for reply.Move = true; !reply.Final(); {
		body, err := wire.ReadFrame(c.reader, limits.FrameBytes)
		require.NoError(c.t, err)
		reply = wire.Reply{}
		require.NoError(c.t, wire.Decode(body, &reply))
	}
	return reply
}

func (c *rawConn) call(r wire.Request) wire.Reply {
	c.t.Helper()
	c.write(c.frame(r))
	return c.reply()
}

func (c *rawConn) defaultSpace() uint64 {
	return c.call(wire.Request{Op: wire.OpSpace, Name: admin.DefaultSpace}).Space
}

func (c *rawConn) requireEnd() {
	c.t.Helper()
	_, err := c.reader.ReadByte()
	require.ErrorIs(c.t, err, io.EOF)
}

func encoded(t testing.TB, text string) []byte {
	data, err := notation.ParsePattern(nil, []byte(text))
	require.NoError(t, err)
	return data
}
