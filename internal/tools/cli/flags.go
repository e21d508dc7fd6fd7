package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/protocol/admin"
)

// clientFlags are the flags of every command that talks to a cluster. Empty
// values leave the choice to the library, which reads the environment.
type clientFlags struct {
	addrs       []string
	space       string
	token       string
	credentials string
	timeout     time.Duration
	json        bool
}

// addClientFlags gives cmd and its subcommands the client flags.
func addClientFlags(cmd *cobra.Command) *clientFlags {
	f := &clientFlags{}
	set := cmd.PersistentFlags()
	set.StringSliceVar(&f.addrs, "addr", nil, "nodes, separated by commas (default $SHARDLINE_ADDR, or 127.0.0.1:7400)")
	set.StringVar(&f.space, "space", cmp.Or(os.Getenv("SHARDLINE_SPACE"), admin.DefaultSpace), "the tuple space to use; also $SHARDLINE_SPACE")
	set.StringVar(&f.token, "token", "", "access token (default $SHARDLINE_TOKEN)")
	set.StringVar(&f.credentials, "credentials", "", "connection file (default $SHARDLINE_CREDENTIALS)")
	set.DurationVar(&f.timeout, "timeout", 0, "give up after this long, such as 5s (default 30s; commands that wait have no limit)")
	set.BoolVar(&f.json, "json", false, "print JSON")
	cmd.PersistentPreRunE = func(*cobra.Command, []string) error {
		if f.timeout < 0 {
			return errors.New("--timeout cannot be negative")
		}
		return nil
	}
	return f
}

// defaultTimeout bounds requests that have nothing to wait for.
const defaultTimeout = 30 * time.Second

// bounded ends ctx after --timeout or defaultTimeout.
func (f *clientFlags) bounded(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, f.timeoutOr(defaultTimeout))
}

// waiting ends ctx after --timeout, if that was given.
func (f *clientFlags) waiting(ctx context.Context) (context.Context, context.CancelFunc) {
	if f.timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, f.timeout)
}

// printJSON prints value on one line.
func printJSON(cmd *cobra.Command, value any) error {
	encoder := json.NewEncoder(cmd.OutOrStdout())
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}
