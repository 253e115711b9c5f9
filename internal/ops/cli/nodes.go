package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

func (p *Program) newNodesCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "nodes DIR",
		Short: "List a deployment's nodes and the command that runs each",
		Example: `  {name} nodes run
  {name} nodes run --json | jq -r .token`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			d, err := config.Load(p.App, args[0])
			if err != nil {
				return err
			}
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			if asJSON {
				return printNodesJSON(cmd.OutOrStdout(), d.Dir, d.Nodes(binary))
			}
			return printNodesTable(cmd.OutOrStdout(), d.Nodes(binary))
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON, with the CA file and the client token")
	return cmd
}

func printNodesJSON(w io.Writer, dir string, nodes []config.Node) error {
	token, err := access.Token(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // A host's bundle has none.
		return err
	}
	return printIndented(w, struct {
		CA    string        `json:"ca"`
		Token string        `json:"token,omitempty"`
		Nodes []config.Node `json:"nodes"`
	}{keys.CAFile(dir), token, nodes})
}

func printNodesTable(w io.Writer, nodes []config.Node) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tROLE\tOF\tHOST\tZONE\tURL\tCOMMAND")
	for _, n := range nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", n.Name, n.Role, cmp.Or(n.Cell, n.System),
			cmp.Or(n.Host, "-"), cmp.Or(n.Zone, "-"), cmp.Or(n.URL, "-"), strings.Join(n.Command, " "))
	}
	return table.Flush()
}
