package commands

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/once/oncecli"
	"larchfield.example/unidose/once/onceclient"
)

// placed is the body of an order.
type placed struct {
	Patient   string    `json:"patient"`
	Cabinet   string    `json:"cabinet"`
	Drug      string    `json:"drug"`
	Quantity  int       `json:"quantity"`
	OrderedAt time.Time `json:"ordered_at"`

	Prescription string `json:"prescription,omitempty"`
	By           string `json:"by,omitempty"`
}

func newOrderCommand(p *oncecli.Program) *cobra.Command {
	var hospital, id string
	var order placed
	cmd := &cobra.Command{
		GroupID: oncecli.GroupUse,
		Use:     "order DIR",
		Short:   "Place one order and print its final record",
		Long: `Place one order and print its final record. The exit status is 0 if the order
was acknowledged, whether it was dispensed or rejected.

If the cabinet is a real one, --cabinet and --order-id are required. Otherwise a
drawer that nobody named could open, and a repeat would be a second dose.`,
		Example: "  unidose order run --hospital h017 --order-id o-1 --patient p42 --cabinet c03 --drug d0013 --quantity 2",
		Args:    cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.StringVar(&hospital, "hospital", "", "the hospital (required)")
	flags.StringVar(&order.Patient, "patient", "", "the patient (required)")
	flags.StringVar(&order.Cabinet, "cabinet", "c01", "the cabinet that releases the dose")
	flags.StringVar(&order.Drug, "drug", "", "the drug (required)")
	flags.IntVar(&order.Quantity, "quantity", 1, "units to release")
	flags.StringVar(&order.Prescription, "prescription", "", "the prescription that it is taken against")
	flags.StringVar(&order.By, "by", "", "who takes it")
	flags.StringVar(&id, "order-id", "", "the order's id (default: a random one)")
	flags.TimeVar(&order.OrderedAt, "ordered-at", time.Time{}, []string{time.RFC3339}, "when it was ordered, in RFC 3339 (default: now)")
	for _, name := range []string{"hospital", "patient", "drug"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	p.Connect(cmd, func(ctx context.Context, replicas *onceclient.Client) error {
		if err := p.RequireIfReal(cmd, []string{"cabinet"}, "cabinet", "order-id"); err != nil {
			return err
		}
		id = cmp.Or(id, "o-"+rand.Text())
		if order.OrderedAt.IsZero() {
			order.OrderedAt = time.Now().UTC().Truncate(time.Second)
		}
		repeat := fmt.Sprintf("--order-id %s --ordered-at %s", id, order.OrderedAt.Format(time.RFC3339Nano))
		record, err := p.Submit(ctx, cmd.OutOrStdout(), replicas, oncecli.Submission{Tenant: hospital, ID: id, Request: order, Repeat: repeat})
		if err == nil && record.State == onceclient.Failed {
			return fmt.Errorf("the order failed (%s), and no dose was released", record.Reason)
		}
		return err
	})
	return cmd
}
