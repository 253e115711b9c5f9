package pharmacy

import (
	"strconv"

	"unidose/internal/engine"
)

const (
	formulary = iota
	cabinet
	billing
	register
)

var systems = []engine.System{
	formulary: {Name: "formulary", Harmless: true},
	cabinet:   {Name: "cabinet", InOrder: true},
	billing:   {Name: "billing"},
	register:  {Name: "register", InOrder: true},
}

// Systems implements engine.Rules.
func (Rules) Systems() []engine.System { return systems }

func (o *order) askFormulary(task *engine.Task) (*listing, bool) {
	reply, answered := task.Call(formulary, func() []byte {
		return about(task).text("drug", o.Drug).end()
	})
	if answered && !o.drug.understood {
		o.drug, _ = decodeListing(reply) // It was understood before it was agreed.
	}
	return &o.drug, answered
}

func (o *order) askCabinet(task *engine.Task, dailyTotal int64) (*release, bool) {
	reply, answered := task.Call(cabinet, func() []byte {
		return o.aboutDose(task).number("daily_total", dailyTotal).end()
	})
	if answered && !o.bin.understood {
		o.bin, _ = decodeRelease(reply) // It was understood before it was agreed.
	}
	return &o.bin, answered
}

func (o *order) tellBilling(task *engine.Task, amountCents int64) (answered bool) {
	_, answered = task.Call(billing, func() []byte {
		return about(task).text("patient", o.Patient).text("drug", o.Drug).number("amount_cents", amountCents).end()
	})
	return answered
}

func (o *order) tellRegister(task *engine.Task, remaining int64) (answered bool) {
	_, answered = task.Call(register, func() []byte {
		return o.aboutDose(task).number("remaining", remaining).end()
	})
	return answered
}

// A request is a JSON object under construction. Votes match only if their
// bytes do, so no library's choice of spacing or field order may come into it.
// CheckName has seen to it that no value needs escaping.
type request []byte

func about(task *engine.Task) request {
	return append(make(request, 0, 160), '{').text("hospital", task.Group).text("order_id", task.Id)
}

func (o *order) aboutDose(task *engine.Task) request {
	return about(task).text("cabinet", o.Cabinet).text("drug", o.Drug).number("quantity", o.Quantity).text("patient", o.Patient)
}

func (r request) field(name string) request {
	return append(append(append(r, '"'), name...), '"', ':')
}

func (r request) text(name, value string) request {
	return append(append(append(r.field(name), '"'), value...), '"', ',')
}

func (r request) number(name string, value int64) request {
	return append(strconv.AppendInt(r.field(name), value, 10), ',')
}

func (r request) end() []byte { return append(r[:len(r)-1], '}') }
