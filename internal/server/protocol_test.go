package server_test

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func withAndWithoutTLS(t *testing.T, nodes int, test func(*testing.T, *fixture), args ...string) {
	t.Run("plain", func(t *testing.T) { test(t, start(t, nodes, args...)) })
	t.Run("TLS", func(t *testing.T) { test(t, startSecure(t, nodes, args...)) })
}

func TestFramesSurviveAnySplitting(t *testing.T) {
	withAndWithoutTLS(t, 1, func(t *testing.T, f *fixture) {
		c, random := f.open(0), rand.New(rand.NewPCG(1, 2))
		space := c.defaultSpace()
		var stream []byte
		var blobs [][]byte
		for slot := range uint32(200) {
			blob := bytes.Repeat([]byte{byte(slot)}, random.IntN(1<<random.IntN(20)))
			data, err := tuple.Append(nil, "blob", int64(slot), blob)
			require.NoError(t, err)
			blobs, stream = append(blobs, blob), append(stream, c.frame(wire.Request{Op: wire.OpOut, Slot: slot + 1, Space: space, Tuples: data})...)
		}
		for len(stream) > 0 {
			n := min(1+random.IntN(1<<random.IntN(18)), len(stream))
			c.write(stream[:n])
			stream = stream[n:]
		}
		for range blobs {
			require.Empty(t, c.reply().Message)
		}
		client := f.connect()
		for i, blob := range blobs {
			got, err := client.In(f.ctx, shardline.Pattern{"blob", i, shardline.Bytes})
			require.NoError(t, err)
			require.True(t, bytes.Equal(blob, got[2].([]byte)))
		}
	})
}

func TestARequestMayFollowTheHelloAtOnce(t *testing.T) {
	withAndWithoutTLS(t, 1, func(t *testing.T, f *fixture) {
		c := f.dial(0, f.tls).greet(wire.AppendFrame(hello(f.token, 7), &wire.Request{Op: wire.OpPing, Seq: 42}))
		require.EqualValues(t, 42, c.reply().Seq)
	})
}

func TestBadFramesGetAClearErrorAndHurtNobody(t *testing.T) {
	withAndWithoutTLS(t, 1, func(t *testing.T, f *fixture) {
		bystander := f.connect()
		for _, bad := range []struct {
			frame   string
			code    errcode.Code
			message string
		}{
			{"\x00\x00\x00\x00", errcode.Invalid, "malformed frame"},
			{"\x00\x00\x00\x03abc", errcode.Invalid, "malformed frame"},
			{"\x00\x00\x00\x05\xdf\xff\xff\xff\xff", errcode.Invalid, "malformed frame"},
			{"\x00\x10\x00\x00" + strings.Repeat("\x91", 1<<20), errcode.Invalid, "malformed frame"},
			{"\x7f\xff\xff\xff" + strings.Repeat("x", 100_000), errcode.TooLarge, "over the limit"},
		} {
			c := f.open(0)
			c.write([]byte(bad.frame))
			reply := c.reply()
			require.EqualValues(t, bad.code, reply.Code)
			require.Contains(t, reply.Message, bad.message)
			c.requireEnd()

			c = f.dial(0, f.tls).greet([]byte(wire.ClientPreamble + bad.frame))
			require.EqualValues(t, bad.code, c.welcome.Code)
		}
		c := f.open(0)
		require.NotEmpty(t, c.call(wire.Request{Op: 99}).Code)
		require.NotEmpty(t, c.call(wire.Request{Op: wire.OpRd, Slot: limits.Slots + limits.SpareSlots}).Code)
		require.Empty(t, c.call(wire.Request{Op: wire.OpPing}).Code, "a bad request in a good frame leaves the connection open")

		c = f.dial(0, f.tls).greet(wire.AppendFrame([]byte(wire.ClientPreamble), &wire.Hello{Version: 99, Client: 1, Token: f.token}))
		require.EqualValues(t, errcode.Version, c.welcome.Code)
		c.requireEnd()
		f.roundTrip(bystander)
	})
}

func TestOtherSitesCannotUseALoopbackNode(t *testing.T) {
	f := start(t, 1)
	addr := f.Addrs()[0]
	port := addr[strings.IndexByte(addr, ':'):]
	out := func(headers ...string) int {
		status, _ := f.request(addr, "/v1/spaces/default/out", `{"tuple":["web"]}`, headers...)
		return status
	}
	for _, headers := range [][]string{
		{"Origin", "https://other.example"},
		{"Origin", "null"},
		{"Origin", "http://127.0.0.1:1"},
		{"Sec-Fetch-Site", "cross-site"},
		{"Sec-Fetch-Site", "same-site"},
		{"Host", "rebound.example" + port, "Origin", "http://rebound.example" + port, "Sec-Fetch-Site", "same-origin"},
		{"Host", "127.0.0.1.rebound.example" + port},
	} {
		require.Equal(t, http.StatusForbidden, out(headers...), headers)
		for _, path := range []string{"/v1/status", "/metrics", "/debug/pprof/"} {
			status, _ := f.request(addr, path, "", headers...)
			require.Equal(t, http.StatusForbidden, status, path)
		}
	}
	require.Equal(t, "0", f.mustRun("count", `("web",)`))
	for header, want := range map[[2]string]int{{"Host", "balancer.example"}: http.StatusOK, {"Origin", "https://other.example"}: http.StatusForbidden} {
		status, _ := f.request(addr, "/healthz", "", header[:]...)
		require.Equal(t, want, status, "a proxy may check the node's health, and another site's page may not")
	}

	require.Equal(t, http.StatusOK, out())
	require.Equal(t, http.StatusOK, out("Host", "localhost"+port, "Origin", "http://localhost"+port, "Sec-Fetch-Site", "same-origin"))
	status, _ := f.request(addr, "/", "", "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document")
	require.NotEqual(t, http.StatusForbidden, status, "a link to the node may be followed")
	status, _ = f.request(addr, "/debug/pprof/heap", "")
	require.Equal(t, http.StatusOK, status)
	require.EqualValues(t, 2, f.metric(0, `shardline_request_duration_seconds_count{op="out"}`))
}
