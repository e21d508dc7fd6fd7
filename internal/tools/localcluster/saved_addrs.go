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
	var last, next struct{ Listen, Advertise string }
	text, err := os.ReadFile(filepath.Join(o.DataDir(i), FlagsName))
	if err != nil || json.Unmarshal(text, &last) != nil {
		return false
	}
	set := pflag.NewFlagSet("serve", pflag.ContinueOnError)
	set.ParseErrorsAllowlist.UnknownFlags = true
	set.StringVar(&next.Listen, "listen", addr, "")
	set.StringVar(&next.Advertise, "advertise", last.Advertise, "")
	return set.Parse(o.Args) == nil && next == last
}
