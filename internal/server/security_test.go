package server_test

import (
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/server/auth"
)

func (f *fixture) newToken(name string, flags ...string) string {
	f.t.Helper()
	path := filepath.Join(f.t.TempDir(), "file.json")
	f.mustRun(append([]string{"token", "create", name, "--out", path}, flags...)...)
	return f.readFile(path).Token
}

func TestOnlyLoopbackWorksWithoutCredentials(t *testing.T) {
	f, dir := newFixture(t), t.TempDir()
	for _, flags := range [][]string{{"--listen", "0.0.0.0:7400"}, {"--listen", ":7400"}, {"--advertise", "node.example:7400"}, {"--join", "node.example:7400"}} {
		require.Contains(t, f.mustRefuse(append([]string{"serve", "--data", dir}, flags...)...), "credentials create")
	}
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestEveryWayInNeedsTLSAndAToken(t *testing.T) {
	f := startSecure(t, 1)
	addr, worker := f.Addrs()[0], f.readFile(f.folder.Path(auth.WorkerFile)).Token
	f.roundTrip(f.connectAs(worker, addr))
	for _, token := range []string{"", "worker.WRONG", "nobody"} {
		_, err := f.tryConnect(token, addr)
		require.ErrorIs(t, err, shardline.ErrUnauthorized)
	}
	require.Contains(t, f.dial(0, nil).greet(hello(f.token, 1)).welcome.Message, "needs TLS")

	plain := f.dial(0, nil)
	plain.write([]byte("GET /v1/status HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + f.token + "\r\n\r\n"))
	answer, _ := io.ReadAll(plain)
	require.Contains(t, string(answer), "401 Unauthorized")

	for path, want := range map[string][3]int{ // with no token, a worker's and an admin's
		"/healthz": {200, 200, 200}, "/readyz": {200, 200, 200}, "/v1/status": {401, 200, 200}, "/metrics": {401, 200, 200}, "/debug/pprof/heap": {401, 403, 200},
	} {
		for i, token := range []string{"", worker, f.token} {
			status, _ := f.request(addr, path, "", "Authorization", "Bearer "+token)
			require.Equal(t, want[i], status, "%s with token %d", path, i)
		}
	}
	for _, token := range []string{worker, f.token} {
		require.NotContains(t, f.log(0), token[strings.IndexByte(token, '.'):])
	}
}

func TestANodeThatCannotReachTheCatalogCallsNoTokenWrong(t *testing.T) {
	f := startSecure(t, 3)
	f.Kill(1)
	f.Kill(2)
	status, _ := f.request(f.Addrs()[0], "/metrics", "", "Authorization", "Bearer made.elsewhere")
	require.Equal(t, http.StatusServiceUnavailable, status)
	status, _ = f.request(f.Addrs()[0], "/metrics", "", "Authorization", "Bearer "+f.token)
	require.Equal(t, http.StatusOK, status)
}

func TestAWorkerCannotActAsAPeer(t *testing.T) {
	f := startSecure(t, 1)
	const body = `{"version":1,"addr":"127.0.0.1:1","to":"listener","supports":6}`
	greeting := append([]byte(wire.PeerPreamble+"\x00\x00\x00"), append([]byte{byte(len(body))}, body...)...)
	answer := func(config *tls.Config) string {
		c := f.dial(0, config)
		_, _ = c.Write(greeting)
		frame, err := wire.ReadFrame(c.reader, 4096)
		if err != nil {
			return "hung up"
		}
		return string(frame)
	}
	peerOf := func(folder auth.Folder) *tls.Config {
		node, err := auth.LoadNode(folder.Path(auth.NodeFile))
		require.NoError(t, err)
		node.ToPeers.RootCAs = f.tls.RootCAs
		return node.ToPeers
	}
	other := auth.Folder(t.TempDir())
	require.NoError(t, other.Create(nil, nil, time.Hour))
	noCertificate := f.tls.Clone()
	noCertificate.NextProtos = []string{auth.PeerProtocol}

	require.Equal(t, `{"version":1,"addr":"`+f.Addrs()[0]+`","supports":7}`, answer(peerOf(f.folder)))
	require.Contains(t, answer(nil), "needs TLS")
	require.Contains(t, answer(f.tls), "a node's certificate")
	require.Equal(t, "hung up", answer(noCertificate))
	require.Equal(t, "hung up", answer(peerOf(other)))
}

func TestTokensAreHeldToTheirRoleAndSpaces(t *testing.T) {
	f := startSecure(t, 3)
	operator, everything := f.connect(), shardline.Pattern{"data", shardline.String}
	tenantToken := f.newToken("tenant", "--space", "mine")
	for _, name := range []string{"mine", "theirs"} {
		f.mustRun("space", "create", name)
		require.NoError(t, operator.Space(name).Out(f.ctx, shardline.Tuple{"data", name}))
	}

	reader := f.connectAs(f.newToken("reader", "--role", "read-only"), f.Addrs()[1]).Space("theirs")
	_, err := reader.Rd(f.ctx, everything)
	require.NoError(t, err)
	_, err = reader.In(f.ctx, everything)
	require.ErrorIs(t, err, shardline.ErrForbidden)
	require.ErrorIs(t, reader.DropSpace(f.ctx, "theirs"), shardline.ErrForbidden)

	tenant := f.connectAs(tenantToken, f.Addrs()[2]).Space("mine")
	f.roundTrip(tenant)
	_, err = tenant.Space("theirs").Rd(f.ctx, everything)
	require.ErrorIs(t, err, shardline.ErrForbidden)
	spaces, err := tenant.Spaces(f.ctx)
	require.NoError(t, err)
	require.Len(t, spaces, 1)
	bags, err := tenant.Bags(f.ctx)
	require.NoError(t, err)
	require.NotEmpty(t, bags.Bags)
	for _, bag := range bags.Bags {
		require.Equal(t, spaces[0].ID, bag.Space)
	}
	status, _ := f.request(f.Addrs()[0], "/v1/spaces/theirs/rdp", `{"pattern":["data","theirs"]}`, "Authorization", "Bearer "+tenantToken)
	require.Equal(t, http.StatusForbidden, status)

	// The tenant knows the other space's ID, and the ID of a request that took from it.
	const clientID = 99
	owner := f.dial(0, f.tls).greet(hello(f.token, clientID))
	theirs := owner.call(wire.Request{Op: wire.OpSpace, Slot: 1, Name: "theirs"}).Space
	take := wire.Request{Op: wire.OpInp, Space: theirs, Pattern: encoded(t, `("data", ?string)`)}
	require.Contains(t, string(owner.call(take).Tuples), "theirs")
	copycat := f.dial(0, f.tls).greet(hello(tenantToken, clientID))
	require.EqualValues(t, errcode.Forbidden, copycat.call(take).Code)
	take.Space = spaces[0].ID
	require.Contains(t, string(copycat.call(take).Tuples), "mine")
	take.Seq, take.Space = 2, 12345
	require.EqualValues(t, errcode.NoSpace, copycat.call(take).Code)

	require.Contains(t, f.mustRefuse("token", "list", "--token", tenantToken), "needs an admin token")
	require.Contains(t, f.mustRefuse("node", "remove", "127.0.0.1:1", "--token", tenantToken), "needs an admin token")
	require.Equal(t, "admin\tadmin\tall spaces\nreader\tread-only\tall spaces\ntenant\tread-write\tmine\nworker\tread-write\tall spaces", f.mustRun("token", "list"))
}

func TestRevokingEndsLiveConnectionsAndSurvivesARestart(t *testing.T) {
	f := startSecure(t, 3)
	addr, bystander := f.Addrs()[1], f.connect()
	tokens := map[string]string{"worker": f.readFile(f.folder.Path(auth.WorkerFile)).Token, "later": f.newToken("later")}
	for name, token := range tokens {
		overHTTP := func() int {
			status, _ := f.request(addr, "/v1/status", "", "Authorization", "Bearer "+token)
			return status
		}
		require.Equal(t, http.StatusOK, overHTTP())
		c := f.dial(1, f.tls).greet(hello(token, 5))
		c.write(c.frame(wire.Request{Op: wire.OpIn, Slot: 1, Space: c.defaultSpace(), Pattern: encoded(t, `("late",)`)}))
		c.call(wire.Request{Op: wire.OpPing}) // the node has the take
		f.mustRun("token", "revoke", name)
		require.Equal(t, "unauthorized", c.reply().Code)
		c.requireEnd()
		require.Equal(t, http.StatusUnauthorized, overHTTP())
	}
	f.roundTrip(bystander)
	require.Contains(t, f.mustRefuse("token", "revoke", "admin"), "cannot revoke itself")

	require.NoError(t, f.Restart(f.ctx, 1))
	f.awaitReady(addr)
	for _, token := range tokens {
		_, err := f.tryConnect(token, addr)
		require.ErrorIs(t, err, shardline.ErrUnauthorized)
	}
}

func TestCertificatesRenewWithoutClosingAnything(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 3)
	const expiry = "shardline_certificate_expiry_timestamp_seconds"
	c, before := f.open(0), f.metric(0, expiry)
	f.mustRun("credentials", "renew", string(f.folder), "--valid-for", "19000h")
	for node := range 3 {
		f.eventually(func() bool { return f.metric(node, expiry) > before })
	}
	require.Empty(t, c.call(wire.Request{Op: wire.OpPing}).Code)
	served := f.open(1).Conn.(*tls.Conn).ConnectionState().PeerCertificates[0]
	require.Greater(t, float64(served.NotAfter.Unix()), before)
	require.NoError(t, f.Restart(f.ctx, 2))
	f.awaitReady(f.Addrs()[2])

	rescue := f.readFile(f.mustRun("credentials", "recover", string(f.folder))).Token
	f.eventually(func() bool {
		_, err := f.tryConnect(rescue, f.Addrs()[0])
		return err == nil
	})

	require.NoError(t, os.WriteFile(f.folder.Path(auth.NodeFile), []byte("half a file"), 0o600))
	f.eventually(func() bool { return strings.Contains(f.log(0), "keeping the old credentials") })
	f.roundTrip(f.connect())
}

func TestAHandshakeIsResumedAtAnyNodeButProvesNoToken(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 3)
	config := f.tls.Clone()
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	greet := func(node int, token string) (code string, didResume bool) {
		c := f.dial(node, config).greet(hello(token, 1))
		return c.welcome.Code, c.Conn.(*tls.Conn).ConnectionState().DidResume
	}
	for node := range 3 {
		code, didResume := greet(node, f.token)
		require.Empty(t, code)
		require.Equal(t, node > 0, didResume)
	}
	code, didResume := greet(0, "")
	require.True(t, didResume)
	require.EqualValues(t, errcode.Unauthorized, code)
}
