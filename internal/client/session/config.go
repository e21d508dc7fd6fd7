package session

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/shardline/shardline/internal/client/gate"
	"github.com/shardline/shardline/internal/protocol/connfile"
)

// DefaultAddr is where a development cluster's first node listens.
const DefaultAddr = "127.0.0.1:7400"

// trustVariable, set to 1, lets a client without TLS use the nodes of this machine's other users.
// That spares a shared cluster its credentials, a gain that was not measured. It is off because another user
// could pose as the cluster. Set it where you trust every account. See journal/bugs/59-another-users-node.md.
const trustVariable = "SHARDLINE_TRUST_LOCAL_USERS"

// addrsFileVariable has the connection file in which that client looks for new addresses.
const addrsFileVariable = "SHARDLINE_ADDR_FILE"

// spareAddrsVariable has the addresses that that client has learned. A firewall may hide them.
const spareAddrsVariable = "SHARDLINE_SPARE_ADDR"

// Config says how to reach a cluster.
type Config struct {
	Addrs []string
	// Token is sent only over TLS or InProcess. No node takes it in any other way.
	Token string
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// Dial replaces the TCP dialer. TLS, if set, runs over its connection.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// InProcess says that Dial's connections never leave this process.
	InProcess bool
	// FixedAddrs ignores the addresses that nodes suggest.
	FixedAddrs bool
	// Operator is wire.Hello's.
	Operator bool
	// Log, if set, hears of outages that last. It may be called from any goroutine.
	Log func(message string)
	// NoEnvironment makes Resolve ignore the environment.
	NoEnvironment bool
	// addrsFile is the connection file that Addrs came from, if they did.
	addrsFile string
	// tokenFile is the connection file that Token came from, if it did, and authority is that file's CA.
	tokenFile, authority string
	// spareAddrs are tried after Addrs.
	spareAddrs []string
	// trustsLocalUsers is from trustVariable.
	trustsLocalUsers bool
	// cluster is from clusterVariable. Unless it is 0, no other cluster may serve.
	cluster uint64
	// gate is from gate.Variable, if this process is a worker's program.
	gate *gate.Client
	// isElsewhere says that Addrs has none of that worker's addresses.
	isElsewhere bool
}

// Resolve fills in what c leaves open: first from SHARDLINE_ADDR and
// SHARDLINE_TOKEN, then from the connection file at the path credentials (or
// SHARDLINE_CREDENTIALS), then with DefaultAddr.
func (c Config) Resolve(credentials string) (Config, error) {
	file := &connfile.File{}
	var err error
	if path := cmp.Or(credentials, c.getenv("SHARDLINE_CREDENTIALS")); path != "" {
		if len(c.Addrs) == 0 && len(SplitAddrs(c.getenv("SHARDLINE_ADDR"))) == 0 {
			c.addrsFile = path
		}
		if file, err = connfile.Read(path); err != nil {
			return c, err
		}
		if c.Token == "" && c.getenv("SHARDLINE_TOKEN") == "" {
			c.tokenFile, c.authority = path, file.CA
			if folder, err := os.Getwd(); err == nil && !filepath.IsAbs(path) { // The program may change its folder.
				c.tokenFile = folder + "/" + path
			}
		}
	}
	for _, addrs := range [][]string{SplitAddrs(c.getenv("SHARDLINE_ADDR")), file.Addrs, {DefaultAddr}} {
		if len(c.Addrs) == 0 {
			c.Addrs = addrs
		}
	}
	c.Token = cmp.Or(c.Token, c.getenv("SHARDLINE_TOKEN"), file.Token)
	c.addrsFile = cmp.Or(c.addrsFile, c.getenv(addrsFileVariable))
	c.spareAddrs = SplitAddrs(c.getenv(spareAddrsVariable))
	c.gate = gate.NewClient(c.getenv(gate.Variable))
	c.isElsewhere = isElsewhere(c.getenv(clusterVariable), c.Addrs)
	c.trustsLocalUsers = c.getenv(trustVariable) == "1"
	if c.cluster, err = inheritedCluster(c.getenv(clusterVariable), c.Addrs); err != nil {
		return c, err
	}
	if c.TLS == nil {
		c.TLS, err = file.TLS()
	}
	return c, err
}

func (c Config) getenv(name string) string {
	if c.NoEnvironment {
		return ""
	}
	return os.Getenv(name)
}

// SplitAddrs splits a comma-separated list of addresses.
func SplitAddrs(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' || r == ' ' })
}

// Only returns a resolved config that reaches the node at addr, or none.
func (c Config) Only(addr string) Config {
	c.Addrs, c.FixedAddrs, c.addrsFile, c.spareAddrs = []string{addr}, true, "", nil
	return c
}
