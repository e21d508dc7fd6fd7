package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

const piece = limits.PieceBytes

func randomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

func (s *space) put(data []byte) string {
	s.t.Helper()
	ref, err := s.Put(s.ctx, bytes.NewReader(data))
	require.NoError(s.t, err)
	return ref
}

func (s *space) requireValue(ref string, want []byte) {
	s.t.Helper()
	var got bytes.Buffer
	require.NoError(s.t, s.Get(s.ctx, ref, &got))
	require.True(s.t, bytes.Equal(want, got.Bytes()), "got %d bytes for %d", got.Len(), len(want))
}

func (s *space) refs() (refs []string) {
	s.t.Helper()
	for v, err := range s.Values(s.ctx) {
		require.NoError(s.t, err)
		require.WithinDuration(s.t, time.Now(), v.Stored, 2*maxWait)
		refs = append(refs, v.Ref)
	}
	return refs
}

func (s *space) requireDeletion(ref string, wantExisted bool) {
	s.t.Helper()
	existed, err := s.DeleteValue(s.ctx, ref)
	require.NoError(s.t, err)
	require.Equal(s.t, wantExisted, existed)
	require.ErrorIs(s.t, s.Get(s.ctx, ref, io.Discard), sl.ErrNoValue)
}

// valueSpace has a cache of its own, so its test does not run beside others.
func valueSpace(t *testing.T, addrs []string) (s *space, cache string) {
	cache = t.TempDir()
	t.Setenv("SHARDLINE_CACHE", cache)
	return newSpaceAt(t, addrs, nil), cache
}

func TestValuesOfEverySizeComeBackAndAreNoTuples(t *testing.T) {
	s, _ := valueSpace(t, sharedAddrs(t))
	var refs []string
	for _, size := range []int{0, 1, limits.UncachedBytes + 1, piece - 1, piece, piece + 1, 2 * piece, (limits.ValueShards+2)*piece + 5} {
		data := randomBytes(size)
		refs = append(refs, s.put(data))
		s.requireValue(refs[len(refs)-1], data)
	}
	require.ElementsMatch(t, refs, s.refs())
	for open := (sl.Pattern{sl.Any}); len(open) < 8; open = append(open, sl.Any) {
		s.requireCounts(open, sl.Counts{})
	}
	for _, ref := range refs {
		s.requireDeletion(ref, true)
	}
	require.Empty(t, s.refs())
}

func TestEqualBytesAreDeletedSeparately(t *testing.T) {
	s, _ := valueSpace(t, sharedAddrs(t))
	data := randomBytes(3 * piece)
	first, second := s.put(data), s.put(data)
	s.requireValue(first, data)
	s.requireDeletion(first, true)
	s.requireDeletion(first, false)
	t.Setenv("SHARDLINE_CACHE_GIB", "0")
	s.requireValue(second, data)
	require.NoError(t, s.EmptySpace(s.ctx, s.name))
	s.requireDeletion(second, false)
}

func TestBadReferencesAreRefused(t *testing.T) {
	s, _ := valueSpace(t, sharedAddrs(t))
	ref := s.put([]byte("pose"))
	for _, bad := range []string{"", "pose", ref[1:], ref[:len(ref)-4], ref + "AAAA", ref + "\n"} {
		require.ErrorIs(t, s.Get(s.ctx, bad, io.Discard), sl.ErrInvalid)
	}
	s.requireDeletion(ref[:len(ref)-8]+"AAAAAAAA", false)
	s.requireValue(ref, []byte("pose"))
}

func TestOnlyAFinishStoresAJobsValues(t *testing.T) {
	s, _ := valueSpace(t, sharedAddrs(t))
	jobs, data := sl.Pattern{"job", sl.Int}, randomBytes(2*piece+1)
	s.out("job", 1)
	try := func() (*sl.Claim, string) {
		claim := s.claim(jobs)
		ref, err := claim.Put(s.ctx, bytes.NewReader(data))
		require.NoError(t, err)
		require.ErrorIs(t, s.Get(s.ctx, ref, io.Discard), sl.ErrNoValue)
		require.Empty(t, s.refs())
		return claim, ref
	}
	claim, _ := try()
	require.NoError(t, claim.Release(s.ctx))
	_, err := claim.Put(s.ctx, bytes.NewReader(data))
	require.ErrorIs(t, err, sl.ErrClaimLost)
	claim, _ = try()
	_, err = claim.Fail(s.ctx, "no")
	require.NoError(t, err)
	claim, _ = try()
	_, err = s.TakeBack(s.ctx, s.held(jobs)...)
	require.NoError(t, err)
	require.ErrorIs(t, claim.Finish(s.ctx, sl.Effects{}), sl.ErrClaimLost)
	claim, ref := try()
	require.NoError(t, claim.Finish(s.ctx, sl.Effects{}))
	require.Equal(t, []string{ref}, s.refs())
	s.requireValue(ref, data)
}

func TestAPutWhoseSourceFailsLeavesNoValue(t *testing.T) {
	s, _ := valueSpace(t, sharedAddrs(t))
	broken := errors.New("broken")
	_, err := s.Put(s.ctx, io.MultiReader(bytes.NewReader(randomBytes(3*piece)), iotest.ErrReader(broken)))
	require.ErrorIs(t, err, broken)
	require.Empty(t, s.refs())
}

func TestEachJobOfWorkLeavesOneValueWhileANodeDies(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Shards: sharedShards})
	s, _ := valueSpace(t, cluster.Addrs())
	const count = 40
	pose := func(job sl.Tuple) []byte { return bytes.Repeat([]byte{byte(job[1].(int64))}, 3*piece+1) }
	require.NoError(t, s.OutMany(s.ctx, manyJobs(count)))
	var runs atomic.Int64
	require.NoError(t, s.Work(s.ctx, sl.Pattern{"job", sl.Int}, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		run := runs.Add(1)
		if run == count/2 {
			cluster.Kill(0)
		}
		ref, err := sl.ClaimOf(ctx).Put(ctx, bytes.NewReader(pose(job)))
		if run%10 == 1 {
			err = errors.New("a bad try")
		}
		return sl.Effects{Outs: []sl.Tuple{{"pose", job[1], ref}}}, err
	}, sl.WithSlots(4), sl.UntilDone()))
	var refs []string
	for _, result := range s.scan(sl.Pattern{"pose", sl.Int, sl.String}) {
		refs = append(refs, result[2].(string))
		s.requireValue(result[2].(string), pose(result))
	}
	require.Len(t, refs, count)
	require.ElementsMatch(t, refs, s.refs())
}

type countedConn struct {
	net.Conn
	received *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

func TestClientsThatShareACacheFetchAValueOnce(t *testing.T) {
	s, cache := valueSpace(t, sharedAddrs(t))
	data := randomBytes(20 * piece)
	ref := s.put(data)
	var received atomic.Int64
	counting := sl.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return countedConn{conn, &received}, err
	})
	var readers sync.WaitGroup
	for range 8 {
		reader := s.another(counting)
		readers.Go(func() {
			var got bytes.Buffer
			assert.NoError(t, reader.Get(s.ctx, ref, &got))
			assert.True(t, bytes.Equal(data, got.Bytes()))
		})
	}
	readers.Wait()
	require.InDelta(t, len(data), received.Load(), piece)

	path, err := s.ValuePath(s.ctx, ref)
	require.NoError(t, err)
	files, _ := filepath.Glob(cache + "/*")
	require.Equal(t, []string{path}, files)
	require.NoError(t, os.WriteFile(path, randomBytes(len(data)), 0o600))
	require.NoError(t, os.WriteFile(path+".part", randomBytes(2*len(data)), 0o600), "as a killed fetcher leaves it")
	s.requireValue(ref, data)
}

func TestAFullCacheDropsItsOldestValuesAndNoOtherFiles(t *testing.T) {
	s, cache := valueSpace(t, sharedAddrs(t))
	t.Setenv("SHARDLINE_CACHE_GIB", "0.001")
	paths := []string{cache + "/notes", cache + "/" + strings.Repeat("a", 64), cache + "/" + strings.Repeat("b", 64)}
	for i, path := range paths {
		require.NoError(t, os.WriteFile(path, make([]byte, 2*piece), 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Duration(i-5)*time.Hour)))
	}
	path, err := s.ValuePath(s.ctx, s.put(randomBytes(2*piece)))
	require.NoError(t, err)
	files, _ := filepath.Glob(cache + "/*")
	require.ElementsMatch(t, []string{paths[0], paths[2], path}, files)
}

func TestAQuotaCountsValuesAndNeverRefusesAJobs(t *testing.T) {
	s, _ := valueSpace(t, sharedAddrs(t))
	s.out("job", 1)
	claim, data := s.claim(sl.Pattern{"job", sl.Int}), randomBytes(40*piece)
	requireSize := func(want int) {
		t.Helper()
		require.Eventually(t, func() bool { return s.setQuota(4*piece)/100 == int64(want/100) }, maxWait, 10*time.Millisecond)
	}
	requireSize(0)
	_, err := s.Put(s.ctx, bytes.NewReader(data))
	s.requireOverQuota(err)
	requireSize(0)
	_, err = claim.Put(s.ctx, bytes.NewReader(data))
	require.NoError(t, err)
	requireSize(len(data))
	require.NoError(t, claim.Release(s.ctx))
	requireSize(0)
}

func TestValuesOfAWideBagsJobsOutliveTheTuplesThatNameThem(t *testing.T) {
	s, _ := valueSpace(t, sharedAddrs(t))
	s.widen()
	const jobs = 20
	poses, data := sl.Pattern{"pose", sl.String, sl.Int}, randomBytes(piece+1)
	for n := range jobs {
		require.NoError(t, s.Out(s.ctx, sl.Tuple{anyJob[0], n}, sl.WithPriority(n%3)))
	}
	_, err := s.SetBag(s.ctx, poses, sl.BagSettings{Keep: 5})
	require.NoError(t, err)
	require.NoError(t, s.Work(s.ctx, anyJob, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		ref, err := sl.ClaimOf(ctx).Put(ctx, bytes.NewReader(data))
		return sl.Effects{Outs: []sl.Tuple{{"pose", ref, job[1]}}}, err
	}, sl.UntilDone()))
	_, err = s.Move(s.ctx, poses, sl.WithPriority(4))
	require.NoError(t, err)
	cancelled, err := s.Cancel(s.ctx, poses)
	require.NoError(t, err)
	require.Positive(t, cancelled)

	refs := s.refs()
	require.Len(t, refs, jobs)
	t.Setenv("SHARDLINE_CACHE_GIB", "0")
	for _, ref := range refs {
		s.requireValue(ref, data)
	}
}

// changingWriter empties a file's second piece once the first has been read.
type changingWriter struct{ path string }

func (w changingWriter) Write(data []byte) (int, error) {
	return len(data), errors.Join(os.Truncate(w.path, piece), os.Truncate(w.path, 2*piece))
}

func TestASharedCacheIsNotTrusted(t *testing.T) {
	s, cache := valueSpace(t, sharedAddrs(t))
	t.Setenv("TMPDIR", t.TempDir())
	data := randomBytes(2 * piece)
	ref := s.put(data)
	shared, err := s.ValuePath(s.ctx, ref)
	require.NoError(t, errors.Join(err, os.Chmod(cache, 0o777)))
	own, err := s.ValuePath(s.ctx, ref)
	require.NoError(t, err)
	require.ErrorIs(t, s.Get(s.ctx, ref, changingWriter{shared}), sl.ErrNoValue)
	kept, err := os.ReadFile(own)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, kept))
}

func TestGetDoesWithoutACacheThatItCannotWrite(t *testing.T) {
	s, _ := valueSpace(t, sharedAddrs(t))
	data := randomBytes(piece)
	ref := s.put(data)
	path, err := s.ValuePath(s.ctx, ref)
	require.NoError(t, errors.Join(err, os.Remove(path), os.Mkdir(path+".part", 0o700)))
	s.requireValue(ref, data)
}

func TestManyPutsShareAConnection(t *testing.T) {
	s, _ := valueSpace(t, sharedAddrs(t))
	data := randomBytes(9 * piece)
	var puts sync.WaitGroup
	for range 12 {
		puts.Go(func() {
			_, err := s.Put(s.ctx, bytes.NewReader(data))
			assert.NoError(t, err)
		})
	}
	puts.Wait()
	require.Len(t, s.refs(), 12)
}
