package storage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// keyProcess gets keys from a profile's credential_process. The library's own reading of that knows no quotes,
// needs an argument, and takes keys without an expiry for expired ones.
type keyProcess struct {
	command string
	// renewAt is zero for keys that last.
	renewAt time.Time
	// hungAt is when a run last met the limit.
	hungAt time.Time
}

// keyProcessLimit bounds a run, as Amazon's library for Go does. Tests shorten it.
var keyProcessLimit = time.Minute

// keyOutputWait is how long the children of a process that has ended may keep its output open.
const keyOutputWait = time.Second

var errKeyProcessHangs = errors.New("it gave no keys within a minute")

func (p *keyProcess) IsExpired() bool { return !p.renewAt.IsZero() && time.Now().After(p.renewAt) }

// run runs the command in a shell, as Amazon's library for Go does. The library lets requests in
// one at a time, so those that have waited behind a run that hung share its failure.
func (p *keyProcess) run(ctx context.Context) ([]byte, error) {
	if time.Since(p.hungAt) < longestPause {
		return nil, errKeyProcessHangs
	}
	ctx, cancel := context.WithTimeoutCause(ctx, keyProcessLimit, errKeyProcessHangs)
	defer cancel()
	process := exec.CommandContext(ctx, "sh", "-c", p.command)
	process.Stderr, process.WaitDelay = os.Stderr, keyOutputWait
	output, err := process.Output()
	switch {
	case err == nil, errors.Is(err, exec.ErrWaitDelay):
		return output, nil
	case errors.Is(context.Cause(ctx), errKeyProcessHangs):
		p.hungAt = time.Now()
		return nil, errKeyProcessHangs
	default:
		return nil, err
	}
}

func (p *keyProcess) Retrieve() (credentials.Value, error) { return p.RetrieveWithCredContext(nil) }

func (p *keyProcess) RetrieveWithCredContext(c *credentials.CredContext) (credentials.Value, error) {
	ctx := context.Background()
	if c != nil && c.Context != nil {
		ctx = c.Context
	}
	output, err := p.run(ctx)
	if err != nil {
		return credentials.Value{}, fmt.Errorf("the profile's credential_process failed: %w", err)
	}
	var keys struct {
		AccessKeyID, SecretAccessKey, SessionToken string
		Expiration                                 time.Time
	}
	if json.Unmarshal(output, &keys) != nil || keys.AccessKeyID == "" || keys.SecretAccessKey == "" { // The output may hold a secret.
		return credentials.Value{}, errors.New("the profile's credential_process must print JSON with an AccessKeyId and a SecretAccessKey")
	}
	if p.renewAt = keys.Expiration; !p.renewAt.IsZero() {
		p.renewAt = p.renewAt.Add(-time.Until(p.renewAt) / 5)
	}
	return credentials.Value{
		AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey, SessionToken: keys.SessionToken,
		Expiration: keys.Expiration, SignerType: credentials.SignatureV4,
	}, nil
}
