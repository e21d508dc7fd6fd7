package storage

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/storage/s3test"
)

// use points the process at an endpoint, with fake keys and any further variables.
func use(t *testing.T, endpoint string, more ...string) {
	for _, variable := range append(s3test.Env(endpoint), more...) {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	sharedClient = sync.OnceValues(newClient)
}

type bench struct {
	*testing.T
	*s3test.Server
	proxy  *s3test.Proxy
	folder string
}

func TestBuckets(t *testing.T) {
	server := s3test.Start(t)
	// The address is right, and on a busy machine the server's first answer may take as long as any other.
	defer func(limit time.Duration) { firstSilenceLimit = limit }(firstSilenceLimit)
	firstSilenceLimit = silenceLimit
	for name, test := range map[string]func(bench){
		"faults": objectsSurviveFaults, "listing": listingsArePaged, "change": aChangedObjectFailsItsReads, "cut": aCutIsNeverAnEnd,
		"draft": aDraftIsUnseen, "record": oneWriterOfARecordWins, "conditions": ignoredConditionsAreRefused, "file": oneWriterOfAFolderWins,
		"false": falseRepliesAreRepeated, "once": aMovedObjectAppearsOnce,
	} {
		t.Run(name, func(t *testing.T) {
			b := bench{t, server, server.Proxy(t), server.Folder()}
			use(t, b.proxy.URL)
			test(b)
		})
	}
}

func noise(size int) string {
	content := make([]byte, size)
	_, _ = rand.Read(content)
	return string(content)
}

func (b bench) replace(path, content string) error {
	return Replace(b.Context(), path, 0o600, func(w io.Writer) error {
		_, err := io.WriteString(w, content)
		return err
	})
}

// Each kind of request meets each fault.
func objectsSurviveFaults(b bench) {
	for first := range 6 {
		b.proxy.Inject(s3test.Flaky(first))
		for _, size := range []int{0, 1000, firstPartBytes + 1} {
			content, path := noise(size), fmt.Sprintf("%s/%d a+b%%20é %d", b.folder, first, size)
			require.NoError(b, b.replace(path+".new", content))
			require.NoError(b, Move(b.Context(), path+".new", path))
			require.True(b, b.Get(b.T, path) == content)
			file, _, err := Open(b.Context(), path)
			require.NoError(b, err)
			read, err := io.ReadAll(file.Stream(0, int64(size)))
			require.NoError(b, err)
			require.True(b, string(read) == content)
			from := max(size-2*blockBytes, 0)
			read, err = io.ReadAll(io.NewSectionReader(file, int64(from), int64(size)+1))
			require.NoError(b, err)
			require.True(b, string(read) == content[from:])
			require.NoError(b, file.Close())
		}
	}
	require.Len(b, b.List(b.T, b.folder), 18)
}

func listingsArePaged(b bench) {
	want := []string{"a b.csv", "a+b.csv", "b", "c", "d", "e%2F", "f", "g", "h", "é"}
	for i, name := range want {
		b.Put(b.T, b.folder+"/"+name+strings.Repeat("/inner", i%2), "x")
	}
	b.Put(b.T, b.folder+"-other/a", "x")
	b.proxy.Inject(s3test.Flaky(0))
	entries, err := ReadDir(b.Context(), b.folder)
	require.NoError(b, err)
	require.Len(b, entries, len(want))
	for i, entry := range entries {
		require.Equal(b, want[i], entry.Name())
		info, err := Stat(b.Context(), Join(b.folder, entry.Name()))
		require.NoError(b, err)
		require.Equal(b, []bool{i%2 == 1, i%2 == 1}, []bool{entry.IsDir(), info.IsDir()})
	}
	_, err = Stat(b.Context(), b.folder+"/a")
	require.ErrorIs(b, err, fs.ErrNotExist)
	_, err = Stat(b.Context(), "s3://absent/a")
	require.ErrorContains(b, err, "no such bucket")
}

func aChangedObjectFailsItsReads(b bench) {
	for _, fault := range []s3test.Fault{s3test.None, s3test.IgnoreConditions} {
		b.proxy.Inject(func(*http.Request) s3test.Fault { return fault })
		b.Put(b.T, b.folder+"/a", noise(1<<20))
		file, size, err := Open(b.Context(), b.folder+"/a")
		require.NoError(b, err)
		_, err = io.ReadAll(file.Stream(0, 1))
		require.NoError(b, err)
		b.Put(b.T, b.folder+"/a", noise(1<<20))
		_, err = io.ReadAll(file.Stream(1, size))
		require.ErrorIs(b, err, ErrChanged)
		_, err = file.Stat()
		require.ErrorIs(b, err, ErrChanged)
	}
}

func aCutIsNeverAnEnd(b bench) {
	b.Put(b.T, b.folder+"/a", noise(1000))
	b.proxy.Inject(func(*http.Request) s3test.Fault { return s3test.CutBody })
	_, err := ReadFile(WithPatience(b.Context(), 50*time.Millisecond), b.folder+"/a")
	require.ErrorIs(b, err, ErrUnavailable)
	require.False(b, errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF))
}

func aDraftIsUnseen(b bench) {
	b.Put(b.T, b.folder+"/a", "old")
	b.proxy.Inject(func(r *http.Request) s3test.Fault {
		if r.URL.Query().Get("partNumber") == "2" {
			return s3test.Deny
		}
		return s3test.None
	})
	require.ErrorIs(b, b.replace(b.folder+"/a", noise(3*firstPartBytes)), fs.ErrPermission)
	require.Equal(b, "old", b.Get(b.T, b.folder+"/a"))
}

// Writers race while answers get lost.
func oneWriterOfARecordWins(b bench) {
	var requests atomic.Int64
	b.proxy.Inject(func(*http.Request) s3test.Fault {
		if requests.Add(1)%5 == 0 {
			return s3test.LoseReply
		}
		return s3test.None
	})
	var writers sync.WaitGroup
	var won sync.Map
	var doubles atomic.Int64
	for range 4 {
		writers.Go(func() {
			record, _, err := OpenRecord(b.Context(), b.folder+"/r")
			for wins := 0; wins < 5 && (err == nil || errors.Is(err, ErrOvertaken)); {
				if _, err = record.Read(b.Context()); err != nil {
					break
				}
				seen := record.etag
				if err = record.Write(b.Context(), wins); err == nil {
					if _, isTaken := won.LoadOrStore(seen, true); isTaken {
						doubles.Add(1)
					}
					wins++
				}
			}
			if err != nil {
				b.Error(err)
			}
		})
	}
	writers.Wait()
	require.Zero(b, doubles.Load(), "two writers replaced one version")
	require.Equal(b, []string{"r"}, b.List(b.T, b.folder))
}

func ignoredConditionsAreRefused(b bench) {
	for _, header := range []string{"If-Match", "If-None-Match"} {
		b.proxy.Inject(func(r *http.Request) s3test.Fault {
			if r.Header.Get(header) != "" {
				return s3test.IgnoreConditions
			}
			return s3test.None
		})
		record, _, err := OpenRecord(b.Context(), b.folder+"/r")
		require.NoError(b, err)
		require.ErrorContains(b, record.Write(b.Context(), true), "ignores the conditions")
		require.Empty(b, b.List(b.T, b.folder))
	}
}

func oneWriterOfAFolderWins(b bench) {
	folder := b.TempDir()
	release, err := For(folder).Lock(folder)
	require.NoError(b, err)
	_, err = For(folder).Lock(folder)
	require.ErrorIs(b, err, ErrInUse)
	release()
	release, err = For(folder).Lock(folder)
	require.NoError(b, err)
	release()

	first, _, err := OpenRecord(b.Context(), folder+"/record")
	require.NoError(b, err)
	for version := range 2 {
		second, _, err := OpenRecord(b.Context(), folder+"/record")
		require.NoError(b, err)
		require.NoError(b, first.Write(b.Context(), version))
		require.ErrorIs(b, second.Write(b.Context(), version), ErrOvertaken)
	}
}

// S3 lists an object and a folder of one name side by side. SeaweedFS does not, so a mock answers.
func TestAnObjectNamedLikeAFolder(t *testing.T) {
	var size atomic.Int64
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, `<ListBucketResult><Contents><Key>in/a.csv</Key><Size>%d</Size></Contents>
			<CommonPrefixes><Prefix>in/a.csv/</Prefix></CommonPrefixes></ListBucketResult>`, size.Load())
	}))
	defer mock.Close()
	use(t, mock.URL)
	entries, err := ReadDir(t.Context(), "s3://lab/in")
	require.NoError(t, err)
	require.Len(t, entries, 1, "an empty object only marks its folder")
	require.True(t, entries[0].IsDir())
	size.Store(1)
	_, err = ReadDir(t.Context(), "s3://lab/in")
	require.ErrorContains(t, err, `an object and a folder named "a.csv"`)
}

func TestAStoreThatNeverAnswersIsGivenUp(t *testing.T) {
	var requests atomic.Int64
	mock := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		<-r.Context().Done()
	}))
	defer mock.Close()
	use(t, mock.URL)
	defer func(usual time.Duration) { firstSilenceLimit = usual }(firstSilenceLimit)
	firstSilenceLimit = firstPatience + 100*time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), silenceLimit/2)
	defer cancel()
	require.ErrorIs(t, Remove(ctx, "s3://lab/a"), ErrUnavailable)
	require.LessOrEqual(t, requests.Load(), int64(1))
}

// A mock is both the store and the source of a role's keys.
func TestSettings(t *testing.T) {
	var signed atomic.Value
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasSuffix(r.URL.Path, "/worker"):
			_, _ = io.WriteString(w, `{"Code": "Success", "AccessKeyId": "fake-role", "SecretAccessKey": "s", "Expiration": "2100-01-01T00:00:00Z"}`)
		case strings.HasPrefix(r.URL.Path, "/latest/"):
			_, _ = io.WriteString(w, "worker")
		default:
			signed.Store("signed by " + r.Header.Get("Authorization") + ".")
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	defer mock.Close()
	config := t.TempDir() + "/config"
	require.NoError(t, os.WriteFile(config, fmt.Appendf(nil, `[profile lab]
region = north
aws_access_key_id = fake-profile
aws_secret_access_key = s
endpoint_url = http://127.0.0.1:1
services = own
[services own]
s3 =
  endpoint_url = %s
`, mock.URL), 0o600))
	const noKeys = "AWS_ACCESS_KEY_ID= AWS_SECRET_ACCESS_KEY= "
	for variables, want := range map[string]string{
		"": "signed by .*fake-access-key/.*/us-east-1/",
		noKeys + "AWS_REGION= AWS_ENDPOINT_URL_S3= AWS_PROFILE=lab AWS_CONFIG_FILE=" + config: "signed by .*fake-profile/.*/north/",
		noKeys + "AWS_EC2_METADATA_DISABLED= AWS_EC2_METADATA_SERVICE_ENDPOINT=" + mock.URL:   "signed by .*fake-role/",
		noKeys + "AWS_CONTAINER_CREDENTIALS_FULL_URI=" + mock.URL + "/worker":                 "signed by .*fake-role/",
		noKeys + "AWS_EC2_METADATA_SERVICE_ENDPOINT=" + mock.URL:                              "found no keys",
		noKeys + "AWS_NO_SIGN_REQUEST=yes":                                                    `signed by \.`,
		noKeys + "AWS_PROFILE=misspelt":                                                       "misspelt",
		noKeys:                                                                                "found no keys",
		"AWS_SECRET_ACCESS_KEY=":                                                              "must both be set",
		"AWS_ENDPOINT_URL_S3=127.0.0.1:1":                                                     "must have the form",
	} {
		use(t, mock.URL, strings.Fields(variables)...)
		signed.Store("")
		err := Remove(context.Background(), "s3://lab/a")
		require.Regexp(t, want, fmt.Sprint(signed.Load(), err), variables)
	}
}
