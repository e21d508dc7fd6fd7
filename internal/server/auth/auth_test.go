package auth

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// settings is a catalog with the spaces 1 "mine" and 2 "theirs".
type settings map[string]string

func (s settings) Setting(key string) (string, bool) {
	value, ok := s[key]
	return value, ok
}

func (settings) SpaceByID(id uint64) (admin.Space, bool) {
	name, ok := map[uint64]string{1: "mine", 2: "theirs"}[id]
	return admin.Space{ID: id, Name: name}, ok
}

// Space 1 was 3 before it was emptied, and 2 was 4. Space 5 was dropped.
func (settings) WasSpace(id uint64) bool { return id >= 3 && id <= 5 }

func (settings) Heir(id uint64, _ string) (uint64, bool) { return id - 2, id == 3 || id == 4 }

func TestALimitedAdminMayRepeatTheEndOfItsOwnSpaceOnly(t *testing.T) {
	grant := Grant{Name: "lab", Role: Admin, Spaces: []string{"mine"}}
	for body, allowed := range map[string]bool{
		`{"id":3,"name":"mine"}`: true, `{"id":5,"name":"mine"}`: true,
		`{"id":4,"name":"mine"}`: false, `{"id":5,"name":"theirs"}`: false, `{"id":5}`: false, `{"id":6,"name":"mine"}`: false,
	} {
		for _, command := range []string{admin.EmptySpace, admin.DropSpace} {
			err := grant.Check(&wire.Request{Op: wire.OpAdmin, Name: command, Body: []byte(body)}, settings{})
			require.Equal(t, allowed, err == nil, "%s %s: %v", command, body, err)
		}
	}
}

// withQuotas gives every space one.
type withQuotas struct{ settings }

func (q withQuotas) SpaceByID(id uint64) (admin.Space, bool) {
	space, ok := q.settings.SpaceByID(id)
	space.MaxBytes = 1000
	return space, ok
}

func TestALimitedAdminCannotEscapeItsQuota(t *testing.T) {
	limited, operator := Grant{Name: "lab", Role: Admin, Spaces: []string{"mine"}}, Grant{Role: Admin}
	check := func(g Grant, command string) error {
		return g.Check(&wire.Request{Op: wire.OpAdmin, Name: command, Body: []byte(`{"id":1,"name":"mine","max_bytes":0}`)}, withQuotas{})
	}
	for _, command := range []string{admin.SetSpace, admin.DropSpace} {
		require.ErrorContains(t, check(limited, command), "not limited to spaces")
		require.NoError(t, check(operator, command))
	}
	require.NoError(t, check(limited, admin.EmptySpace))
}

func TestOnlyAWriterOfASpaceMayPauseItsBags(t *testing.T) {
	check := func(role Role, body string) error {
		grant := Grant{Role: role, Spaces: []string{"mine"}}
		return grant.Check(&wire.Request{Op: wire.OpAdmin, Name: admin.Pause, Body: []byte(body)}, settings{})
	}
	require.NoError(t, check(ReadWrite, `{"name":"mine"}`))
	require.ErrorContains(t, check(ReadOnly, `{"name":"mine"}`), "read-only")
	require.ErrorContains(t, check(Admin, `{"name":"theirs"}`), "may use only")
}

func (s settings) put(r Record) { s[r.Setting().Key] = r.Setting().Value }

func newFolder(t *testing.T) (Folder, *Node) {
	folder := Folder(t.TempDir())
	require.NoError(t, folder.Create([]string{"a.example:7400"}, nil, time.Hour))
	return folder, load(t, folder)
}

func load(t *testing.T, folder Folder) *Node {
	node, err := LoadNode(folder.Path(NodeFile))
	require.NoError(t, err)
	return node
}

func tokenIn(t *testing.T, path string) string {
	file, err := connfile.Read(path)
	require.NoError(t, err)
	return file.Token
}

func encode(value any) []byte {
	body, _ := json.Marshal(value)
	return body
}

func TestTheCatalogHidesAFirstToken(t *testing.T) {
	folder, node := newFolder(t)
	first, catalog := tokenIn(t, folder.Path(WorkerFile)), settings{}
	valid := func(token string) bool {
		_, err := node.Authenticate(token, catalog)
		return err == nil
	}
	require.True(t, valid(first))
	for _, wrong := range []string{"", ".", "worker", "worker.", first + "x", "admin" + first[len("worker"):]} {
		require.False(t, valid(wrong), wrong)
	}
	catalog.put(Record{Grant: Grant{Name: "worker"}})
	require.False(t, valid(first))

	second, record, err := NewToken(Grant{Name: "worker", Role: ReadOnly})
	require.NoError(t, err)
	catalog.put(record)
	require.True(t, valid(second))
	require.False(t, valid(first))
	require.NotContains(t, record.Setting().Value, second)

	catalog["token/worker"] = "{damaged"
	require.False(t, valid(first) || valid(second))
}

func TestWhatEachTokenMayDo(t *testing.T) {
	reader, writer, operator := &Grant{Role: ReadOnly}, &Grant{Role: ReadWrite}, &Grant{Role: Admin}
	tenant, landlord := &Grant{Role: ReadWrite, Spaces: []string{"mine"}}, &Grant{Role: Admin, Spaces: []string{"mine"}}
	command := func(name string, body any) wire.Request {
		return wire.Request{Op: wire.OpAdmin, Name: name, Body: encode(body)}
	}
	for i, c := range []struct {
		grant   *Grant
		request wire.Request
		want    errcode.Code
	}{
		{reader, wire.Request{Op: wire.OpScan, Space: 2}, ""},
		{reader, wire.Request{Op: wire.OpInp, Space: 2}, errcode.Forbidden},
		{reader, command(admin.GetStatus, nil), ""},
		{writer, wire.Request{Op: wire.OpFinish, Space: 2}, ""},
		{writer, wire.Request{Op: wire.OpSettle, Space: 2}, ""},
		{reader, wire.Request{Op: wire.OpSettle, Space: 2}, errcode.Forbidden},
		{tenant, wire.Request{Op: wire.OpSettle, Space: 2}, errcode.Forbidden},
		{writer, command(admin.DropSpace, admin.Space{ID: 1}), errcode.Forbidden},
		{writer, command(admin.ListSettings, nil), errcode.Forbidden},
		{writer, command("a.later.command", nil), errcode.Forbidden},
		{tenant, wire.Request{Op: wire.OpOut, Space: 1}, ""},
		{tenant, wire.Request{Op: wire.OpMove, Space: 1}, ""},
		{tenant, wire.Request{Op: wire.OpMove, Space: 1, ToSpace: 2}, errcode.Forbidden},
		{tenant, wire.Request{Op: wire.OpMove, Space: 2, ToSpace: 1}, errcode.Forbidden},
		{tenant, wire.Request{Op: wire.OpRd, Space: 2}, errcode.Forbidden},
		{tenant, wire.Request{Op: wire.OpRd, Space: 3}, errcode.NoSpace},
		{tenant, wire.Request{Op: wire.OpSpace, Name: "theirs"}, errcode.Forbidden},
		{reader, wire.Request{Op: wire.OpBag, Space: 2}, ""},
		{tenant, wire.Request{Op: wire.OpBag, Space: 2}, errcode.Forbidden},
		{writer, wire.Request{Op: wire.OpSetBag, Space: 1}, errcode.Forbidden},
		{landlord, wire.Request{Op: wire.OpSetBag, Space: 1}, ""},
		{landlord, wire.Request{Op: wire.OpSetBag, Space: 2}, errcode.Forbidden},
		{landlord, command(admin.SetBag, admin.BagChoice{Space: 2}), errcode.Forbidden},
		{landlord, command(admin.EmptySpace, admin.Space{ID: 1}), ""},
		{landlord, command(admin.DropSpace, admin.Space{ID: 2, Name: "mine"}), errcode.Forbidden},
		{landlord, command(admin.CreateSpace, admin.Space{ID: 1, Name: "new"}), errcode.Forbidden},
		{landlord, command(admin.PutSetting, nil), errcode.Forbidden},
		{operator, command(admin.PutSetting, nil), ""},
	} {
		if err := c.grant.Check(&c.request, settings{}); c.want == "" {
			require.NoError(t, err, "case %d", i)
		} else {
			require.ErrorIs(t, err, &errcode.Error{Code: c.want}, "case %d", i)
		}
	}
}

func TestALimitedTokenSeesNoOtherSpaceWhateverCommandItNames(t *testing.T) {
	_, node := newFolder(t)
	tenant, secret := &Grant{Role: ReadOnly, Spaces: []string{"mine"}}, []byte("theirs")
	bags := encode(admin.Bags{Bags: []admin.Bag{{Space: 1, Waiting: 77}, {Space: 2, Pattern: secret}}, Blocked: []admin.Blocked{{Space: 2, Pattern: secret}},
		Loads: []admin.Load{{Space: 2, File: "theirs.csv"}}})
	spaces := encode([]admin.Space{{ID: 1, Name: "mine"}, {ID: 2, Name: "theirs"}})
	status := encode(admin.Status{Advice: []string{"space theirs is hot"}})
	for _, command := range []string{admin.ListBags, admin.ListSpaces, admin.GetStatus, admin.ListSettings, ""} {
		for _, body := range [][]byte{bags, spaces, status} {
			shown := string(node.Show(tenant, command, body, settings{}))
			require.NotContains(t, shown, "theirs")
			require.NotContains(t, shown, string(encode(secret)))
		}
	}
	require.Contains(t, string(node.Show(tenant, admin.ListBags, bags, settings{})), "77")
	require.Contains(t, string(node.Show(tenant, admin.ListSpaces, spaces, settings{})), "mine")
}

func TestCredentialsArePrivateAndNeverReplaced(t *testing.T) {
	folder, _ := newFolder(t)
	entries, err := os.ReadDir(string(folder))
	require.NoError(t, err)
	require.Len(t, entries, 5)
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		require.Zero(t, info.Mode()&0o077, entry.Name())
	}
	token := tokenIn(t, folder.Path(AdminFile))
	require.ErrorContains(t, folder.Create(nil, nil, time.Hour), "exists already")
	require.Equal(t, token, tokenIn(t, folder.Path(AdminFile)))
	_, err = LoadNode(folder.Path(WorkerFile))
	require.ErrorContains(t, err, "not a node's credentials")
}

func TestRenewalKeepsHostsAndTokens(t *testing.T) {
	folder, old := newFolder(t)
	require.NoError(t, folder.Renew(nil, nil, -time.Minute))
	_, err := LoadNode(folder.Path(NodeFile))
	require.ErrorContains(t, err, "credentials renew")

	require.NoError(t, folder.Renew(nil, []string{"192.0.2.1"}, 48*time.Hour))
	rescue, err := folder.Recover(nil)
	require.NoError(t, err)
	node := load(t, folder)
	require.True(t, node.Expires.After(old.Expires))
	for _, host := range []string{"a.example", "192.0.2.1", connfile.ServerName} {
		require.NoError(t, node.ForClients.Certificates[0].Leaf.VerifyHostname(host))
	}
	for _, path := range []string{rescue, folder.Path(AdminFile)} {
		grant, err := node.Authenticate(tokenIn(t, path), settings{})
		require.NoError(t, err)
		require.True(t, grant.Operator())
	}
}

func TestALimitedAdminsCommandGoesOnAsItWasChecked(t *testing.T) {
	landlord := &Grant{Role: Admin, Spaces: []string{"mine"}}
	for name, bodies := range map[string][2]string{
		admin.CreateSpace: {`{"name":"theirs","Name":"mine","keys":{"job":1}}`, string(encode(admin.Space{Name: "mine", Keys: map[string]int{"job": 1}}))},
		admin.DropSpace:   {`{"id":2,"ID":1}`, string(encode(admin.Space{ID: 1}))},
	} {
		request := wire.Request{Op: wire.OpAdmin, Name: name, Body: []byte(bodies[0])}
		require.NoError(t, landlord.Check(&request, settings{}))
		require.Equal(t, bodies[1], string(request.Body))
	}
}

func TestADatedRevocationEndsEarlierCredentialsAndSparesLaterOnes(t *testing.T) {
	undated := Record{Grant: Grant{Name: "worker"}}.Setting()
	for name, date := range map[string]func() admin.Setting{
		"afterwards": func() admin.Setting { return DateRecord(undated, time.Now()) },
		"as it arrives": func() (arrived admin.Setting) {
			request := wire.Request{Op: wire.OpAdmin, Name: admin.PutSetting, Body: encode(undated)}
			require.NoError(t, (&Grant{Role: Admin}).Check(&request, settings{}))
			require.NoError(t, json.Unmarshal(request.Body, &arrived))
			return arrived
		},
	} {
		revokedFolder, revoked := newFolder(t)
		otherFolder, other := newFolder(t)
		dated := date()
		laterFolder, later := newFolder(t)
		require.Equal(t, dated, DateRecord(dated, time.Now()))
		catalog := settings{dated.Key: dated.Value}
		_, err := later.Authenticate(tokenIn(t, laterFolder.Path(WorkerFile)), catalog)
		require.NoError(t, err, name)

		logged := Records([]admin.Setting{dated})
		catalog.put(Record{Grant: Grant{Name: "worker"}}.Replacing(append(logged, later.validFirstTokens(logged)...)))
		for folder, node := range map[Folder]*Node{revokedFolder: revoked, otherFolder: other, laterFolder: later} {
			_, err := node.Authenticate(tokenIn(t, folder.Path(WorkerFile)), catalog)
			require.ErrorContains(t, err, "revoked", name)
		}
	}
}

func TestFirstTokensKeepTheirAgeThroughAnOlderProgramsRenewal(t *testing.T) {
	earlier, _ := newFolder(t)
	dated := DateRecord(Record{Grant: Grant{Name: "worker"}}.Setting(), time.Now())
	later, _ := newFolder(t)
	for folder, isValid := range map[Folder]bool{earlier: false, later: true} {
		require.NoError(t, folder.Renew(nil, nil, time.Hour))
		// Releases before 0.3 write back only these keys.
		var kept struct {
			CA, Certificate, Key string
			Tokens               []struct{ Name, Role, Hash string }
		}
		text, err := os.ReadFile(folder.Path(NodeFile))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(text, &kept))
		require.NoError(t, folder.write(NodeFile, encode(kept)))

		_, err = load(t, folder).Authenticate(tokenIn(t, folder.Path(WorkerFile)), settings{dated.Key: dated.Value})
		require.Equal(t, isValid, err == nil, "%v", err)
	}
}

func TestOnlyATokenThatWasValidShowsWhoAClientIs(t *testing.T) {
	_, node := newFolder(t)
	present := &Grant{Name: "new"}
	token, record, err := NewToken(Grant{Name: "old", Role: Admin})
	require.NoError(t, err)
	catalog := settings{}
	require.Same(t, present, node.KnownAs(present, token, catalog))
	catalog.put(record)
	catalog.put(Record{Grant: Grant{Name: "old"}}.Replacing([]Record{record}))
	require.Equal(t, &Grant{Name: "old"}, node.KnownAs(present, token, catalog))
	for _, wrong := range []string{"old", "old.", "old.GUESS", "worker.GUESS", "old." + record.Hash} {
		require.Same(t, present, node.KnownAs(present, wrong, catalog), wrong)
	}
	_, err = node.Authenticate(token, catalog)
	require.ErrorContains(t, err, "revoked")
}
