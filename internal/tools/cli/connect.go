package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/gate"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/bulk"
)

func logToStderr(message string) { fmt.Fprintln(os.Stderr, "shardline:", message) }

const century = 100 * 365 * 24 * time.Hour

// timeoutOr returns --timeout, or a command's default. A job's program has none, since an outage must not cost its job a try.
func (f *clientFlags) timeoutOr(usual time.Duration) time.Duration {
	if os.Getenv(gate.Variable) != "" {
		usual = century
	}
	return cmp.Or(f.timeout, usual)
}

// connecting is waiting, but always sets a deadline. Without one, the library would give up after a few seconds.
func (f *clientFlags) connecting(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, cmp.Or(f.timeout, century))
}

// connect uses the client flags. The caller closes the client.
func (f *clientFlags) connect(ctx context.Context) (*shardline.Client, error) {
	ctx, cancel := f.connecting(ctx)
	defer cancel()
	return shardline.Connect(ctx, f.addrs, shardline.WithLog(logToStderr),
		shardline.WithSpace(cmp.Or(f.space, admin.DefaultSpace)), shardline.WithToken(f.token), shardline.WithCredentials(f.credentials))
}

// deadline is clientFlags.bounded or clientFlags.waiting.
type deadline func(context.Context) (context.Context, context.CancelFunc)

// withClient connects and runs do, both within one deadline.
func (f *clientFlags) withClient(cmd *cobra.Command, limit deadline, do func(context.Context, *shardline.Client) error) error {
	ctx, cancel := limit(cmd.Context())
	defer cancel()
	client, err := f.connect(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }() // each call has reported its own outcome
	return do(ctx, client)
}

// caller runs a request on the command's space.
type caller func(context.Context, wire.Request) (wire.Reply, error)

// withCaller is withClient for a command whose tuples stay encoded, which halves the time of a large batch.
func (f *clientFlags) withCaller(cmd *cobra.Command, limit deadline, do func(context.Context, caller) error) error {
	ctx, cancel := limit(cmd.Context())
	defer cancel()
	return f.withSessionBy(ctx, cmd, func(_ context.Context, space bulk.Space) error {
		id, err := space.Session.SpaceID(ctx, cmp.Or(f.space, admin.DefaultSpace))
		if err != nil {
			return err
		}
		return do(ctx, func(ctx context.Context, request wire.Request) (wire.Reply, error) {
			request.Space = id
			return space.Session.Call(ctx, &request)
		})
	})
}

// defaultMaxWait bounds each request of a command that makes many.
const defaultMaxWait = 2 * time.Minute

// withSpace connects for a command that moves batches. There, --timeout bounds each request.
func (f *clientFlags) withSpace(cmd *cobra.Command, do func(context.Context, bulk.Space) error) error {
	connectBy, cancel := context.WithTimeout(cmd.Context(), f.timeoutOr(defaultMaxWait))
	defer cancel()
	return f.withSpaceBy(connectBy, cmd, do)
}

func (f *clientFlags) withSpaceBy(connectBy context.Context, cmd *cobra.Command, do func(context.Context, bulk.Space) error) error {
	return f.withSessionBy(connectBy, cmd, func(ctx context.Context, space bulk.Space) (err error) {
		if space.ID, err = space.Session.SpaceID(connectBy, cmp.Or(f.space, admin.DefaultSpace)); err != nil {
			return err
		}
		return do(ctx, space)
	})
}

// withSession connects within the usual limit, and looks up no space.
func (f *clientFlags) withSession(cmd *cobra.Command, do func(context.Context, bulk.Space) error) error {
	return f.withConfig(cmd, session.Config{Addrs: f.addrs}, do)
}

// withSessionBy is withSession for a command whose limit is the end of ctx.
func (f *clientFlags) withSessionBy(ctx context.Context, cmd *cobra.Command, do func(context.Context, bulk.Space) error) error {
	return f.dial(ctx, cmd, session.Config{Addrs: f.addrs}, do)
}

// withOperator is withSession for the commands that also work while the cluster is being restored.
func (f *clientFlags) withOperator(cmd *cobra.Command, do func(context.Context, bulk.Space) error) error {
	return f.withConfig(cmd, session.Config{Addrs: f.addrs, Operator: true}, do)
}

func (f *clientFlags) withConfig(cmd *cobra.Command, config session.Config, do func(context.Context, bulk.Space) error) error {
	ctx, cancel := f.bounded(cmd.Context())
	defer cancel()
	return f.dial(ctx, cmd, config, do)
}

// dial connects before ctx ends, and runs do for as long as that takes.
func (f *clientFlags) dial(ctx context.Context, cmd *cobra.Command, config session.Config, do func(context.Context, bulk.Space) error) error {
	config.Token, config.Log = f.token, logToStderr
	config, err := config.Resolve(f.credentials)
	if err != nil {
		return err
	}
	dialing, cancel := f.connecting(ctx)
	defer cancel()
	space := bulk.Space{MaxWait: f.timeoutOr(defaultMaxWait)}
	if space.Session, err = session.Dial(dialing, config); err != nil {
		return err
	}
	defer func() { _ = space.Session.Close() }() // each call has reported its own outcome
	return do(cmd.Context(), space)
}
