package wire

// End returns the slot that the next page's events are to follow.
func (p *EventPage) End() *LogSlot { return &LogSlot{Log: p.GetLog(), Slot: p.GetThrough()} }
