package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"unidose/internal/access"
	"unidose/internal/pharmacy"
)

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "token",
		Short: "Issue, list and revoke client tokens",
		Long: `These commands change DIR/tokens.toml, which holds each token's digest and who
issued and revoked it. A running replica follows its copy of that file within a
second, so on separate machines copy it to each.`,
		Example: "  unidose token issue run ehr-h017 --hospital h017 --role ordering,reading",
	}
	command.AddCommand(newTokenIssueCommand(), newTokenListCommand(), newTokenRevokeCommand())
	return command
}

func newTokenIssueCommand() *cobra.Command {
	var hospitals, roleNames []string
	command := &cobra.Command{
		Use:   "issue DIR NAME --hospital ID... --role ROLE...",
		Short: "Make a token and print it, this once",
		Example: `  unidose token issue run ehr-h017 --hospital h017 --role ordering,reading
  unidose token issue run asha --hospital '*' --role pharmacist,reading`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			for _, hospital := range hospitals {
				if err := pharmacy.CheckName("--hospital", hospital); err != nil && hospital != access.AllHospitals {
					return err
				}
			}
			var roles []access.Role
			for _, name := range roleNames {
				roles = append(roles, access.Role(name))
			}
			token, err := access.Issue(args[0], args[1], hospitals, roles)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), token)
			time.Sleep(access.TakesEffect) // so that a script's next line can use it
			return err
		},
	}
	command.Flags().StringSliceVar(&hospitals, "hospital", nil, "the `ID`s of the hospitals that it is good for, or * for all")
	command.Flags().StringSliceVar(&roleNames, "role", nil, "its `ROLE`s: ordering, reading, pharmacist or admin; none implies another")
	cobra.CheckErr(command.MarkFlagRequired("hospital"))
	cobra.CheckErr(command.MarkFlagRequired("role"))
	return command
}

func newTokenListCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:     "list DIR",
		Short:   "List every token, with who issued and revoked it",
		Example: "  unidose token list run --json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			entries, err := access.List(args[0])
			if err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(entries)
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tHOSPITALS\tROLES\tISSUED\tREVOKED")
			for _, e := range entries {
				roles := strings.Trim(fmt.Sprint(e.Roles), "[]")
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", e.Name, strings.Join(e.Hospitals, " "), roles, describeAct(&e.Issued), describeAct(e.Revoked))
			}
			return table.Flush()
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func describeAct(act *access.Act) string {
	if act == nil {
		return "-"
	}
	return act.At.Format(time.RFC3339) + " by " + act.By
}

func newTokenRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "revoke DIR NAME",
		Short:   "End a token for good",
		Example: "  unidose token revoke run ehr-h017",
		Args:    cobra.ExactArgs(2),
		RunE:    func(_ *cobra.Command, args []string) error { return access.Revoke(args[0], args[1]) },
	}
}
