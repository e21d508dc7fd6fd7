package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/server/auth"
	"github.com/shardline/shardline/internal/sys/durable"
	"github.com/shardline/shardline/internal/tools/bulk"
)

func newTokenCommand() *cobra.Command {
	return commandFamily("token", "Create, list and revoke access tokens", newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand())
}

// tokenManager is an operator's connection, and the tokens that are valid now.
type tokenManager struct {
	*session.Session
	file   *connfile.File
	grants []auth.Grant
	// records include those of revoked tokens.
	records []auth.Record
	// settings are what the records came from, and own is the name of the operator's token.
	settings []admin.Setting
	own      string
}

func (f *clientFlags) withTokens(cmd *cobra.Command, do func(context.Context, *tokenManager) error) error {
	path := cmp.Or(f.credentials, os.Getenv("SHARDLINE_CREDENTIALS"))
	if path == "" {
		return errors.New("managing tokens needs --credentials with an admin's connection file; see 'shardline credentials create --help'")
	}
	file, err := connfile.Read(path)
	if err != nil {
		return err
	}
	if file.CA == "" {
		return fmt.Errorf("%s is for a cluster without credentials, which checks no tokens", path)
	}
	own, _, _ := strings.Cut(cmp.Or(f.token, os.Getenv("SHARDLINE_TOKEN"), file.Token), ".")
	return f.withSession(cmd, func(ctx context.Context, space bulk.Space) error {
		ctx, cancel := f.bounded(ctx)
		defer cancel()
		for {
			m := &tokenManager{Session: space.Session, file: file, grants: []auth.Grant{}, own: own}
			if err := m.list(ctx); err != nil {
				return err
			}
			if err := do(ctx, m); !errors.Is(err, errTokensChanged) {
				return err
			}
		}
	})
}

var errTokensChanged = errors.New("another command changed the tokens first")

// adminSession is the part of a session that listSettings uses.
type adminSession interface {
	Admin(ctx context.Context, command string, request, reply any) error
	Leave()
}

// listSettings turns to other nodes while the catalog is silent, since it may be only this node that is cut off.
// The tries share the 5 s after which a command says so, and the last is the longest, for a catalog that is only slow.
func listSettings(ctx context.Context, nodes adminSession) (settings []admin.Setting, err error) {
	var failure error
	for i, wait := range []time.Duration{time.Second, time.Second, time.Second, 2 * time.Second} {
		if i > 0 {
			nodes.Leave()
		}
		try, cancel := context.WithTimeout(ctx, wait)
		err = nodes.Admin(try, admin.ListSettings, nil, &settings)
		inTime := try.Err() == nil
		cancel()
		switch {
		case err == nil || inTime || ctx.Err() != nil:
			return settings, err
		case errors.Is(err, &errcode.Error{Code: errcode.OutcomeUnknown}): // a node has had the request
			failure = errcode.New(errcode.Timeout, errcode.CatalogSilent)
		}
	}
	return nil, cmp.Or(failure, err)
}

func (m *tokenManager) list(ctx context.Context) (err error) {
	m.settings, err = listSettings(ctx, m.Session)
	m.records = auth.Records(m.settings)
	for _, record := range m.records {
		if !record.Revoked() {
			m.grants = append(m.grants, record.Grant)
		}
	}
	slices.SortFunc(m.grants, func(a, b auth.Grant) int { return cmp.Compare(a.Name, b.Name) })
	return err
}

// put stores record, unless that token or the operator's own has changed since they were listed.
func (m *tokenManager) put(ctx context.Context, record auth.Record) error {
	change := admin.SettingChange{Setting: record.Replacing(m.records).Setting()}
	for _, name := range []string{record.Name, m.own} {
		given := admin.Setting{Key: admin.TokenPrefix + name}
		for _, listed := range m.settings {
			if listed.Key == given.Key && !auth.Records([]admin.Setting{listed})[0].First {
				given = listed
			}
		}
		change.Given = append(change.Given, given)
	}
	err := m.Admin(ctx, admin.PutSetting, change, nil)
	if errors.Is(err, &errcode.Error{Code: errcode.Exists}) {
		return errors.Join(err, errTokensChanged)
	}
	return err
}

func (m *tokenManager) has(name string) bool {
	return slices.ContainsFunc(m.grants, func(g auth.Grant) bool { return g.Name == name })
}

// currentAddrs brings the addresses of the operator's connection file up to date. One that was
// never a member's is a balancer's or a tunnel's, so a file that has one is left as it is.
func (m *tokenManager) currentAddrs(ctx context.Context) []string {
	const most = 32
	var members []admin.Member
	_ = m.Admin(ctx, admin.ListMembers, nil, &members) // without the list, the file's addresses stay
	for _, addr := range m.file.Addrs {
		if !slices.ContainsFunc(members, func(member admin.Member) bool { return member.Addr == addr }) {
			return m.file.Addrs
		}
	}
	var active []string
	for _, member := range members {
		if member.State == admin.Active && len(active) < most {
			active = append(active, member.Addr)
		}
	}
	return active
}

func newTokenCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "create NAME",
		Short:   "Make a token, and write it to a new connection file",
		Example: "  shardline token create ada --role read-write --space screen --credentials creds/admin.json",
		Args:    exactArgs(1),
	}
	spaces := cmd.Flags().StringSlice("space", nil, "limit the token to these spaces (default all)") // hides the client flag
	role := cmd.Flags().String("role", string(auth.ReadWrite), "read-only, read-write or admin")
	out := cmd.Flags().String("out", "", "the connection file to make (default NAME.json)")
	flags := addClientFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if cmd.Flags().Changed("space") && len(*spaces) == 0 {
			return errors.New("--space is empty; leave it out for a token that may use every space")
		}
		token, record, err := auth.NewToken(auth.Grant{Name: args[0], Role: auth.Role(*role), Spaces: *spaces})
		if err != nil {
			return err
		}
		path := cmp.Or(*out, record.Name+".json")
		return flags.withTokens(cmd, func(ctx context.Context, m *tokenManager) error {
			if m.has(record.Name) {
				return errcode.New(errcode.Exists, "a token named %q exists; revoke it, or choose another name", record.Name)
			}
			// The file comes first, so that there is never a token that nobody holds.
			file := *m.file
			file.Token, file.Addrs = token, m.currentAddrs(ctx)
			if err := writeNewFile(path, file.Encode()); err != nil {
				return err
			}
			if err := m.put(ctx, record); err != nil {
				if errcode.From(err).Code.Refusal() {
					err = errors.Join(err, os.Remove(path))
				}
				return err
			}
			return flags.reportChange(cmd, map[string]string{"name": record.Name, "file": path}, "%s", path)
		})
	}
	return cmd
}

// writeNewFile makes a file that only its owner can read, and replaces none. It outlives a power cut.
func writeNewFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close(), durable.SyncDir(vfs.Default, filepath.Dir(path))); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func newTokenListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Print each valid token's name, role and spaces", Args: exactArgs(0)}
	flags := addClientFlags(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		return flags.withTokens(cmd, func(_ context.Context, m *tokenManager) error {
			var lines []string
			for _, g := range m.grants {
				lines = append(lines, fmt.Sprintf("%s\t%s\t%s", g.Name, g.Role, cmp.Or(strings.Join(g.Spaces, ","), "all spaces")))
			}
			return flags.report(cmd, m.grants, "%s", strings.Join(lines, "\n"))
		})
	}
	return cmd
}

func newTokenRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NAME", Short: "End a token, and close the connections that use it", Args: exactArgs(1)}
	flags := addClientFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		name := args[0]
		return flags.withTokens(cmd, func(ctx context.Context, m *tokenManager) error {
			switch {
			case !m.has(name):
				return errcode.New(errcode.Invalid, "no valid token is named %q", name)
			case name == m.own:
				return errcode.New(errcode.Invalid, "a token cannot revoke itself, so that one admin always remains; use another admin token")
			}
			if err := m.put(ctx, auth.Record{Grant: auth.Grant{Name: name}}); err != nil {
				return err
			}
			return flags.reportChange(cmd, struct{}{}, "")
		})
	}
	return cmd
}
