package oncecli_test

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/once/oncecli"
	"larchfield.example/unidose/once/onceclient"
)

// An application adds a command of its own, which talks to a running deployment.
func ExampleOption() {
	addWhere := func(p *oncecli.Program) {
		where := &cobra.Command{Use: "where DIR ID", Short: "Show a shipment's state", GroupID: oncecli.GroupUse, Args: cobra.ExactArgs(2)}
		p.Connect(where, func(ctx context.Context, replicas *onceclient.Client) error {
			record, err := replicas.Record(ctx, "north", where.Flags().Arg(1))
			if err == nil {
				fmt.Println(record.State)
			}
			return err
		})
		p.Own = append(p.Own, where)
	}

	// A main function would call oncecli.Main(app, addWhere) instead.
	where, _, _ := oncecli.Root(parcels(1), addWhere).Find([]string{"where"})
	fmt.Println(where.UseLine())
	// Output: parcels where DIR ID [flags]
}
