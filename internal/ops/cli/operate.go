package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/textfile"
	"larchfield.example/unidose/once/onceclient"
)

// minStraggling is how long a list waits for the other cells once one has answered. It outlasts an election.
const minStraggling = 10 * time.Second

// An operation is a command's work on the deployment named by its first argument.
type operation func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client) error

// operate makes cmd run the operation, with the flags that all operations share.
func (p *Program) operate(cmd *cobra.Command, run operation) {
	p.operateAtLength(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return run(ctx, deployment, replicas)
	})
}

// Connect makes cmd run work with a client of the deployment that its first argument
// names. It gives cmd the flags --token-file and --patience.
func (p *Program) Connect(cmd *cobra.Command, work func(context.Context, *onceclient.Client) error) {
	p.operate(cmd, func(ctx context.Context, _ *config.Deployment, replicas *onceclient.Client) error {
		return work(ctx, replicas)
	})
}

// Settings returns the application's own sections of a deployment's file. It reaches no node.
func (p *Program) Settings(dir string) (sections any, err error) {
	deployment, err := config.Load(p.App, dir)
	if err != nil {
		return nil, err
	}
	return deployment.Sections, nil
}

// RequireIfReal returns an error if one of those systems is real and one of those flags was not given.
// cmd's first argument names the deployment.
func (p *Program) RequireIfReal(cmd *cobra.Command, systems []string, flags ...string) error {
	deployment, err := config.Load(p.App, cmd.Flags().Arg(0))
	if err != nil {
		return err
	}
	real := slices.DeleteFunc(deployment.RealSystems(), func(system string) bool { return !slices.Contains(systems, system) })
	missing := slices.DeleteFunc(slices.Clone(flags), cmd.Flags().Changed)
	if len(real) == 0 || len(missing) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was sent: give --%s, since the system %s is real", strings.Join(missing, " and --"), real[0])
}

// operateAtLength is operate for work of any length, whose patience is for each request.
func (p *Program) operateAtLength(cmd *cobra.Command, run func(context.Context, *config.Deployment, *onceclient.Client, time.Duration) error) {
	offerTokenFile(cmd)
	patience := cmd.Flags().Duration("patience", time.Minute, "how long to keep trying")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		deployment, replicas, err := p.connectFrom(cmd, args[0], *patience)
		if err != nil {
			return err
		}
		defer replicas.Close()
		return operator.NameUnreached(deployment, run(cmd.Context(), deployment, replicas, *patience))
	}
}

// connectFrom goes by the folder and the token's file as they are now.
func (p *Program) connectFrom(cmd *cobra.Command, dir string, patience time.Duration) (*config.Deployment, *onceclient.Client, error) {
	deployment, err := config.Load(p.App, dir)
	if err != nil {
		return nil, nil, err
	}
	token, err := tokenReaderOf(cmd)(deployment)
	if err != nil {
		return nil, nil, err
	}
	replicas, err := operator.ConnectWith(deployment, onceclient.Options{Token: token, Connections: 1, Stragglers: max(minStraggling, patience/6)})
	return deployment, replicas, err
}

// offerTokenFile gives cmd a --token-file flag, and returns what reads the token.
func offerTokenFile(cmd *cobra.Command) func(*config.Deployment) (string, error) {
	cmd.Flags().String("token-file", "", "act in the name of the token in this `FILE` (default: the deployment's)")
	return tokenReaderOf(cmd)
}

func tokenReaderOf(cmd *cobra.Command) func(*config.Deployment) (string, error) {
	return func(deployment *config.Deployment) (string, error) {
		if file := cmd.Flag("token-file").Value.String(); file != "" {
			text, err := textfile.Read(file)
			return strings.TrimSpace(string(text)), err
		}
		token, err := access.Token(deployment.Dir)
		if errors.Is(err, fs.ErrNotExist) {
			return "", fmt.Errorf("%s holds no token (a host's bundle never does): give yours with --token-file", deployment.Dir)
		}
		return token, err
	}
}
