package server_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/server/auth"
)

func TestDamagedFlagsAreNeverActedOn(t *testing.T) {
	f := start(t, 1, "--zone", "rack0")
	f.Kill(0)
	path := filepath.Join(f.DataDir(0), "flags.json")
	saved, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.Replace(saved, []byte("rack0"), []byte("rack4"), 1), 0o600))
	require.Contains(t, f.mustRefuse("serve", "--data", f.DataDir(0)), "checksum")

	require.NoError(t, f.Restart(f.ctx, 0), "giving all the flags again mends the file")
	mended, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(saved), string(mended))
}

func TestNewCredentialsWorkThoughTheirNamesWereRevoked(t *testing.T) {
	f := startSecure(t, 1)
	addr, old := f.Addrs()[0], f.readFile(f.folder.Path(auth.WorkerFile)).Token
	f.mustRun("token", "revoke", "worker")
	rotated := f.newToken("worker")
	_, err := f.tryConnect(old, addr)
	require.ErrorIs(t, err, shardline.ErrUnauthorized, "using a name again does not bring its first token back")

	nodeFile := f.folder.Path(auth.NodeFile)
	f.Kill(0)
	f.folder = auth.Folder(t.TempDir())
	f.mustRun("credentials", "create", string(f.folder))
	require.NoError(t, os.Rename(f.folder.Path(auth.NodeFile), nodeFile))
	workerFile := f.readFile(f.folder.Path(auth.WorkerFile))
	fresh, err := workerFile.TLS()
	require.NoError(t, err)
	f.tls.RootCAs = fresh.RootCAs // the cluster's probes share this configuration
	require.NoError(t, f.Restart(f.ctx, 0))
	require.NoError(t, f.WaitReady(f.ctx))
	f.roundTrip(f.connectAs(workerFile.Token, addr))

	f.mustRun("token", "revoke", "worker")
	for _, token := range []string{old, rotated, workerFile.Token} {
		_, err := f.tryConnect(token, addr)
		require.ErrorIs(t, err, shardline.ErrUnauthorized)
	}
}

func TestANewConnectionFileListsThePresentNodes(t *testing.T) {
	f := startSecure(t, 4)
	addrs, path := f.Addrs(), filepath.Join(t.TempDir(), "ada.json")
	file := f.readFile(f.folder.Path(auth.AdminFile))
	file.Addrs = addrs[2:]
	require.NoError(t, os.WriteFile(f.folder.Path(auth.AdminFile), file.Encode(), 0o600))
	f.mustRun("node", "drain", addrs[3])
	f.mustRun("node", "remove", addrs[3])
	f.mustRun("token", "create", "ada", "--out", path)
	require.ElementsMatch(t, addrs[:3], f.readFile(path).Addrs)
}

func TestChangesAreLoggedAndLostRedundancyIsReported(t *testing.T) {
	f := startSecure(t, 3)
	token := f.newToken("ada")
	f.mustRun("space", "create", "screen")
	f.mustRun("space", "drop", "screen")
	for _, words := range []string{"key=token/ada", `created" space=screen`, `its name" space=screen`} {
		f.eventually(func() bool { return strings.Contains(withoutNode(f.log(1)), words) })
	}
	require.NotContains(t, f.log(1), token)
	f.Kill(2)
	require.Contains(t, f.mustRun("status"), "8 of 8 shards have fewer than their 3 replicas")
}

// withoutNode drops the attribute that follows each message of a node's log.
func withoutNode(log string) string {
	fields := strings.Fields(log)
	return strings.Join(slices.DeleteFunc(fields, func(field string) bool { return strings.HasPrefix(field, "node=") }), " ")
}

// nodePEM returns the nodes' certificate and key.
func (f *fixture) nodePEM() []byte {
	var node struct{ Certificate, Key string }
	text, err := os.ReadFile(f.folder.Path(auth.NodeFile))
	require.NoError(f.t, err)
	require.NoError(f.t, json.Unmarshal(text, &node))
	return []byte(node.Certificate + node.Key)
}

// startHAProxy runs the shipped file in front of three nodes, and returns its address.
func (f *fixture) startHAProxy() (front string) { return f.startHAProxyFor(f.Addrs()) }

func (f *fixture) startHAProxyFor(addrs []string) (front string) {
	if _, err := exec.LookPath("haproxy"); err != nil && os.Getenv("CI") == "" {
		f.t.Skip("haproxy is not installed")
	}
	t := f.t
	certificate, front := filepath.Join(t.TempDir(), "balancer.pem"), f.freeAddr()
	require.NoError(t, os.WriteFile(certificate, f.nodePEM(), 0o600))
	proxy := exec.CommandContext(f.ctx, "haproxy", "-db", "-n", "100", "-f", "../../deploy/haproxy/haproxy.cfg")
	proxy.Env = []string{
		"LISTEN=" + front, "NODE_A=" + addrs[0], "NODE_B=" + addrs[1], "NODE_C=" + addrs[2],
		"CA=" + f.folder.Path(auth.AuthorityFile), "CERTIFICATE=" + certificate,
	}
	proxy.Stderr = t.Output()
	f.background(proxy)
	f.awaitReady(front)
	return front
}

func TestHAProxyEndsTheRequestsOfANodeThatHasFallenSilent(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 3)
	front, ended := f.startHAProxy(), make(chan int, 3)
	for i := range cap(ended) { // the balancer gives each node one
		caller := f.dialAddr(front, f.tls).post(f.token, "in", fmt.Sprintf(`{"pattern":["job"],"id":"take-%d"}`, i))
		f.awaitBlocked(1, uint64(i+1))
		go func() {
			status, _ := caller.answer()
			ended <- status
		}()
	}
	require.NoError(t, f.Freeze(0))
	require.NotEqual(t, http.StatusOK, <-ended)
	require.NoError(t, f.ctx.Err(), "the caller ran into its own time-out")
	f.awaitBlocked(1, 2)
}

func TestTheHAProxyExampleLosesNoTupleToACallerThatHungUp(t *testing.T) {
	f := startSecure(t, 3)
	front := f.startHAProxy()
	ctx, hangUp := context.WithCancel(f.ctx)
	take, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+front+"/v1/spaces/default/in", strings.NewReader(`{"pattern":["gift"],"id":"take"}`))
	require.NoError(t, err)
	take.Header.Set("Authorization", "Bearer "+f.token)
	go func() { _, _ = (&http.Client{Transport: &http.Transport{TLSClientConfig: f.tls}}).Do(take) }()
	blocked := func() bool { return strings.Contains(f.mustRun("status"), "BLOCKED ON") }
	f.eventually(blocked)
	hangUp()
	f.eventually(func() bool { return !blocked() })

	status, answer := f.request(front, "/v1/spaces/default/out", `{"tuple":["gift"]}`, "Authorization", "Bearer "+f.token)
	require.Equal(t, http.StatusOK, status, answer)
	require.Equal(t, `("gift")`, strings.Replace(f.mustRun("inp", `("gift",)`), ",", "", 1))
}
