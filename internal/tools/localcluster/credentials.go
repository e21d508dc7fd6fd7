package localcluster

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/shardline/shardline/internal/server/auth"
	"github.com/shardline/shardline/internal/sys/sockowner"
)

// credentialsName is the folder in Options.Dir for the credentials that the cluster makes for itself.
const credentialsName = "local-credentials"

// checkOwners is replaced by tests.
var checkOwners = sockowner.Supported

// UseCredentials gives the nodes this node.json, and has the probes of readiness use TLS as they will.
func (o *Options) UseCredentials(path string) error {
	node, err := auth.LoadNode(path)
	if err != nil {
		return err
	}
	o.TLS, o.Args = node.ToPeers.Clone(), append(slices.Clip(o.Args), "--credentials", path)
	o.TLS.NextProtos = nil
	return nil
}

// keepOthersOut makes credentials where nodes cannot tell the machine's users apart, and returns the
// connection file for clients. It returns none if the cluster was given credentials, or needs none.
func (o *Options) keepOthersOut(addrs []string) (connectionFile string, err error) {
	if o.TLS != nil || o.Credentials() != "" {
		return "", nil
	}
	flags, isBlind := o.nodeFlags(), checkOwners() != nil
	if isBlind && o.Open {
		o.Args = append(slices.Clip(o.Args), "--trust-local-users")
	}
	if !isBlind || o.Open || flags.TrustLocalUsers {
		if flags.Credentials != "" { // The nodes have saved those of an earlier start.
			o.Args = append(slices.Clip(o.Args), "--credentials=")
		}
		return "", nil
	}
	path, err := filepath.Abs(filepath.Join(o.Dir, credentialsName))
	if err != nil {
		return "", err
	}
	folder := auth.Folder(path)
	issue := folder.Create
	if o.hasOwnCredentials() {
		issue = folder.Renew // Clients of the last start stay welcome.
	}
	if err := issue(addrs, nil, auth.DefaultValidity); err != nil {
		return "", err
	}
	return folder.Path(auth.AdminFile), o.UseCredentials(folder.Path(auth.NodeFile))
}

func (o *Options) hasOwnCredentials() bool {
	_, err := os.Stat(filepath.Join(o.Dir, credentialsName, auth.NodeFile))
	return err == nil
}

// ConnectionFile returns what clients need if the cluster has made its own credentials, or else "".
func (c *Cluster) ConnectionFile() string { return c.connectionFile }
