package pharmacy

import (
	"strconv"

	"larchfield.example/unidose/once"
)

var (
	formulary = once.NewCall[lookup, listing]("formulary", once.ReadOnly)
	cabinet   = once.NewCall[withdrawal, release]("cabinet")
	billing   = once.NewCall[charge, receipt]("billing", once.Deferrable)
	register  = once.NewCall[registration, registerEntry]("register")
)

// The requests. They write their own JSON, which is several times quicker than
// reflection. once.CheckName has seen to it that no other value than by needs escaping.
type (
	orderName struct{ hospital, orderID string }
	item      struct {
		orderName
		cabinet, drug, patient string
		quantity               int64
	}

	lookup struct {
		orderName
		drug string
		// Only a movement has a Kind.
		Kind string `json:"kind,omitempty"`
	}
	withdrawal struct {
		item
		dailyTotal int64
		// The tags tell a vendor's mapping that these may be left out.
		Prescription string `json:"prescription,omitempty"`
		By           string `json:"by,omitempty"`
	}
	charge struct {
		orderName
		patient, drug string
		amountCents   int64
		Kind          string `json:"kind,omitempty" once:"fact"`
	}
	registration struct {
		item
		remaining int64
		Kind      string `json:"kind,omitempty" once:"fact"`
	}
)

func about(t *once.Task) orderName { return orderName{t.Tenant(), t.ID()} }

func (o *order) item(t *once.Task) item {
	return item{about(t), o.cabinet, o.drug, o.patient, o.quantity}
}

func (r *lookup) AppendJSON(to []byte) []byte {
	return r.begin(to).text("drug", r.drug).unlessEmpty("kind", r.Kind).end()
}

func (r *withdrawal) AppendJSON(to []byte) []byte {
	return r.begin(to).number("daily_total", r.dailyTotal).unlessEmpty("prescription", r.Prescription).unlessEmpty("by", r.By).end()
}

func (r *charge) AppendJSON(to []byte) []byte {
	return r.begin(to).text("patient", r.patient).text("drug", r.drug).number("amount_cents", r.amountCents).unlessEmpty("kind", r.Kind).end()
}

func (r *registration) AppendJSON(to []byte) []byte {
	if r.Kind != "" {
		return r.begin(to).text("kind", r.Kind).end()
	}
	return r.begin(to).number("remaining", r.remaining).end()
}

func (n *orderName) begin(to []byte) object {
	return object(append(to, '{')).text("hospital", n.hospital).text("order_id", n.orderID)
}

func (i *item) begin(to []byte) object {
	return i.orderName.begin(to).text("cabinet", i.cabinet).text("drug", i.drug).number("quantity", i.quantity).text("patient", i.patient)
}

// An object is a JSON object under construction.
type object []byte

func (o object) field(name string) object {
	return append(append(append(o, '"'), name...), '"', ':')
}

func (o object) text(name, value string) object {
	return append(append(append(o.field(name), '"'), value...), '"', ',')
}

func (o object) number(name string, value int64) object {
	return append(strconv.AppendInt(o.field(name), value, 10), ',')
}

func (o object) end() []byte { return append(o[:len(o)-1], '}') }
