package storage

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// silenceLimit is how long a connection may carry nothing before its request starts again.
	silenceLimit = time.Minute
	// idleConnections covers the requests of a load that reads several objects ahead.
	idleConnections = 64
)

// connect makes a client from the variables and shared files that AWS's own tools read.
func connect(allowedSilence func() time.Duration) (*minio.Core, error) {
	profile, err := readProfile()
	if err != nil {
		return nil, err
	}
	address := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), profile["endpoint_url"], defaultEndpoint)
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the endpoint %q must have the form https://HOST or http://HOST:PORT", address)
	}
	o := &minio.Options{
		Secure: endpoint.Scheme == "https", Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), profile["region"]),
		MaxRetries: 1, // The library would not repeat a request whose answer is cut short, so client.try repeats them all.
	}
	transport, err := newTransport(o.Secure, cmp.Or(os.Getenv("AWS_CA_BUNDLE"), profile["ca_bundle"]), allowedSilence)
	if err != nil {
		return nil, err
	}
	o.Transport = evidenceChecker{transport}
	if o.Creds, err = findKeys(&credentials.CredContext{Client: &http.Client{Transport: transport}}); err != nil {
		return nil, err
	}
	return minio.NewCore(endpoint.Host, o)
}

// readProfile returns the settings of the user's profile, of which those for S3 override the others.
func readProfile() (map[string]string, error) {
	home, _ := os.UserHomeDir() // Without one, the file is not found.
	path := cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join(home, ".aws", "config"))
	file, err := ini.LoadSources(ini.LoadOptions{Loose: true, AllowNestedValues: true}, path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	name := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	section, err := file.GetSection("profile " + name)
	if err != nil {
		section = file.Section(name)
	}
	settings := section.KeysHash()
	for _, s := range []*ini.Section{section, file.Section("services " + settings["services"])} {
		for _, line := range s.Key("s3").NestedValues() {
			key, value, _ := strings.Cut(line, "=")
			settings[strings.TrimSpace(key)] = strings.TrimSpace(value)
		}
	}
	return settings, nil
}

var errNoKeys = errors.New("found no keys for S3; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, " +
	"or AWS_EC2_METADATA_SERVICE_ENDPOINT for an instance's role, or AWS_NO_SIGN_REQUEST=yes for a public bucket")

// findKeys returns the first source that has keys. The library's own chain would hide every error, and go on without keys.
func findKeys(c *credentials.CredContext) (*credentials.Credentials, error) {
	if unsigned := strings.ToLower(os.Getenv("AWS_NO_SIGN_REQUEST")); unsigned == "yes" || unsigned == "true" || unsigned == "1" {
		return credentials.NewStaticV4("", "", ""), nil
	}
	sources := []credentials.Provider{&credentials.EnvAWS{}, profileKeys()}
	if role := namedRole(); role != nil {
		sources = append(sources, role)
	}
	for _, source := range sources {
		keys := credentials.New(source)
		found, err := keys.GetWithContext(c)
		_, isFile := source.(*credentials.FileAWSCredentials)
		// The library has no error value for a missing profile.
		lacksDefault := isFile && err != nil && os.Getenv("AWS_PROFILE") == "" &&
			(errors.Is(err, fs.ErrNotExist) || strings.Contains(err.Error(), `"default" does not exist`))
		switch {
		case err != nil && !lacksDefault:
			return nil, fmt.Errorf("cannot get the keys for S3: %s", err.Error()) // It must not pass for an error about the object.
		case found.AccessKeyID != "" && found.SecretAccessKey != "":
			return keys, nil
		case found.AccessKeyID != "" || found.SecretAccessKey != "":
			return nil, errors.New("AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must both be set")
		}
	}
	return nil, errNoKeys
}

// profileKeys returns the source of the profile's keys. Its own keys and single sign-on come before its process.
// The library reports a file that cannot be read.
func profileKeys() credentials.Provider {
	home, _ := os.UserHomeDir() // Without one, the files are not found.
	name, settings := cmp.Or(os.Getenv("AWS_PROFILE"), "default"), map[string]string{}
	for _, path := range []string{
		cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join(home, ".aws", "config")),
		cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), filepath.Join(home, ".aws", "credentials")),
	} {
		// A command's quotes and semicolons are its own.
		if file, err := ini.LoadSources(ini.LoadOptions{AllowNestedValues: true, PreserveSurroundedQuote: true, IgnoreInlineComment: true}, path); err == nil {
			maps.Copy(settings, file.Section(name).KeysHash())
			maps.Copy(settings, file.Section("profile "+name).KeysHash())
		}
	}
	if command := settings["credential_process"]; command != "" && settings["aws_access_key_id"] == "" && settings["sso_role_name"] == "" {
		return &keyProcess{command: command}
	}
	return &credentials.FileAWSCredentials{}
}

// namedRole returns the role that the environment names, if any. No address is asked on a guess, since outside a
// cloud that would hang, or take keys from whoever answers there.
func namedRole() credentials.Provider {
	switch instance := os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT"); {
	case os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "":
		return &credentials.IAM{Endpoint: os.Getenv("AWS_ENDPOINT_URL_STS")}
	case os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") != "" || os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") != "":
		return &credentials.IAM{}
	case instance != "" && !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true"):
		return &credentials.IAM{Endpoint: strings.TrimSuffix(instance, "/")}
	}
	return nil
}

func newTransport(secure bool, authorities string, allowedSilence func() time.Duration) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.MaxIdleConnsPerHost = idleConnections
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, allowedSilence())
		defer cancel()
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn, allowedSilence}, nil
	}
	if secure && authorities != "" {
		text, err := os.ReadFile(authorities)
		if transport.TLSClientConfig.RootCAs = x509.NewCertPool(); err != nil || !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("cannot read a certificate from %s, which is named as the CA bundle", authorities)
		}
	}
	return transport, nil
}

// watchedConn fails once nothing has moved in either direction for longer than is allowed.
type watchedConn struct {
	net.Conn
	allowedSilence func() time.Duration
}

func (c watchedConn) Read(b []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.allowedSilence())) // A closed connection fails the read too.
	return c.Conn.Read(b)
}

func (c watchedConn) Write(b []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.allowedSilence())) // A closed connection fails the write too.
	return c.Conn.Write(b)
}
