package storage

import (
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
}

func (p *keyProcess) IsExpired() bool { return !p.renewAt.IsZero() && time.Now().After(p.renewAt) }

func (p *keyProcess) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return p.Retrieve()
}

// Retrieve runs the command in a shell, as Amazon's library for Go does.
func (p *keyProcess) Retrieve() (credentials.Value, error) {
	process := exec.Command("sh", "-c", p.command)
	process.Stderr = os.Stderr
	output, err := process.Output()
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
