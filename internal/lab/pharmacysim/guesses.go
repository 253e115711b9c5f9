package pharmacysim

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/workload"
	"larchfield.example/unidose/pharmacy"
)

// An account is what a pharmacist or a system says of a call.
type account struct {
	performed bool
	Released  bool `json:"released"`
	Remaining *int `json:"remaining"`
	Entry     *int `json:"entry"`
}

func readAccount(reply []byte) (a account) {
	a.performed = json.Unmarshal(reply, &a) == nil
	return a
}

func contradict(one, other []byte) bool {
	a, b := readAccount(one), readAccount(other)
	differ := func(x, y *int) bool { return x != nil && y != nil && *x != *y }
	return a.performed != b.performed || a.Released != b.Released || differ(a.Remaining, b.Remaining) || differ(a.Entry, b.Entry)
}

func released(reply []byte) bool { return readAccount(reply).Released }

// guess often gets the counts right. Its ref may be marked, as `unidose resolve` and the console mark theirs,
// or be one that its maker posted directly.
func guess(random *rand.Rand, system string, trueReply []byte) string {
	truth := readAccount(trueReply)
	count := func(known *int) int {
		if known == nil || random.Float64() < 0.2 {
			return 1 + random.IntN(5)
		}
		return *known
	}
	performed, ref := random.Float64(), "guess"
	if performed > 0.7 {
		ref = wire.ManualRef + ref
	}
	switch {
	case performed < 0.4:
		return ""
	case system == "billing":
		return fmt.Sprintf(`{"ref":%q}`, ref)
	case system == "register":
		return fmt.Sprintf(`{"ref":%q,"entry":%d}`, ref, count(truth.Entry))
	case random.Float64() < 0.5:
		return fmt.Sprintf(`{"ref":%q,"released":false}`, ref)
	}
	return fmt.Sprintf(`{"ref":%q,"released":true,"remaining":%d}`, ref, count(truth.Remaining))
}

// chartedDoses counts the order's doses on its patient's chart.
func chartedDoses(e *engine.Engine, of workload.Request) (count int, err error) {
	doses, _, err := readDoses(e, of, e.LastPosition())
	if err != nil {
		return 0, err
	}
	for _, dose := range doses.(*pharmacy.Doses).Doses {
		if dose.OrderID == of.ID {
			count++
		}
	}
	return count, nil
}
