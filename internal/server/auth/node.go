package auth

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/shardline/shardline/internal/protocol/connfile"
)

// PeerProtocol is the ALPN name by which a node announces itself to another.
const PeerProtocol = "shardline-peer"

// nodeFile is all that a node needs. It is one file so that a renewal is one rename.
type nodeFile struct {
	CA          string `json:"ca"`
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
	// Tokens are the first tokens, which exist before the cluster does.
	Tokens []Record `json:"tokens"`
}

// Node is a node's credentials. It never changes.
type Node struct {
	// ForClients and ForPeers accept connections, and ToPeers makes them.
	ForClients, ForPeers, ToPeers *tls.Config
	Expires                       time.Time

	firstTokens []Record
}

func readNodeFile(path string) (file nodeFile, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return file, err
	}
	if json.Unmarshal(data, &file) != nil || file.Key == "" { // the parser's error could quote the key
		return file, fmt.Errorf("%s is not a node's credentials; give the %s that `shardline credentials create` made", path, NodeFile)
	}
	return file, nil
}

// LoadNode reads a node's credentials, and refuses ones that its peers would.
func LoadNode(path string) (*Node, error) {
	file, err := readNodeFile(path)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair([]byte(file.Certificate), []byte(file.Key))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(file.CA)) {
		return nil, fmt.Errorf("%s: the CA is not a PEM certificate", path)
	}
	chains, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: connfile.ServerName})
	if err != nil {
		if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
			return nil, fmt.Errorf("%s: %w; check the clock, or run `shardline credentials renew`", path, err)
		}
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for i := range file.Tokens {
		file.Tokens[i].made = madeAt(chains[0][len(chains[0])-1])
	}
	n := &Node{Expires: certificate.Leaf.NotAfter, firstTokens: file.Tokens}
	n.ForClients = &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate},
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
	// Only nodes hold certificates, so a worker cannot pass for one.
	n.ForPeers = n.ForClients.Clone()
	n.ForPeers.NextProtos = []string{PeerProtocol}
	n.ForPeers.ClientAuth, n.ForPeers.ClientCAs = tls.RequireAndVerifyClientCert, roots
	n.ToPeers = n.ForPeers.Clone()
	n.ToPeers.RootCAs, n.ToPeers.ServerName = roots, connfile.ServerName
	return n, resumeClients(n.ForClients, file.Key)
}

// resumeClients lets a client resume its handshake at any node with the same certificate, so a renewal ends all tickets.
// A ticket stands only for the check of the certificate. Each connection still agrees on new keys, and shows its token.
func resumeClients(config *tls.Config, nodeKey string) error {
	const size = 32
	key, err := hkdf.Key(sha256.New, []byte(nodeKey), config.Certificates[0].Leaf.Raw, "shardline session tickets", size)
	if err != nil {
		return err
	}
	config.SessionTicketsDisabled = false
	config.SetSessionTicketKeys([][size]byte{[size]byte(key)})
	return nil
}
