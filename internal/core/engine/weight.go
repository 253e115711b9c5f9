package engine

import "larchfield.example/unidose/internal/core/engine/planning"

// A cell has fewer places for heavy tasks than for light ones: see package forecast.

// weigh counts the parts of a task that may be long. They are all saved, so a restored task weighs the same.
func (t liveTask) weigh() int64 {
	if t.result() == planning.Failed && !t.engine.state.Settings.GetTotal() {
		return 1 // It waits for no instance now, and ends within LagMS.
	}
	bytes := len(t.id()) + len(t.request()) + len(t.notes()) + len(t.bytes(t.readsText)) + len(t.bytes(t.placedByText))
	for i := range t.callCount() {
		bytes += len(t.call(i).reply())
	}
	return int64(max(bytes, 1))
}

// gain follows each change to those, by so many bytes.
func (t liveTask) gain(bytes int) {
	if weight := t.weight + int64(bytes); t.weight > 1 && weight > 1 {
		t.setWeight(weight)
	} else {
		t.reweigh()
	}
}

// reweigh does nothing for a task that is not in flight, which has no weight.
func (t liveTask) reweigh() {
	if t.weight != 0 {
		t.setWeight(t.weigh())
	}
}

func (t liveTask) setWeight(weight int64) {
	t.engine.tenants.Gain(t.tenant(), weight-t.weight)
	t.weight = weight
}
