package backup_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/server/auth"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/loader"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// sampleV2 adds to a sample what cluster version 2 stores, with tokens and a load.
type sampleV2 struct {
	// Space is plain. Tuples have been moved from it to Space+"-keyed".
	Space string
	// Token may read Space, and Revoked no longer may. Neither has ever guarded anything.
	Token, Revoked string
	// Former are the hashes that the revocation remembers, from release 0.6 on.
	Former []string `json:",omitempty"`
	// Due is when the longest delay ends, at the earliest.
	Due time.Time
}

var (
	urgentJobs   = shardline.Pattern{"urgent", shardline.Int}
	returnedJobs = shardline.Pattern{"returned", shardline.Int}
	batchJobs    = shardline.Pattern{"batch", shardline.Int}
	movedJobs    = shardline.Pattern{"moved", shardline.Int}
	loadedRows   = shardline.Pattern{"row", shardline.Int, shardline.String}
	cutoff       = shardline.Pattern{"cutoff", shardline.Float}
)

func writeSampleV2(t *testing.T, client *shardline.Client, space string) *sampleV2 {
	s, ctx := &sampleV2{Space: space}, bounded(t)
	_, err := client.CreateSpace(ctx, space, nil)
	require.NoError(t, err)
	client = client.Space(space)
	s.writeTokens(t, client)
	s.writePriorities(t, client)
	s.writeClaims(t, client)
	s.writeLoad(t, client)
	_, _, err = client.Update(ctx, shardline.Set(cutoff, shardline.Tuple{"cutoff", -8.0}))
	require.NoError(t, err)
	s.setCutoff(t, client)

	s.Due = time.Now().Add(limits.Delay).UTC()
	require.NoError(t, client.Out(ctx, shardline.Tuple{"late"}, shardline.WithDelay(limits.Delay)))
	require.NoError(t, client.Out(ctx, shardline.Tuple{"soon"}, shardline.WithDelay(2*time.Second), shardline.WithPriority(4)))
	return s
}

// check requires the whole sample, and then works on it. It can be called once.
func (s *sampleV2) check(t *testing.T, client *shardline.Client) {
	client = client.Space(s.Space)
	s.checkTokens(t, client)
	s.checkPriorities(t, client)
	s.checkClaims(t, client)
	s.checkLoad(t, client)
	s.checkDelays(t, client)
	require.Equal(t, []shardline.Tuple{{"cutoff", -9.5}}, scan(t, client, cutoff...))
	_, err := client.In(bounded(t), cutoff)
	require.NoError(t, err)
	s.setCutoff(t, client)
	require.Empty(t, scan(t, client, cutoff...), "a named set ran twice")
}

func (*sampleV2) setCutoff(t *testing.T, client *shardline.Client) {
	_, _, err := client.Update(bounded(t), shardline.Set(cutoff, shardline.Tuple{"cutoff", -9.5}), shardline.WithID("set"))
	require.NoError(t, err)
}

func (s *sampleV2) raw(t *testing.T, client *shardline.Client) bulk.Space {
	return rawSpace(t, client, s.Space)
}

// rawSpace reaches a space without the library, which hides some of what is stored.
func rawSpace(t *testing.T, client *shardline.Client, name string) bulk.Space {
	conn := dial(t, session.Config{Addrs: []string{client.Addr()}})
	id, err := conn.SpaceID(bounded(t), name)
	require.NoError(t, err)
	return bulk.Space{Session: conn, ID: id, MaxWait: maxWait}
}

func encode(t *testing.T, fields ...any) []byte {
	encoded, err := tuple.Append(nil, fields...)
	require.NoError(t, err)
	return encoded
}

func outJobs(t *testing.T, client *shardline.Client, name string, count int, options ...shardline.Option) {
	var jobs []shardline.Tuple
	for n := range count {
		jobs = append(jobs, shardline.Tuple{name, n})
	}
	require.NoError(t, client.OutMany(bounded(t), jobs, options...))
}

// claimAll claims count jobs one by one, and returns each one's number, priority and failed tries.
func claimAll(t *testing.T, client *shardline.Client, jobs shardline.Pattern, count int) (found [][3]int) {
	for range count {
		claim, err := client.Claim(bounded(t), jobs)
		require.NoError(t, err)
		found = append(found, [3]int{int(claim.Tuple.Int(1)), claim.Priority, claim.Failures})
	}
	require.Empty(t, scan(t, client, jobs...))
	return found
}

func held(t *testing.T, client *shardline.Client, pattern shardline.Pattern) (jobs []shardline.HeldJob) {
	for job, err := range client.Held(bounded(t), pattern) {
		require.NoError(t, err)
		jobs = append(jobs, job)
	}
	return jobs
}

func takeBack(t *testing.T, client *shardline.Client, pattern shardline.Pattern) (taken int) {
	taken, err := client.TakeBack(bounded(t), held(t, client, pattern)...)
	require.NoError(t, err)
	return taken
}

func (s *sampleV2) writeTokens(t *testing.T, client *shardline.Client) {
	put := func(record auth.Record) {
		require.NoError(t, client.Admin(bounded(t), admin.PutSetting, record.Setting(), nil))
	}
	create := func(name string) (string, auth.Record) {
		token, record, err := auth.NewToken(auth.Grant{Name: name, Role: auth.ReadOnly, Spaces: []string{s.Space}})
		require.NoError(t, err)
		put(record)
		return token, record
	}
	s.Token, _ = create(s.Space)
	revoked, record := create(s.Space + "-revoked")
	s.Revoked, s.Former = revoked, []string{record.Hash}
	put(auth.Record{Grant: auth.Grant{Name: record.Name}}.Replacing([]auth.Record{record}))
}

// listedSettings is a catalog that has settings and no spaces.
type listedSettings []admin.Setting

func (listedSettings) SpaceByID(uint64) (admin.Space, bool) { return admin.Space{}, false }

func (l listedSettings) Setting(key string) (string, bool) {
	for _, setting := range l {
		if setting.Key == key {
			return setting.Value, true
		}
	}
	return "", false
}

func (s *sampleV2) checkTokens(t *testing.T, client *shardline.Client) {
	var settings listedSettings
	require.NoError(t, client.Admin(bounded(t), admin.ListSettings, nil, &settings))
	credentials := auth.Folder(t.TempDir())
	require.NoError(t, credentials.Create([]string{client.Addr()}, nil, time.Hour))
	node, err := auth.LoadNode(credentials.Path(auth.NodeFile))
	require.NoError(t, err)
	grant, err := node.Authenticate(s.Token, settings)
	require.NoError(t, err)
	require.Equal(t, &auth.Grant{Name: s.Space, Role: auth.ReadOnly, Spaces: []string{s.Space}}, grant)
	_, err = node.Authenticate(s.Revoked, settings)
	require.ErrorIs(t, err, shardline.ErrUnauthorized)
	require.Contains(t, auth.Records(settings), auth.Record{Grant: auth.Grant{Name: s.Space + "-revoked"}, Former: s.Former})
}

// writePriorities leaves jobs with priorities waiting, claimed, parked and moved.
func (s *sampleV2) writePriorities(t *testing.T, client *shardline.Client) {
	ctx := bounded(t)
	for n, priority := range []int{0, 0, 9, 3, 7, 8} {
		require.NoError(t, client.Out(ctx, shardline.Tuple{"urgent", n}, shardline.WithPriority(priority)))
	}
	_, err := client.Move(ctx, shardline.Pattern{"urgent", shardline.Where(shardline.Int).Ge(1).Lt(2)}, shardline.WithPriority(5))
	require.NoError(t, err)
	_, err = client.Claim(ctx, shardline.Pattern{"urgent", 4}, longLease...)
	require.NoError(t, err)
	doomed, err := client.Claim(ctx, shardline.Pattern{"urgent", 5}, shardline.WithTries(1))
	require.NoError(t, err)
	_, err = doomed.Fail(ctx, "bad molecule")
	require.NoError(t, err)

	_, err = client.CreateSpace(ctx, s.Space+"-keyed", map[string]int{"moved": 1})
	require.NoError(t, err)
	outJobs(t, client, "moved", 3, shardline.WithPriority(2))
	_, err = client.Move(ctx, movedJobs, shardline.ToSpace(s.Space+"-keyed"))
	require.NoError(t, err)
}

func (s *sampleV2) checkPriorities(t *testing.T, client *shardline.Client) {
	require.Equal(t, 1, takeBack(t, client, urgentJobs))
	requeued, err := client.Requeue(bounded(t), urgentJobs)
	require.NoError(t, err)
	require.EqualValues(t, 1, requeued)
	require.Equal(t, [][3]int{{2, 9}, {5, 8}, {4, 7}, {1, 5}, {3, 3}, {0, 0}}, claimAll(t, client, urgentJobs, 6))
	require.Empty(t, scan(t, client, movedJobs...))
	require.ElementsMatch(t, [][3]int{{0, 2}, {1, 2}, {2, 2}}, claimAll(t, client.Space(s.Space+"-keyed"), movedJobs, 3))
}

// writeClaims ends claims in each way that version 2 adds, and leaves two of a batch in force.
func (s *sampleV2) writeClaims(t *testing.T, client *shardline.Client) {
	ctx, raw := bounded(t), s.raw(t, client)
	call := func(request wire.Request) wire.Reply {
		reply, err := raw.Call(ctx, request)
		require.NoError(t, err)
		return reply
	}

	require.NoError(t, client.Out(ctx, shardline.Tuple{"ticket"}))
	acknowledged := wire.Request{Op: wire.OpInp, Pattern: encode(t, "ticket"), Name: "acknowledged"}
	call(acknowledged)
	acknowledged.Op = wire.OpAcknowledge
	call(acknowledged)

	// Each claim waits for the one before it to run out.
	require.NoError(t, client.Out(ctx, shardline.Tuple{"suspect"}))
	var suspect wire.Reply
	for range 3 {
		suspect = call(wire.Request{Op: wire.OpClaim, Pattern: encode(t, "suspect"), Lease: &wire.Lease{Millis: 1000, Detached: true, Shared: true}})
	}
	call(wire.Request{Op: wire.OpRelease, Claim: &suspect.Claims[0], Interrupted: true})

	outJobs(t, client, "returned", 4)
	_, err := client.Claim(ctx, shardline.Pattern{"returned", 2}, longLease...)
	require.NoError(t, err)
	require.Equal(t, 1, takeBack(t, client, returnedJobs))
	failed, err := client.Claim(ctx, shardline.Pattern{"returned", 3})
	require.NoError(t, err)
	_, err = failed.Fail(ctx, "try again")
	require.NoError(t, err)

	outJobs(t, client, "batch", 4)
	batch, err := client.ClaimMany(ctx, batchJobs, 4, longLease...)
	require.NoError(t, err)
	require.Len(t, batch, 4)
	require.NoError(t, client.FinishMany(ctx, batch[:2], shardline.Effects{Scheduled: []shardline.Scheduled{{Tuple: shardline.Tuple{"next", 0}, Priority: 6}}}))
}

func (s *sampleV2) checkClaims(t *testing.T, client *shardline.Client) {
	ctx, raw := bounded(t), s.raw(t, client)
	_, err := raw.Call(ctx, wire.Request{Op: wire.OpInp, Pattern: encode(t, "ticket"), Name: "acknowledged"})
	require.ErrorIs(t, err, shardline.ErrOutcomeUnknown)
	suspect, err := raw.Call(ctx, wire.Request{Op: wire.OpClaim, Pattern: encode(t, "suspect")})
	require.NoError(t, err)
	require.Equal(t, []wire.Note{{Losses: 2, Interruptions: 1}}, suspect.Notes)

	require.Equal(t, [][3]int{{2, 0, 0}, {3, 0, 1}, {0, 0, 0}, {1, 0, 0}}, claimAll(t, client, returnedJobs, 4))
	require.Equal(t, [][3]int{{0, 6}}, claimAll(t, client, shardline.Pattern{"next", shardline.Int}, 1))
	require.Equal(t, 2, takeBack(t, client, batchJobs))
	require.ElementsMatch(t, [][3]int{{2}, {3}}, claimAll(t, client, batchJobs, 2))
}

func loadRows(t *testing.T, into bulk.Space, options loader.Options) ([]loader.Result, error) {
	path := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(path, []byte("smiles\nCCO\nCCN\n"), 0o600))
	options.As, options.Number, options.Header = "row", true, new(true)
	return loader.Load(bounded(t), into, []string{path}, options)
}

// writeLoad interrupts a load after its rows are stored, and before it has recorded that.
func (s *sampleV2) writeLoad(t *testing.T, client *shardline.Client) {
	hasWritten := false
	spoilRecord := func(r *wire.Request) {
		if r.Op == wire.OpOut && hasWritten {
			r.Area = wire.Timers // The node refuses this.
		}
		hasWritten = hasWritten || strings.HasPrefix(r.Name, wire.LoadBatch) && r.Area == wire.Waiting
	}
	into := s.raw(t, client)
	into.Session = dial(t, session.Config{Addrs: []string{client.Addr()}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		return clustertest.DialRelayed(ctx, addr, spoilRecord, func(*wire.Reply) {})
	}})
	_, err := loadRows(t, into, loader.Options{Schedule: wire.Schedule{Priority: 1}})
	require.ErrorAs(t, err, new(loader.Unfinished))
}

func (s *sampleV2) checkLoad(t *testing.T, client *shardline.Client) {
	ctx, raw := bounded(t), s.raw(t, client)
	pending, err := loader.ListPending(ctx, raw)
	require.NoError(t, err)
	require.Len(t, pending, 1)
	results, err := loadRows(t, raw, loader.Options{})
	require.NoError(t, err)
	require.True(t, results[0].Resumed)
	require.Equal(t, [][3]int{{0, 1}, {1, 1}}, claimAll(t, client, loadedRows, 2))
	pending, err = loader.ListPending(ctx, raw)
	require.NoError(t, err)
	require.Empty(t, pending)
}

func (s *sampleV2) checkDelays(t *testing.T, client *shardline.Client) {
	ctx, late := bounded(t), shardline.Pattern{"late"}
	soon, err := client.Claim(ctx, shardline.Pattern{"soon"})
	require.NoError(t, err)
	require.Equal(t, 4, soon.Priority)
	require.Empty(t, scan(t, client, "soon"))

	// A fixture outlives even the longest delay.
	want := shardline.Counts{Claimed: 1, Delayed: 1}
	if time.Until(s.Due) < maxWait/2 {
		_, err = client.Rd(ctx, late)
		require.NoError(t, err)
		want = shardline.Counts{Waiting: 1}
	}
	counts, err := client.Count(ctx, late)
	require.NoError(t, err)
	require.Equal(t, want, counts)
}

func (listedSettings) WasSpace(uint64) bool               { return false }
func (listedSettings) Heir(uint64, string) (uint64, bool) { return 0, false }
