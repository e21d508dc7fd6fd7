// Package connfile is the connection file: everything that a client needs to
// reach one cluster, as JSON.
package connfile

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"os"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// ServerName is the DNS name in every node's certificate. Clients verify it in
// place of the address, so nodes may move.
const ServerName = "shardline"

// File is a connection file.
type File struct {
	Addrs []string `json:"addrs"`
	// CA is the cluster's certificate authority, as PEM. Without it there is no TLS.
	CA    string `json:"ca,omitempty"`
	Token string `json:"token,omitempty"`
}

// Read loads the connection file at path.
func Read(path string) (*File, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "connection file: %v", err)
	}
	var file File
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, errcode.New(errcode.Invalid, "connection file %s: %v", path, err)
	}
	return &file, nil
}

// Encode returns the file's text.
func (f *File) Encode() []byte {
	data, _ := json.MarshalIndent(f, "", "  ") // strings always encode
	return append(data, '\n')
}

// TLS returns a client's TLS settings, or nil if the file has no CA.
func (f *File) TLS() (*tls.Config, error) {
	if f.CA == "" {
		return nil, nil
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(f.CA)) {
		return nil, errcode.New(errcode.Invalid, `the connection file's "ca" is not a PEM certificate`)
	}
	return &tls.Config{RootCAs: roots, ServerName: ServerName, MinVersion: tls.VersionTLS13}, nil
}
