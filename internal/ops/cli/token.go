package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/textfile"
)

// tokenPatience is short because a cell that is missed is told by the next command.
const tokenPatience = 5 * time.Second

func (p *Program) newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "token",
		Short: "Issue, list and revoke client tokens",
		Long: `Each cell keeps the tokens' digests in its log. These commands tell every cell, with
a token that has the role admin at every {tenant}, and keep a copy in DIR/tokens.toml.

A cell that is down is named, and the others are told all the same. It learns of a
revocation from them, and of any change from the next issue or sync, or from the
tokens.toml of any of its replicas.
That file is also the way back when no admin token is left.`,
		Example: "  {name} token issue run app-{tenant-id} --{tenant} {tenant-id} --role {submitter},reading",
	}
	command.AddCommand(p.newTokenIssueCommand(), p.newTokenListCommand(), p.newTokenRevokeCommand(), p.newTokenSyncCommand())
	return command
}

// operateOnTokens is operate for work that can be done in the file alone, with no token.
func (p *Program) operateOnTokens(cmd *cobra.Command, run func(context.Context, operator.TokenStores) error) {
	readToken := offerTokenFile(cmd)
	patience := cmd.Flags().Duration("patience", tokenPatience, "how long to wait for a cell")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		deployment, err := config.Load(p.App, args[0])
		if err != nil {
			return err
		}
		token, err := readToken(deployment)
		if err != nil && cmd.Flags().Changed("token-file") {
			return err
		}
		replicas, err := operator.Connect(deployment, token, 1)
		if err != nil {
			return err
		}
		defer replicas.Close()
		return run(cmd.Context(), operator.TokenStores{Deployment: deployment, Replicas: replicas, Patience: *patience})
	}
}

// errUntold marks a change that is in tokens.toml, and that some cell has yet to hear of.
var errUntold = errors.New("tokens.toml is up to date, but not every cell is")

// mergeTokens returns once the changes are in force, or with errUntold.
func (p *Program) mergeTokens(ctx context.Context, notes io.Writer, stores operator.TokenStores, changes ...*wire.Token) error {
	merged, err := stores.Merge(ctx, changes...)
	if merged.Disputed != nil {
		fmt.Fprintln(notes, merged.Disputed)
	}
	switch {
	case err != nil:
		return err
	case merged.Unfiled != nil && merged.Missed == nil && len(changes) > 0:
		fmt.Fprintln(notes, "Every cell has been told, but tokens.toml is as it was:", merged.Unfiled)
		return nil
	case merged.Unfiled != nil && (merged.Missed != nil || !errors.Is(merged.Unfiled, fs.ErrPermission)):
		return errors.Join(merged.Missed, merged.Unfiled)
	case merged.Missed == nil:
		return nil // An operator may be given a folder that is only to be read.
	case !onOneMachine(stores.Deployment):
		return fmt.Errorf(p.App.Say("%w. Run `{name} token sync` when these answer, or copy that file to one of their replicas:\n%w"), errUntold, merged.Missed)
	}
	fmt.Fprintf(notes, "These will go by tokens.toml, which their replicas share:\n%v\n", merged.Missed)
	time.Sleep(access.TakesEffect)
	return nil
}

func onOneMachine(deployment *config.Deployment) bool {
	for _, cell := range deployment.Cells {
		for _, replica := range cell.Machines() {
			if host, _, _ := net.SplitHostPort(replica.API); !config.IsLoopback(host) {
				return false
			}
		}
	}
	return true
}

func (p *Program) newTokenIssueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "issue DIR NAME --{tenant} ID... --role ROLE...",
		Short: "Make a token and print it, this once",
		Example: `  {name} token issue run app-{tenant-id} --{tenant} {tenant-id} --role {submitter},reading
  {name} token issue run asha --{tenant} '*' --role {resolver},reading --expires 720h
  {name} token issue run gateway-{tenant-id} --{tenant} {tenant-id} --role {submitter} --certificate > gateway.pem`,
		Args: cobra.ExactArgs(2),
	}
	flags := command.Flags()
	tenants := flags.StringSlice(p.App.Words.Tenant, nil, "the `ID`s of the {tenant}s that it is good for, or * for all")
	roleNames := flags.StringSlice("role", nil, "its `ROLE`s: {submitter}, reading, {resolver} or admin; none implies another")
	// --expires limits how long a lost token is of use. That gain was not measured. Give it for a
	// holder who needs access only for a while.
	// journal/tokens.md says by which clock a token expires, but not why the default is never.
	lifetime := flags.Duration("expires", 0, "how long until it expires (default: never)")
	// --certificate and --certificate-file keep the secret out of messages, which a sender may
	// archive. That gain was not measured. They are off because only a door that takes certificates
	// accepts one. Turn one on for a sender at such a door. See "Client certificates" in
	// journal/tokens.md.
	newCertificate := flags.Bool("certificate", false, "for a door that takes certificates: print a client certificate and its key in place of a token")
	certificateFile := flags.String("certificate-file", "", "for a door that takes certificates: accept its own client certificate, from this PEM `FILE`")
	cobra.CheckErr(command.MarkFlagRequired(p.App.Words.Tenant))
	cobra.CheckErr(command.MarkFlagRequired("role"))
	command.MarkFlagsMutuallyExclusive("certificate", "certificate-file")
	p.operateOnTokens(command, func(ctx context.Context, stores operator.TokenStores) error {
		token, secret, err := p.makeToken(flags.Arg(1), *tenants, *roleNames, *lifetime)
		if err == nil && (*newCertificate || *certificateFile != "") {
			secret, err = useCertificate(token, *certificateFile)
		}
		if err != nil {
			return err
		}
		// The secret is shown only once, so a cell that was missed must not cost it.
		if err := p.mergeTokens(ctx, command.ErrOrStderr(), stores, token); errors.Is(err, errUntold) {
			fmt.Fprintln(command.ErrOrStderr(), err)
		} else if err != nil {
			return err
		}
		_, err = fmt.Fprint(command.OutOrStdout(), secret)
		return err
	})
	return command
}

func (p *Program) makeToken(name string, tenants, roleNames []string, lifetime time.Duration) (token *wire.Token, secret string, err error) {
	for _, tenant := range tenants {
		if err := app.CheckName("--"+p.App.Words.Tenant, tenant); err != nil && tenant != access.AllTenants {
			return nil, "", err
		}
	}
	if lifetime < 0 {
		return nil, "", errors.New("--expires must not be negative")
	}
	roles, err := access.ParseRoles(p.App, roleNames)
	if err != nil {
		return nil, "", err
	}
	token, secret = access.NewToken(p.App, name, tenants, roles)
	if lifetime > 0 {
		token.ExpiresMs = time.Now().Add(lifetime).UnixMilli()
	}
	return token, secret + "\n", nil
}

// useCertificate binds the token to the certificate in the file. With no file it makes
// one, and returns it with its key.
func useCertificate(token *wire.Token, file string) (secret string, err error) {
	if file == "" {
		text, err := access.NewCertificate(token.Name)
		if err != nil {
			return "", err
		}
		return string(text), access.BindCertificate(token, text)
	}
	text, err := textfile.Read(file)
	if err != nil {
		return "", err
	}
	if err := access.BindCertificate(token, text); err != nil {
		return "", fmt.Errorf("%s: %w", file, err)
	}
	return "", nil
}

func (p *Program) newTokenListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list DIR",
		Short:   "List every token, with who issued and revoked it",
		Example: "  {name} token list run --json",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	p.operateOnTokens(command, func(ctx context.Context, stores operator.TokenStores) error {
		merged, err := stores.List(ctx)
		if err != nil {
			return err
		}
		if merged.Missed != nil {
			fmt.Fprintf(command.ErrOrStderr(), "These were not asked, and may know more:\n%v\n", merged.Missed)
		}
		entries := merged.Entries
		if *asJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(access.Worded(p.App, entries))
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, p.App.Say("NAME\t{TENANT}S\tROLES\tISSUED\tREVOKED\tEXPIRES\tONLY IN"))
		for _, e := range entries {
			roles, expires := strings.Join(e.Roles, " "), "-"
			if !e.Expires.IsZero() {
				expires = e.Expires.Format(time.RFC3339)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", e.Name, strings.Join(e.Tenants, " "), roles, describeAct(&e.Issued), describeAct(e.Revoked),
				expires, cmp.Or(strings.Join(e.OnlyIn, " "), "-"))
		}
		return table.Flush()
	})
	return command
}

func describeAct(act *access.Act) string {
	if act == nil {
		return "-"
	}
	return act.At.Format(time.RFC3339) + " by " + act.By
}

func (p *Program) newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "revoke DIR NAME",
		Short:   "End a token or a client certificate for good",
		Long:    "Revoke exits with 1 if some cell may still accept the token, or if a restore could bring it back. It is safe to repeat.",
		Example: "  {name} token revoke run app-{tenant-id}",
		Args:    cobra.ExactArgs(2),
	}
	p.operateOnTokens(command, func(ctx context.Context, stores operator.TokenStores) error {
		name := command.Flags().Arg(1)
		err := p.mergeTokens(ctx, command.ErrOrStderr(), stores, access.Revocation(name))
		if untold := tellBackups(ctx, stores.Deployment, name, err == nil); untold != nil {
			err = errors.Join(err, fmt.Errorf("the backups' place could not be told, so a restore could bring the token back. Mend that, and run this again: %w", untold))
		}
		return err
	})
	return command
}

func (p *Program) newTokenSyncCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "sync DIR",
		Short:   "Give every cell, and tokens.toml, the tokens and revocations that it has missed",
		Example: "  {name} token sync run",
		Args:    cobra.ExactArgs(1),
	}
	p.operateOnTokens(command, func(ctx context.Context, stores operator.TokenStores) error {
		return p.mergeTokens(ctx, command.ErrOrStderr(), stores)
	})
	return command
}
