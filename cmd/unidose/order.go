package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/ops/cli"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

func newOrderCommand(p *cli.Program) *cobra.Command {
	var order client.Order
	cmd := &cobra.Command{
		Use:   "order DIR",
		Short: "Place one order and print its final record",
		Long: `Place one order and print its final record. The exit status is 0 if the order
was acknowledged, whether it was dispensed or rejected.`,
		Example: "  unidose order run --hospital h017 --patient p42 --cabinet c03 --drug d0013 --quantity 2",
		Args:    cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.StringVar(&order.Hospital, "hospital", "", "the hospital (required)")
	flags.StringVar(&order.Patient, "patient", "", "the patient (required)")
	flags.StringVar(&order.Cabinet, "cabinet", "c01", "the cabinet that releases the dose")
	flags.StringVar(&order.Drug, "drug", "", "the drug (required)")
	flags.IntVar(&order.Quantity, "quantity", 1, "units to release")
	flags.StringVar(&order.OrderID, "order-id", "", "the order's id (default: a random one)")
	flags.TimeVar(&order.OrderedAt, "ordered-at", time.Time{}, []string{time.RFC3339}, "when it was ordered, in RFC 3339 (default: now)")
	for _, name := range []string{"hospital", "patient", "drug"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	p.Operate(cmd, func(ctx context.Context, _ *config.Deployment, replicas *onceclient.Client) error {
		record, err := placeOrder(ctx, client.Wrap(replicas), order)
		if err != nil {
			return err
		}
		if err := cli.PrintIndented(cmd.OutOrStdout(), record); err != nil || record.State != client.Failed {
			return err
		}
		return fmt.Errorf("the order failed (%s), and no dose was released", record.Reason)
	})
	return cmd
}

func placeOrder(ctx context.Context, replicas *client.Client, order client.Order) (client.Record, error) {
	if order.OrderID == "" {
		order.OrderID = "o-" + rand.Text()
	}
	if order.OrderedAt.IsZero() {
		order.OrderedAt = time.Now().UTC().Truncate(time.Second)
	}
	record, err := replicas.Place(ctx, order)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("no final answer within --patience; see `unidose status` and `unidose doubts`: %w", err)
	}
	if _, refused := errors.AsType[*client.Problem](err); err != nil && !refused {
		err = fmt.Errorf("%w\nThe order may have been admitted. To find out safely, repeat it with --order-id %s --ordered-at %s",
			err, order.OrderID, order.OrderedAt.Format(time.RFC3339Nano))
	}
	return record, err
}
