package server_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestALimitedTokenGetsTheAdministratorsRepliesInItsOwnSpace(t *testing.T) {
	t.Parallel()
	f, scores := startSecure(t, 1), shardline.Pattern{"score", shardline.Int}
	token := f.newToken("tenant", "--role", "admin", "--space", "default")
	tenant := f.connectAs(token, f.Addrs()[0])
	info, err := tenant.SetBag(f.ctx, scores, shardline.BagSettings{Keep: 10})
	require.NoError(t, err)
	require.Equal(t, 10, info.Keep)
	f.mustRun("out", `("score", 1)`, `("score", 2)`, `("event", 1)`, `("event", 2)`)

	for _, operation := range []string{"bag", "count", "rd", "rdp", "scan", "held"} {
		ask := func(token string) string {
			status, body := f.request(f.Addrs()[0], "/v1/spaces/default/"+operation, `{"pattern":["score",{"any":"int"}]}`, "Authorization", "Bearer "+token)
			require.Equal(t, 200, status, body)
			return body
		}
		require.Equal(t, ask(f.token), ask(token), operation)
	}

	events := shardline.Pattern{"event", shardline.Int}
	watch := tenant.Watch(events, "")
	_, err = watch.Next(f.ctx)
	require.NoError(t, err)
	second, err := tenant.Watch(events, watch.Cursor()).Next(f.ctx)
	require.NoError(t, err)
	require.EqualValues(t, 2, second[1])
}

const secondSpace = "second"

// Each token has a fresh cluster, so that both meet the same state.
func TestALimitedTokenGetsTheAdministratorsReplyToEveryKindOfRequest(t *testing.T) {
	t.Parallel()
	own, shared := startSecure(t, 1), startSecure(t, 1)
	want := tourRequests(t, own, own.token)
	tenant := shared.newToken("tenant", "--role", "admin", "--space", admin.DefaultSpace, "--space", secondSpace)
	got := tourRequests(t, shared, tenant)
	for op := wire.OpPing; op <= wire.LastOp; op++ {
		require.NotEmpty(t, want[op], "tourRequests must send operation %d", op)
		require.Equal(t, want[op], got[op], "operation %d", op)
	}

	c := shared.dial(0, shared.tls).greet(hello(tenant, rand.Uint64()))
	for i, command := range operatorsCommands {
		reply := c.call(wire.Request{Op: wire.OpAdmin, Seq: uint64(i + 1), Name: command, Body: []byte(`{"name":"default"}`)})
		require.EqualValues(t, errcode.Forbidden, reply.Code, command)
		require.Empty(t, reply.Body, command)
	}
}

// operatorsCommands are all the administrative commands that tourCommands leaves out.
var operatorsCommands = []string{
	admin.SetSpace, admin.SetBag, admin.ListSettings, admin.PutSetting, admin.DeleteSetting,
	admin.ListMembers, admin.DrainNode, admin.RemoveNode, admin.VouchNode, admin.RebuildCatalog,
	admin.InspectNode, admin.PauseNode, admin.EnterBranch, admin.BeginBackup, admin.ReadBackup, admin.KeepBackup, admin.EndBackup,
}

// tourRequests has every kind of request succeed, and returns the replies.
func tourRequests(t *testing.T, f *fixture, token string) map[wire.Op][]wire.Reply {
	c := f.dial(0, f.tls).greet(hello(token, rand.Uint64()))
	space, seq, replies := c.defaultSpace(), uint64(1), map[wire.Op][]wire.Reply{}
	ask := func(r wire.Request) wire.Reply {
		t.Helper()
		seq++
		r.Space, r.Seq = space, seq
		reply := c.call(r)
		require.Empty(t, reply.Code, reply.Message)
		plain := withoutChance(reply)
		if r.Op == wire.OpAdmin {
			plain.Message, plain.Body = r.Name+" "+steadyBody(t, r.Name, reply.Body), nil
		}
		replies[r.Op] = append(replies[r.Op], plain)
		return reply
	}
	jobs, job := encoded(t, `("job", ?int)`), encoded(t, `("job", 1)`)
	claim := func() *wire.ClaimID { return &ask(wire.Request{Op: wire.OpClaim, Pattern: jobs}).Claims[0] }

	ask(wire.Request{Op: wire.OpPing})
	ask(wire.Request{Op: wire.OpSpace, Name: admin.DefaultSpace})
	ask(wire.Request{Op: wire.OpAdmin, Name: admin.ListSpaces})
	for range 10 {
		ask(wire.Request{Op: wire.OpOut, Tuples: job})
	}
	for _, op := range []wire.Op{wire.OpRd, wire.OpRdp, wire.OpCount, wire.OpScan, wire.OpWatch, wire.OpBag, wire.OpRequeue, wire.OpIn, wire.OpUndo} {
		ask(wire.Request{Op: op, Pattern: jobs})
	}
	for _, op := range []wire.Op{wire.OpInp, wire.OpAcknowledge} {
		ask(wire.Request{Op: op, Pattern: jobs, Name: "take"})
	}
	ask(wire.Request{Op: wire.OpTop, Pattern: jobs, Field: 1, Max: 2})
	ask(wire.Request{Op: wire.OpUpdate, Updates: []wire.Update{{Kind: wire.Set, Pattern: jobs, Operand: encoded(t, `("job", 2)`)}}})
	ask(wire.Request{Op: wire.OpMove, Pattern: jobs, Max: 1, ToPriority: new(uint8(1))})
	ask(wire.Request{Op: wire.OpWait, Pattern: encoded(t, `("none", ?int)`)})
	ask(wire.Request{Op: wire.OpAnnounce})
	ask(wire.Request{Op: wire.OpLinkStage, Pattern: encoded(t, `("score", ?int)`), After: [][]byte{jobs}})
	ask(wire.Request{Op: wire.OpSetBag, Pattern: encoded(t, `("score", ?int)`), Body: []byte(`{"keep":10}`)})

	settled := claim()
	ask(wire.Request{Op: wire.OpSettle, Shard: settled.Shard, Saves: []wire.Save{{Claim: settled.Secret, Serial: 1, State: job}}})
	ask(wire.Request{Op: wire.OpGetState, Claim: settled, Value: &wire.Value{Serial: 1}})
	ask(wire.Request{Op: wire.OpAskTurn, ForClaim: settled, Value: &wire.Value{Size: 1 << 20}})
	ask(wire.Request{Op: wire.OpHeld, Pattern: jobs})
	ask(wire.Request{Op: wire.OpSettle, Shard: settled.Shard, Groups: []wire.Group{{Ending: wire.EndFinish, Claims: []uint64{settled.Secret}}}})
	for _, op := range []wire.Op{wire.OpRenew, wire.OpFinish, wire.OpRelease, wire.OpFail} {
		ask(wire.Request{Op: op, Claim: claim()})
	}

	content := []byte("content")
	hash := sha256.Sum256(content)
	value := ask(wire.Request{Op: wire.OpBeginPut, Body: content}).Values[0]
	ask(wire.Request{Op: wire.OpPutPiece, Value: &value})
	value.Size, value.Hash = uint64(len(content)), hash[:]
	ask(wire.Request{Op: wire.OpSealPut, Value: &value})
	ask(wire.Request{Op: wire.OpGetPiece, Value: &value})
	ask(wire.Request{Op: wire.OpValues})
	ask(wire.Request{Op: wire.OpDeleteValue, Value: &value})
	tourCommands(t, ask)
	return replies
}

// tourCommands sends every administrative command that a limited token may use.
func tourCommands(t *testing.T, ask func(wire.Request) wire.Reply) {
	order := func(command string, body any) []byte {
		text, err := json.Marshal(body)
		require.NoError(t, err)
		return ask(wire.Request{Op: wire.OpAdmin, Name: command, Body: text}).Body
	}
	current := func() admin.Space {
		return admin.Space{ID: ask(wire.Request{Op: wire.OpSpace, Name: secondSpace}).Space}
	}
	ask(wire.Request{Op: wire.OpAdmin, Name: admin.GetStatus})
	ask(wire.Request{Op: wire.OpAdmin, Name: admin.ListBags})
	ask(wire.Request{Op: wire.OpAdmin, Name: admin.GetBackups})
	order(admin.CreateSpace, admin.Space{Name: secondSpace, Keys: map[string]int{"job": 1}})
	for _, command := range []string{admin.Pause, admin.Unpause} {
		order(command, admin.PauseChange{Name: secondSpace, Pattern: encoded(t, `("job", ?int)`)})
		order(admin.ListSpaces, admin.SpaceQuery{})
	}
	for _, command := range []string{admin.EmptySpace, admin.DropSpace} {
		order(command, current())
		order(admin.ListSpaces, admin.SpaceQuery{})
	}
}

// newSpaceID matches the ID of any space but the first, which comes from the clock.
var newSpaceID, branchID = regexp.MustCompile(`"id":\d\d+`), regexp.MustCompile(`"branch":"[0-9a-f]+"`)

// steadyBody leaves out of a command's answer what differs between two clusters, or with the time.
func steadyBody(t *testing.T, command string, body []byte) string {
	var steady any
	switch command {
	case admin.GetStatus:
		var status admin.Status
		require.NoError(t, json.Unmarshal(body, &status))
		steady = []any{status.Cluster != "", status.ClusterVersion, len(status.Nodes), len(status.Shards)}
	case admin.ListBags:
		var all admin.Bags
		require.NoError(t, json.Unmarshal(body, &all))
		jobs := slices.IndexFunc(all.Bags, func(b admin.Bag) bool { return slices.Equal(b.Pattern, encoded(t, `("job", ?int)`)) })
		require.NotEqual(t, -1, jobs)
		bag := all.Bags[jobs]
		steady = []uint64{bag.Space, bag.Waiting + bag.Claimed, bag.Done, bag.Parked}
	case admin.DropSpace: // The answer has no fields, and a limited token gets them as zeros.
		steady = new(admin.Space)
		require.NoError(t, json.Unmarshal(body, steady))
	default:
		return branchID.ReplaceAllString(newSpaceID.ReplaceAllString(string(body), `"id":new`), `"branch":own`)
	}
	return fmt.Sprint(steady)
}

// withoutChance keeps of each time, secret, cursor and new space's ID only whether it is there.
func withoutChance(reply wire.Reply) (plain wire.Reply) {
	_ = wire.Decode(wire.Append(nil, &reply), &plain) // It was just encoded.
	plain.Stamp, plain.WaitedMillis, plain.Cursor = min(reply.Stamp, 1), 0, make([]byte, min(len(reply.Cursor), 1))
	plain.Space = min(reply.Space, 2)
	for i, claim := range reply.Claims {
		plain.Claims[i].Secret = min(claim.Secret, 1)
	}
	for i, held := range reply.Held {
		plain.Held[i] = wire.Holding{Secret: min(held.Secret, 1)}
	}
	for i, value := range reply.Values {
		plain.Values[i].Shard, plain.Values[i].Serial, plain.Values[i].Stamp = 0, min(value.Serial, 1), min(value.Stamp, 1)
	}
	return plain
}
