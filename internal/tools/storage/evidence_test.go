package storage

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/storage/s3test"
)

// Each request of each operation gets each false reply.
func falseRepliesAreRepeated(b bench) {
	for _, fault := range s3test.FalseReplies {
		for at, isReached := int64(1), true; isReached; at++ {
			var requests atomic.Int64
			b.proxy.Inject(func(r *http.Request) s3test.Fault {
				// An empty success is what a removal gets.
				if requests.Add(1) == at && (fault != s3test.EmptyOK || r.Method != http.MethodDelete) {
					return fault
				}
				return s3test.None
			})
			folder := b.Folder()
			require.NoError(b, b.replace(folder+"/hidden", "rows"))
			require.NoError(b, Move(b.Context(), folder+"/hidden", folder+"/part"))
			content, err := ReadFile(b.Context(), folder+"/part")
			require.NoError(b, err)
			require.Equal(b, "rows", string(content))
			entries, err := ReadDir(b.Context(), folder)
			require.NoError(b, err)
			require.Len(b, entries, 1)
			_, _, err = OpenRecord(b.Context(), folder+"/part")
			require.ErrorIs(b, err, ErrNoRecord)
			isReached = requests.Load() >= at
		}
	}
	require.NoError(b, Move(b.Context(), b.folder+"/hidden", b.folder+"/part"), "it was moved before")
	require.Empty(b, b.List(b.T, b.folder))
}

// The answer to each request is lost in turn, and a reader takes the object away before the next request.
func aMovedObjectAppearsOnce(b bench) {
	unseen := 0
	for at, isReached := int64(1), true; isReached; at++ {
		folder := b.Folder()
		b.Put(b.T, folder+"/hidden", "rows")
		var requests, copies atomic.Int64
		read := func() {
			if strings.Contains(fmt.Sprint(b.List(b.T, folder)), "part") {
				copies.Add(1)
				b.Remove(b.T, folder+"/part")
			}
		}
		b.proxy.Inject(func(*http.Request) s3test.Fault {
			if read(); requests.Add(1) == at {
				return s3test.LoseReply
			}
			return s3test.None
		})
		if err := Move(b.Context(), folder+"/hidden", folder+"/part"); err != nil {
			require.ErrorIs(b, err, ErrMoveUnseen)
			require.Equal(b, "rows", b.Get(b.T, folder+"/hidden"))
			unseen++
		}
		read()
		require.EqualValues(b, 1, copies.Load())
		isReached = requests.Load() >= at
	}
	require.Equal(b, 1, unseen)
}

// The mock unpacks its object, and gives either no length or the packed one.
func TestAnObjectWithoutItsTrueSizeIsRefused(t *testing.T) {
	for _, length := range []string{"", "5"} {
		mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("list-type") {
				_, _ = io.WriteString(w, "<ListBucketResult/>")
				return
			}
			w.Header().Set("ETag", `"1"`)
			w.Header().Set("Last-Modified", "Sun, 10 Jan 2027 10:00:00 GMT")
			if r.Method != http.MethodHead {
				_, _ = io.WriteString(w, "1\n2\n3\n4\n5\n")
			} else if length != "" {
				w.Header().Set("Content-Length", length)
			}
		}))
		use(t, mock.URL)
		_, err := ReadFile(t.Context(), "s3://lab/a.csv")
		require.ErrorContains(t, err, "true size")
		require.NotErrorIs(t, err, fs.ErrNotExist)
		mock.Close()
	}
}

func TestEachFormOfCredentialProcess(t *testing.T) {
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), "fake-process/") {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		w.WriteHeader(http.StatusNoContent)
	}))
	defer mock.Close()
	dir := t.TempDir()
	const script = "#!/bin/sh\necho >> %s/runs\necho '{\"Version\": 1, \"AccessKeyId\": \"fake-process\", \"SecretAccessKey\": \"s\"%s}'\n"
	for name, expiry := range map[string]string{"keys": "", "my keys": `, "Expiration": "2100-01-01T00:00:00Z"`, "old": `, "Expiration": "2001-01-01T00:00:00Z"`} {
		require.NoError(t, os.WriteFile(dir+"/"+name, fmt.Appendf(nil, script, dir, expiry), 0o700))
	}
	for command, lasts := range map[string]bool{
		`DIR/keys`: true, `"DIR/my keys"`: true, `"DIR/my keys" lab "two words"`: true, `sh -c "true; DIR/keys lab"`: true, `DIR/old lab`: false,
	} {
		require.NoError(t, os.WriteFile(dir+"/config", []byte("[profile lab]\ncredential_process = "+strings.ReplaceAll(command, "DIR", dir)+"\n"), 0o600))
		require.NoError(t, os.WriteFile(dir+"/runs", nil, 0o600))
		use(t, mock.URL, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_PROFILE=lab", "AWS_CONFIG_FILE="+dir+"/config")
		for range 3 {
			require.NoError(t, Remove(t.Context(), "s3://lab/a"), command)
		}
		runs, err := os.ReadFile(dir + "/runs")
		require.NoError(t, err)
		require.Equal(t, lasts, len(runs) == 1, command)
	}
}

// The mock confirms a copy that is shorter than its source.
func TestAShortCopyKeepsItsSource(t *testing.T) {
	var isRemoved atomic.Bool
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		w.Header().Set("ETag", `"1"`)
		switch {
		case r.Method == http.MethodHead:
			w.Header().Set("Content-Length", map[string]string{"/lab/hidden": "4", "/lab/part": "3"}[r.URL.Path])
		case r.Method == http.MethodDelete:
			isRemoved.Store(true)
			w.WriteHeader(http.StatusNoContent)
		case r.Method == http.MethodPut:
			_, _ = io.WriteString(w, `<CopyPartResult><ETag>"1"</ETag></CopyPartResult>`)
		case r.URL.Query().Has("uploads"):
			_, _ = io.WriteString(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		default:
			_, _ = io.WriteString(w, `<CompleteMultipartUploadResult><Bucket>lab</Bucket><ETag>"1"</ETag></CompleteMultipartUploadResult>`)
		}
	}))
	defer mock.Close()
	use(t, mock.URL)
	require.ErrorContains(t, Move(t.Context(), "s3://lab/hidden", "s3://lab/part"), "3 of the 4 bytes")
	require.False(t, isRemoved.Load())
}

func TestACredentialProcessThatHangsIsRunAgain(t *testing.T) {
	limit := keyProcessLimit
	t.Cleanup(func() { keyProcessLimit = limit })
	keyProcessLimit = 10 * time.Millisecond
	p := &keyProcess{command: "exec sleep 600"}
	_, err := p.Retrieve()
	require.ErrorIs(t, err, errKeyProcessHangs)

	keyProcessLimit, p.command = limit, `echo '{"AccessKeyId": "fake-process", "SecretAccessKey": "s"}'`
	require.Eventually(t, func() bool {
		keys, _ := p.Retrieve()
		return keys.AccessKeyID == "fake-process"
	}, time.Minute, firstPause)
}
