package commands

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/oncecli"
	"larchfield.example/unidose/pharmacy/forward"
	"larchfield.example/unidose/pharmacy/settings"
)

func newForwardCommand(p *oncecli.Program) *cobra.Command {
	var to forward.Receiver
	var folder, caFile, tokenFile string
	cmd := &cobra.Command{
		GroupID: oncecli.GroupUse,
		Use:     "forward DIR",
		Short:   "Push a hospital's events to its EHR, until stopped",
		Long: `Push each of a hospital's events at least once: to mllp:// or mllps:// as an
RDS^O13, and to https:// as a PUT of a MedicationDispense. The event's id is in
MSH-10, or is the resource's, so the receiver can tell a repeat.

It begins with the oldest event that is kept, and after a restart goes on where
it was. It waits out any outage. An event that the receiver keeps refusing is set
aside and sent again later, so that it holds up no other.`,
		Example: `  unidose forward run --hospital h017 --to mllp://engine.example:2575
  unidose forward run --hospital h017 --to https://ehr.example/fhir --to-token-file ehr.token`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.StringVar(&to.Hospital, "hospital", "", "the hospital (required)")
	flags.StringVar(&to.URL, "to", "", "the receiver's `URL` (required)")
	flags.StringVar(&caFile, "to-ca", "", "trust only the certificates in this `FILE` for the receiver (default: the system's)")
	flags.StringVar(&tokenFile, "to-token-file", "", "send the token in this `FILE`, as a bearer token or in MSH-8")
	flags.StringVar(&folder, "state", "", "keep how far it has come in this `FOLDER` (default: one in DIR/forward for this hospital and URL)")
	for _, name := range []string{"hospital", "to"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	to.Token = func() (string, error) {
		if tokenFile == "" {
			return "", nil
		}
		text, err := os.ReadFile(tokenFile)
		return strings.TrimSpace(string(text)), err
	}
	p.Follow(cmd, func(sections any) (following oncecli.Following, err error) {
		if _, err := to.Token(); err != nil {
			return following, err
		}
		if err := once.CheckName("--hospital", to.Hospital); err != nil {
			return following, err
		}
		if to.TLS, err = trusting(caFile); err != nil {
			return following, err
		}
		receiver := sha256.Sum256([]byte(to.URL))
		usual := filepath.Join(flags.Arg(0), "forward", fmt.Sprintf("%s-%x", to.Hospital, receiver[:8]))
		following = oncecli.Following{Tenant: to.Hospital, Folder: cmp.Or(folder, usual)}
		following.Deliver, err = to.Open(sections.(*settings.Tables))
		return following, err
	})
	return cmd
}

func trusting(caFile string) (*tls.Config, error) {
	if caFile == "" {
		return nil, nil
	}
	text, err := os.ReadFile(caFile)
	roots := x509.NewCertPool()
	if err == nil && !roots.AppendCertsFromPEM(text) {
		err = fmt.Errorf("%s has no certificate in PEM", caFile)
	}
	return &tls.Config{RootCAs: roots}, err
}
