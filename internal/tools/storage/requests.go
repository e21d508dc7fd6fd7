package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// A request is repeated for usualPatience after its first failure. If the store has never
	// answered, its address is probably wrong, and firstPatience is enough.
	usualPatience, firstPatience = time.Minute, 2 * time.Second
	firstPause, longestPause     = 20 * time.Millisecond, 2 * time.Second
	// tidyWait bounds the requests that clean up after a failure.
	tidyWait = 5 * time.Second
)

// client is the process's connection to the store.
type client struct {
	*minio.Core
	hasAnswered atomic.Bool
}

var sharedClient = sync.OnceValues(newClient)

func newClient() (*client, error) {
	c := &client{}
	var err error
	c.Core, err = connect(c.allowedSilence)
	return c, err
}

// firstSilenceLimit takes the place of silenceLimit until the store has answered. It outlasts a name server that is down. Tests shorten it.
var firstSilenceLimit = 10 * time.Second

func (c *client) allowedSilence() time.Duration {
	if c.hasAnswered.Load() {
		return silenceLimit
	}
	return firstSilenceLimit
}

type patienceKey struct{}

// WithPatience returns a context whose requests are repeated for so long while the store fails.
func WithPatience(ctx context.Context, patience time.Duration) context.Context {
	return context.WithValue(ctx, patienceKey{}, patience)
}

// ErrUnavailable is wrapped by the error of a request that kept failing, and may succeed later.
var ErrUnavailable = errors.New("the store is unavailable")

// object is a name in a bucket.
type object struct {
	*client
	bucket, key string
}

func locate(path string) (o object, err error) {
	o.bucket, o.key, _ = strings.Cut(strings.TrimPrefix(path, scheme), "/")
	if err := s3utils.CheckValidBucketName(o.bucket); err != nil {
		return o, fmt.Errorf("%s: %w", path, err)
	}
	// Some stores resolve such names as a file system would, and others do not.
	if o.key != "" && (!fs.ValidPath(strings.TrimSuffix(o.key, "/")) || strings.TrimSuffix(o.key, "/") == ".") {
		return o, fmt.Errorf(`%s: a name in a bucket must be UTF-8, and cannot have "//", "." or ".." as a part`, path)
	}
	o.client, err = sharedClient()
	return o, err
}

// Check refuses a path in a bucket that is malformed, or that there are no keys for. It asks the store nothing.
func Check(path string) error {
	_, err := locate(path)
	return err
}

func (o object) path() string { return scheme + o.bucket + "/" + o.key }

// try repeats a request until it succeeds or is refused. It may so take effect more than once.
func (o object) try(ctx context.Context, op string, request func() error) error {
	var failingSince time.Time
	if !o.hasAnswered.Load() {
		failingSince = time.Now()
	}
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := request()
		answer := minio.ToErrorResponse(err)
		if err == nil || answer.StatusCode != 0 {
			o.hasAnswered.Store(true)
		}
		if failingSince.IsZero() {
			failingSince = time.Now()
		}
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case !mayPass(err):
			return &fs.PathError{Op: op, Path: o.path(), Err: explain(err)}
		case time.Since(failingSince) > o.patience(ctx):
			// The cause is not wrapped, since a reader would take an early end of the answer for that of the file.
			return &fs.PathError{Op: op, Path: o.path(), Err: fmt.Errorf("%w: %s", ErrUnavailable, err.Error())}
		case !pace.Sleep(ctx, pause/2+rand.N(pause/2)):
			return ctx.Err()
		}
	}
}

func (c *client) patience(ctx context.Context) time.Duration {
	if !c.hasAnswered.Load() {
		return firstPatience
	}
	if patience, isSet := ctx.Value(patienceKey{}).(time.Duration); isSet {
		return patience
	}
	return usualPatience
}

// passingCodes come with the status of a refusal, though the same request may succeed.
var passingCodes = []string{"RequestTimeout", "BadDigest", "IncompleteBody", "ConditionalRequestConflict", "OperationAborted"}

func mayPass(err error) bool {
	answer := minio.ToErrorResponse(err)
	switch status := answer.StatusCode; {
	case errors.Is(err, ErrChanged), errors.Is(err, errors.ErrUnsupported), status == http.StatusNotImplemented:
		return false
	case status < http.StatusMultipleChoices, status >= http.StatusInternalServerError:
		return true
	default:
		return status == http.StatusRequestTimeout || status == http.StatusTooManyRequests || slices.Contains(passingCodes, answer.Code)
	}
}

// refusal is a store's answer, which is also the nearest error of package fs.
type refusal struct {
	text string
	kind error
}

func (r refusal) Error() string { return r.text }
func (r refusal) Unwrap() error { return r.kind }

func explain(err error) error {
	switch answer := minio.ToErrorResponse(err); {
	case answer.Code == minio.NoSuchBucket:
		return errors.New("no such bucket")
	case answer.Code == minio.NoSuchKey:
		return errNoObject
	case answer.StatusCode == http.StatusPreconditionFailed:
		return ErrChanged
	case answer.StatusCode == http.StatusForbidden:
		return refusal{fmt.Sprintf("the store refuses these keys (%s): %v", answer.Code, err), fs.ErrPermission}
	case answer.Region != "" && (answer.StatusCode == http.StatusMovedPermanently || answer.Code == minio.AuthorizationHeaderMalformed):
		return fmt.Errorf("the bucket is in another region; set AWS_REGION=%s", answer.Region)
	default:
		return err
	}
}

// codeOf returns the store's code for an error of try that explain has left as it was.
func codeOf(err error) string { return minio.ToErrorResponse(errors.Unwrap(err)).Code }

var errNoObject error = refusal{"no such object", fs.ErrNotExist}
