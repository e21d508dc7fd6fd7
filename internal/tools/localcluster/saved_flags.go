package localcluster

import (
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/spf13/pflag"
)

// FlagsName is the file in a node's folder that keeps the flags which the node was given.
const FlagsName = "flags.json"

// changedAddrs returns addrs by folder, except those of the nodes that are known to stay where they were.
func (o *Options) changedAddrs(addrs []string) map[string]string {
	changed := map[string]string{}
	for i, addr := range addrs {
		if !o.keepsAddrs(i, addr) {
			changed[o.DataDir(i)] = addr
		}
	}
	return changed
}

// keepsAddrs reports whether node i, started at addr, listens and advertises as it last did.
// It is false if the saved flags cannot be read.
func (o *Options) keepsAddrs(i int, addr string) bool {
	last, ok := o.savedFlags(i)
	next := last
	next.Listen = addr
	return ok && next.parse(o.Args) == nil && next.Listen == last.Listen && next.Advertise == last.Advertise
}

// Credentials returns the path that Args gives as --credentials, or else the one that a node's folder has saved.
// It is empty if the nodes will run without, or with those that the cluster has made for itself.
func (o *Options) Credentials() string {
	if path := o.nodeFlags().Credentials; filepath.Base(filepath.Dir(path)) != credentialsName || !o.hasOwnCredentials() {
		return path
	}
	return ""
}

// nodeFlags returns the flags that the nodes will run with.
func (o *Options) nodeFlags() (flags nodeFlags) {
	for i := 0; i < o.Nodes && flags.Credentials == ""; i++ {
		if saved, ok := o.savedFlags(i); ok {
			flags = saved
		}
	}
	_ = flags.parse(o.Args) // the nodes refuse bad flags themselves
	return flags
}

// nodeFlags are the flags of serve that a local cluster must know of.
type nodeFlags struct {
	Listen, Advertise, Credentials string
	TrustLocalUsers                bool `json:"trust-local-users,string"`
}

func (o *Options) savedFlags(i int) (flags nodeFlags, ok bool) {
	text, err := os.ReadFile(filepath.Join(o.DataDir(i), FlagsName))
	ok = err == nil && json.Unmarshal(text, &flags) == nil
	return flags, ok
}

// parse replaces the flags that args gives anew.
func (f *nodeFlags) parse(args []string) error {
	set := pflag.NewFlagSet("serve", pflag.ContinueOnError)
	set.ParseErrorsAllowlist.UnknownFlags = true
	set.StringVar(&f.Listen, "listen", f.Listen, "")
	set.StringVar(&f.Advertise, "advertise", f.Advertise, "")
	set.StringVar(&f.Credentials, "credentials", f.Credentials, "")
	set.BoolVar(&f.TrustLocalUsers, "trust-local-users", f.TrustLocalUsers, "")
	return set.Parse(args)
}
