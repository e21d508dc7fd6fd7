package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/server/auth"
)

func newCredentialsCommand() *cobra.Command {
	return commandFamily("credentials", "Make and renew a cluster's certificates and first tokens",
		newCredentialsCreateCommand(), newCredentialsRenewCommand(), newCredentialsRecoverCommand())
}

// certificateFlags describe a node certificate.
type certificateFlags struct {
	hosts    []string
	validity time.Duration
}

func addCertificateFlags(cmd *cobra.Command) *certificateFlags {
	f := &certificateFlags{}
	cmd.Flags().StringSliceVar(&f.hosts, "host", nil, "further names or IP addresses that browsers and curl reach the nodes by")
	cmd.Flags().DurationVar(&f.validity, "valid-for", auth.DefaultValidity, "how long the nodes' certificate lasts")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if f.validity <= 0 {
			return fmt.Errorf("--valid-for must be positive, not %s", f.validity)
		}
		return nil
	}
	return f
}

func addNodeAddrsFlag(cmd *cobra.Command) *[]string {
	return cmd.Flags().StringSlice("addr", []string{session.DefaultAddr}, "the nodes' addresses, for the connection files")
}

func newCredentialsCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "create DIR",
		Short:   "Make all that a new cluster needs for TLS and tokens",
		Example: "  shardline credentials create creds --addr a:7400,b:7400,c:7400",
		Args:    exactArgs(1),
	}
	addrs, certificate := addNodeAddrsFlag(cmd), addCertificateFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		folder := auth.Folder(args[0])
		if err := folder.Create(*addrs, certificate.hosts, certificate.validity); err != nil {
			return ofFolder(err)
		}
		_, err := fmt.Fprintf(cmd.OutOrStdout(), `%s	for every node: shardline serve --credentials FILE
%s	for workers: export SHARDLINE_CREDENTIALS=FILE
%s	the same, for managing spaces, nodes and tokens
%s	public: for curl, browsers and Prometheus
%s	needed only to renew; keep it away from nodes and workers
`, folder.Path(auth.NodeFile), folder.Path(auth.WorkerFile), folder.Path(auth.AdminFile), folder.Path(auth.AuthorityFile), folder.Path(auth.AuthorityKeyFile))
		return unprinted(err)
	}
	return cmd
}

func ofFolder(err error) error {
	if errors.Is(err, auth.ErrPartlyWritten) {
		return afterChange(err)
	}
	return err
}

func printCopyToNodes(cmd *cobra.Command, folder auth.Folder) {
	cmd.PrintErrf("Copy %s over each node's own. Running nodes load it within a second.\n", folder.Path(auth.NodeFile))
}

func newCredentialsRenewCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "renew DIR", Short: "Make a new certificate for the nodes; connection files stay valid", Args: exactArgs(1)}
	addrs := cmd.Flags().StringSlice("addr", nil, "the nodes' new addresses, for the certificate and the folder's connection files")
	certificate := addCertificateFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		folder := auth.Folder(args[0])
		if err := folder.Renew(*addrs, certificate.hosts, certificate.validity); err != nil {
			return ofFolder(err)
		}
		printCopyToNodes(cmd, folder)
		return nil
	}
	return cmd
}

func newCredentialsRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "recover DIR", Short: "Make an admin token when all others are lost or revoked, and print its file's path", Args: exactArgs(1)}
	addrs := addNodeAddrsFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		folder := auth.Folder(args[0])
		path, err := folder.Recover(*addrs)
		if err != nil {
			return ofFolder(err)
		}
		printCopyToNodes(cmd, folder)
		_, err = fmt.Fprintln(cmd.OutOrStdout(), path)
		return unprinted(err)
	}
	return cmd
}
