package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/protocol/connfile"
)

const (
	// DefaultValidity is a node certificate's life. Apple's systems refuse a much longer one.
	DefaultValidity   = 730 * 24 * time.Hour
	authorityValidity = 30 * 365 * 24 * time.Hour
	// clockSlack lets a machine whose clock is behind accept a new certificate.
	clockSlack = 24 * time.Hour
)

// keyPair is a certificate and its key, as PEM.
type keyPair struct{ certificate, key []byte }

// newAuthority puts the time in the subject, where no release's renewal can lose it.
func newAuthority() (keyPair, error) {
	made := strconv.FormatInt(time.Now().UnixNano(), 10)
	return sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Shardline cluster " + rand.Text()[:8], SerialNumber: made},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true,
	}, authorityValidity, nil)
}

// madeAt returns when newAuthority made an authority, in Unix nanoseconds. It is zero for those of releases before 0.3.
func madeAt(authority *x509.Certificate) int64 {
	if made, err := strconv.ParseInt(authority.Subject.SerialNumber, 10, 64); err == nil {
		return made
	}
	return 0
}

// issue makes a node certificate. Shardline's own clients check only the fixed
// name. hosts are for browsers and curl.
func (authority keyPair) issue(hosts []string, validity time.Duration) (keyPair, error) {
	issuer, err := tls.X509KeyPair(authority.certificate, authority.key)
	if err != nil {
		return keyPair{}, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: connfile.ServerName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	names := append([]string{connfile.ServerName, "localhost", "127.0.0.1", "::1"}, hosts...)
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if ip := net.ParseIP(name); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	return sign(template, validity, &issuer)
}

// sign gives template a new key. With no issuer, it signs itself.
func sign(template *x509.Certificate, validity time.Duration, issuer *tls.Certificate) (keyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return keyPair{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSlack), time.Now().Add(validity)
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return keyPair{}, err
	}
	keyBytes, err := x509.MarshalPKCS8PrivateKey(key)
	return keyPair{
		certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyBytes}),
	}, err
}

// hosts returns the names and addresses in the certificate.
func (p keyPair) hosts() ([]string, error) {
	parsed, err := tls.X509KeyPair(p.certificate, p.key)
	if err != nil {
		return nil, err
	}
	hosts := parsed.Leaf.DNSNames
	for _, ip := range parsed.Leaf.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts, nil
}
