package auth

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/sys/durable"
)

// The files of a credentials folder.
const (
	NodeFile         = "node.json"   // for every node
	WorkerFile       = "worker.json" // a connection file with a read-write token
	AdminFile        = "admin.json"  // a connection file with an admin token
	AuthorityFile    = "ca.pem"      // public; for curl, browsers and Prometheus
	AuthorityKeyFile = "ca.key"      // needed only to renew
)

// Folder holds a cluster's credentials. Only its owner can read the files.
type Folder string

// Path returns where a file of the folder is.
func (f Folder) Path(name string) string { return filepath.Join(string(f), name) }

func (f Folder) write(name string, data []byte) error {
	if err := renameio.WriteFile(f.Path(name), data, 0o600); err != nil {
		return err
	}
	return durable.SyncDir(vfs.Default, string(f))
}

func (f Folder) writeNode(file nodeFile) error {
	data, _ := json.MarshalIndent(file, "", "  ") // strings always encode
	return f.write(NodeFile, append(data, '\n'))
}

// Create makes the credentials of a new cluster whose nodes are at addrs. It never
// replaces a file.
func (f Folder) Create(addrs, hosts []string, validity time.Duration) error {
	hosts, err := appendHosts(slices.Clone(hosts), addrs)
	if err != nil {
		return err
	}
	for _, name := range []string{NodeFile, WorkerFile, AdminFile, AuthorityFile, AuthorityKeyFile} {
		if _, err := os.Lstat(f.Path(name)); err == nil {
			return fmt.Errorf("%s exists already; use a new folder, or `shardline credentials renew` for a new certificate", f.Path(name))
		}
	}
	authority, err := newAuthority()
	if err != nil {
		return err
	}
	node, err := authority.issue(hosts, validity)
	if err != nil {
		return err
	}
	if err := durable.MakeDir(vfs.Default, string(f)); err != nil {
		return err
	}
	file := nodeFile{CA: string(authority.certificate), Certificate: string(node.certificate), Key: string(node.key)}
	return partlyWritten(
		f.addFirstToken(&file, Grant{Name: adminName, Role: Admin}, addrs, AdminFile),
		f.addFirstToken(&file, Grant{Name: workerName, Role: ReadWrite}, addrs, WorkerFile),
		f.write(AuthorityFile, authority.certificate),
		f.write(AuthorityKeyFile, authority.key),
		f.writeNode(file),
	)
}

// ErrPartlyWritten marks the error of a change that has written some of a folder's files.
var ErrPartlyWritten = errors.New("only some of the folder's files were written")

// partlyWritten joins the outcomes of a change's writes.
func partlyWritten(writes ...error) error {
	err := errors.Join(writes...)
	if err != nil && slices.Contains(writes, nil) {
		return fmt.Errorf("%w: %w", ErrPartlyWritten, err)
	}
	return err
}

func appendHosts(hosts, addrs []string) ([]string, error) {
	for _, addr := range addrs {
		host, _, err := net.SplitHostPort(addr)
		if err != nil || host == "" {
			return nil, fmt.Errorf("a node's address is host:port, not %q", addr)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

func (f Folder) addFirstToken(file *nodeFile, grant Grant, addrs []string, fileName string) error {
	token, record, err := NewToken(grant)
	if err != nil {
		return err
	}
	file.Tokens = append(file.Tokens, record)
	return f.write(fileName, (&connfile.File{Addrs: addrs, CA: file.CA, Token: token}).Encode())
}

// Renew gives the node file a new key and certificate, for the same hosts and any
// further ones. Connection files stay valid. With addrs, the nodes have moved there, and the
// folder's two connection files say so. They do even if the authority's key has been put away, since
// the libraries can reach a node at a host that its certificate does not name.
func (f Folder) Renew(addrs, moreHosts []string, validity time.Duration) error {
	moreHosts, err := appendHosts(slices.Clone(moreHosts), addrs)
	if err != nil {
		return err
	}
	file, err := readNodeFile(f.Path(NodeFile))
	if err != nil {
		return err
	}
	authorityKey, err := os.ReadFile(f.Path(AuthorityKeyFile))
	if err != nil && len(addrs) > 0 {
		return partlyWritten(f.setAddrs(WorkerFile, addrs), f.setAddrs(AdminFile, addrs), fmt.Errorf("the certificate was not renewed: %w", err))
	} else if err != nil {
		return err
	}
	hosts, err := keyPair{[]byte(file.Certificate), []byte(file.Key)}.hosts()
	if err != nil {
		return fmt.Errorf("%s: %w", f.Path(NodeFile), err)
	}
	node, err := keyPair{[]byte(file.CA), authorityKey}.issue(append(hosts, moreHosts...), validity)
	if err != nil {
		return fmt.Errorf("%s: %w", f.Path(AuthorityKeyFile), err)
	}
	file.Certificate, file.Key = string(node.certificate), string(node.key)
	if err := f.writeNode(file); err != nil || len(addrs) == 0 {
		return err
	}
	return partlyWritten(nil, f.setAddrs(WorkerFile, addrs), f.setAddrs(AdminFile, addrs))
}

// setAddrs passes over a connection file that has been taken out of the folder.
func (f Folder) setAddrs(name string, addrs []string) error {
	if _, err := os.Lstat(f.Path(name)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	file, err := connfile.Read(f.Path(name))
	if err != nil {
		return err
	}
	file.Addrs = addrs
	return f.write(name, file.Encode())
}

// Recover adds an admin token to the node file, for a cluster whose own are lost
// or revoked. It returns the path of the token's connection file.
func (f Folder) Recover(addrs []string) (string, error) {
	file, err := readNodeFile(f.Path(NodeFile))
	if err != nil {
		return "", err
	}
	name := "admin-" + strings.ToLower(rand.Text()[:6]) // a name that the catalog cannot have revoked
	if err := f.addFirstToken(&file, Grant{Name: name, Role: Admin}, addrs, name+".json"); err != nil {
		return "", err
	}
	return f.Path(name + ".json"), partlyWritten(nil, f.writeNode(file))
}
