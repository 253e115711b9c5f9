package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/kubernetes"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/once/onceclient"
)

// offerKubernetes gives init its flags for Kubernetes. What it returns adds their meaning to the options.
func (p *Program) offerKubernetes(cmd *cobra.Command) func(*layout.Options) error {
	flags, pods := cmd.Flags(), &layout.Pods{Settings: kubernetes.Settings{VolumeGiB: kubernetes.DefaultVolumeGiB}}
	flags.StringVar(&pods.Namespace, "kubernetes", "", "also write manifests for this `NAMESPACE`, in DIR/kubernetes")
	flags.StringSliceVar(&pods.Zones, "zones", []string{"z1", "z2", "z3"}, "with --kubernetes, the cluster's zones: three for the replicas, and any more for the spares")
	flags.StringVar(&pods.Image, "image", p.App.Name, "with --kubernetes, the `IMAGE` that has /{name}")
	flags.StringVar(&pods.BackupTo, "backup-to", "", "with --kubernetes, an s3:// `URL` for the backups (default: a volume in the cluster)")
	cmd.MarkFlagsMutuallyExclusive("kubernetes", "hosts")
	cmd.MarkFlagsMutuallyExclusive("kubernetes", "data")
	return func(options *layout.Options) error {
		if pods.Namespace != "" {
			options.Pods, options.Standby = pods, options.Standby || !flags.Changed("standby")
			return nil
		}
		for _, flag := range []string{"zones", "image", "backup-to"} {
			if flags.Changed(flag) {
				return fmt.Errorf("--%s needs --kubernetes", flag)
			}
		}
		return nil
	}
}

// nextOnKubernetes warns of what a cluster may not have, and returns the commands that follow init.
func (p *Program) nextOnKubernetes(cmd *cobra.Command, d *config.Deployment, pods *layout.Pods, dir string) string {
	if !cmd.Flags().Changed("zones") {
		cmd.PrintErrf("Pods start only in zones named %s. If your cluster's have other names, begin again with --zones.\n", strings.Join(pods.Zones, ", "))
	}
	for _, system := range d.Systems {
		if system.OnLoopback() {
			cmd.PrintErrf("warning: system %s is on loopback, which in a pod is that pod itself\n", system.Label())
		}
	}
	return p.applyAndFound(dir)
}

func (p *Program) applyAndFound(dir string) string {
	return fmt.Sprintf("kubectl apply --server-side -f %s/\nThen, once: %s found %s --kubernetes | kubectl create -f -", kubernetes.Dir(dir), p.App.Name, dir)
}

// handOverCharters spends the right to found the cells, and then prints the Jobs that take its place.
func handOverCharters(out io.Writer, d *config.Deployment, cells []config.Cell) error {
	cluster, err := openCluster(d)
	if err != nil {
		return err
	}
	jobs, err := cluster.FoundingJobs(cells)
	if err != nil {
		return err
	}
	for _, cell := range cells {
		if err := layout.SpendCharters(d, &cell); err != nil {
			return err
		}
	}
	_, err = out.Write(jobs)
	return err
}

func openCluster(d *config.Deployment) (*kubernetes.Cluster, error) {
	cluster, err := kubernetes.Open(d)
	if cluster == nil {
		return nil, cmp.Or(err, fmt.Errorf("%s was not made by init --kubernetes", d.Dir))
	}
	return cluster, nil
}

// newPodCommand has what only the manifests run.
func (p *Program) newPodCommand() *cobra.Command {
	anchor := &cobra.Command{
		Use: "anchor", Short: "Do nothing until stopped, to keep a replica's pod on this host", Example: "  {name} pod anchor", Args: cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) { <-cmd.Context().Done() },
	}
	renew := &cobra.Command{
		Use: "renew DIR", Short: "Put a new key and certificate in each node's Secret", Example: "  {name} pod renew /etc/{name}", Args: cobra.ExactArgs(1),
		RunE: p.renewInPod,
	}
	found := &cobra.Command{
		Use: "found DIR CELL", Short: "Found a cell whose right was spent by found --kubernetes", Example: "  {name} pod found /etc/{name} a", Args: cobra.ExactArgs(2),
	}
	p.operate(found, func(ctx context.Context, d *config.Deployment, replicas *onceclient.Client) error {
		cell, err := d.Cell(found.Flags().Arg(1))
		if err != nil {
			return err
		}
		if err := operator.Found(ctx, d, replicas, cell); err != nil {
			return err
		}
		_, err = fmt.Fprintf(found.OutOrStdout(), "cell %s is founded\n", cell.Name)
		return err
	})
	cmd := &cobra.Command{Use: "pod", Short: "Do the work of a pod that init --kubernetes describes", Example: "  {name} pod anchor", Hidden: true}
	cmd.AddCommand(anchor, renew, found)
	return cmd
}

func (p *Program) renewInPod(cmd *cobra.Command, args []string) error {
	d, err := config.Load(p.App, args[0])
	if err != nil {
		return err
	}
	cluster, err := openCluster(d)
	if err != nil {
		return err
	}
	renewed, err := layout.RenewedKeys(d)
	if err != nil {
		return err
	}
	if err := operator.DeliverKeys(cmd.Context(), cluster, renewed); err != nil {
		return err
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "Renewed %d certificates.\n", len(renewed))
	return err
}
