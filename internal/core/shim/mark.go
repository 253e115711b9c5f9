package shim

import (
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A fenced cell has each instance that can settle void a mark: see callid.Mark. That changes nothing
// outside, so one replica's word is enough, even that of a replica whose history the shim does not recognize.

// A marking is how far a stream's instance has got with its cell's mark.
type marking struct {
	// asked is the nonce that was last put to it, on that connection, and answered the last that it answered.
	asked, answered uint64
	on              *connection
}

// hearMark follows a replica's message.
func (c *cell) hearMark() {
	var mark uint64
	for id, replica := range c.replicas {
		if replica.mark != 0 && c.hears(uint64(id)) {
			mark = replica.mark
		}
	}
	if mark != c.mark {
		c.mark = mark
		c.eachStream(func(*stream) {})
	}
}

func (st *stream) lacksMark() bool {
	if st.cell.mark == 0 || st.marking.answered == st.cell.mark {
		return false
	}
	return st.instance.Settle && !st.withdrawn()
}

func (st *stream) markID(nonce uint64) string {
	s := st.instance.shim
	return callid.Mark(s.Cells[st.cell.index], nonce, s.System, st.instance.ID)
}

// putMark asks once on each connection, until the instance has answered.
func (st *stream) putMark() {
	in, m, mark := st.instance, &st.marking, st.cell.mark
	if !st.lacksMark() || in.outside.current == nil {
		return
	}
	if m.asked != mark || m.on != in.outside.current {
		m.asked, m.on = mark, in.outside.current
		in.write(st, &batch.Vote{Call: st.markID(mark)}, ticket{})
	}
}

// takeMark takes the answer about a mark.
func (st *stream) takeMark(id string) {
	if m := &st.marking; id == st.markID(m.asked) {
		m.answered, m.on = m.asked, nil
		st.cell.urgent = st.cell.urgent || st.cell.marked() != 0
	}
}

// marked returns the cell's nonce once every instance that can has its mark, and otherwise zero.
func (c *cell) marked() uint64 {
	lacks := func(in *instance) bool { return in.streams[c.index].lacksMark() }
	if c.mark == 0 || slices.ContainsFunc(c.shim.roster.all, lacks) {
		return 0
	}
	return c.mark
}
