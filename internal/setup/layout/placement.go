package layout

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/sys/durable"
)

// PlacementFile returns the path of the founding placement of the deployment in dir.
func PlacementFile(dir string) string { return filepath.Join(dir, "placement.json") }

// signedPlacement is signed because two cells that began from different
// placements could both admit one tenant's tasks.
type signedPlacement struct {
	Placement *wire.Placement `json:"placement"`
	Signature []byte          `json:"signature"`
}

func (s signedPlacement) statement(d *config.Deployment) []byte {
	return append([]byte("unidose placement\x00"+d.ID+"\x00"), wire.Marshal(s.Placement)...)
}

func writePlacement(d *config.Deployment, authority *keys.Authority, founding *wire.Placement) (err error) {
	signed := signedPlacement{Placement: founding}
	if signed.Signature, err = authority.Sign(signed.statement(d)); err != nil {
		return err
	}
	text, err := json.MarshalIndent(signed, "", " ")
	if err != nil {
		return err
	}
	return durable.Replace(PlacementFile(d.Dir), bytes.NewReader(append(text, '\n')))
}

// ReadPlacement returns the founding placement, if it is as Init wrote it.
func ReadPlacement(d *config.Deployment) (*wire.Placement, error) {
	return readPlacement(d, anyAuthorityOf(d))
}

// HasOldPlacement reports whether the node could not start again if it trusted only its own certificate's authority.
func HasOldPlacement(d *config.Deployment, node *keys.View) bool {
	_, err := readPlacement(d, node.VerifyByIssuer)
	return err != nil
}

type verifier func(statement, signature []byte) error

func anyAuthorityOf(d *config.Deployment) verifier {
	return func(statement, signature []byte) error { return keys.Verify(d.Dir, statement, signature) }
}

func readPlacement(d *config.Deployment, verify verifier) (*wire.Placement, error) {
	text, err := os.ReadFile(PlacementFile(d.Dir))
	if err != nil {
		return nil, err
	}
	placement, err := verifyPlacement(d, text, verify)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", PlacementFile(d.Dir),
			d.App.Say("is not as `{name} init` wrote it, or `{name} authority switch` signed it again; put that copy back, as from the newest bundle, and use `{name} move` to move a {tenant}"), err)
	}
	return placement, nil
}

func verifyPlacement(d *config.Deployment, text []byte, verify verifier) (*wire.Placement, error) {
	var signed signedPlacement
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&signed); err != nil {
		return nil, err
	}
	if len(signed.Placement.GetCells()) == 0 {
		return nil, errors.New("it has no cells")
	}
	return signed.Placement, verify(signed.statement(d), signed.Signature)
}
