package proof

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/wire"
)

// A system gives a ref of its own each time that it performs a call, and settle only gives that
// reply again. So two replies to one attempt with different refs prove that it was performed twice,
// as when a proxy retries, and two with the same ref are of one performance. Where a ref is missing,
// what they say decides. The first performance stands, and each other is a repeat.

// ProofOf returns the reply which shows that the bound attempt was performed, if one was kept.
// An attempt that takeProof never sent holds an earlier one's, which shows nothing of itself.
func ProofOf(b *wire.Binding) []byte {
	if !b.GetPerformed() {
		return nil
	}
	return b.Heard
}

// firstReply returns what the system is known to have said of an attempt that is over,
// before the reply that has now come. It returns nil if this one may be its first.
func (j *Judge) firstReply(a Attempt, reply *wire.Reply) []byte {
	settled := a.Settled()
	if settled == nil {
		// One question gets one answer, so a rival to that may be from a thief with the shim's key.
		if reply.Unasked || len(a.Call().Settlers) > 0 {
			return a.Call().Reply
		}
		return nil
	}
	for _, kind := range [...]string{incidents.VoidedButPerformed, incidents.DifferentReply} {
		if incident := j.incidents.Find(a.ID + "/" + kind); incident != nil {
			return incident.Truth
		}
	}
	// An unasked reply may be the only one, as on a new connection, and a person may have miscounted. So the
	// resolution stands for a first only if it is from the system's log, or if another cell heard that first.
	if len(a.heard) == 0 && reply.Unasked && (settled.Logged || reply.RelayedBy != "") {
		return settled.Reply
	}
	return a.heard
}

// heardKey has the first reply to an attempt that came after it was resolved as performed. The
// record can't hold that, since it never changes. The key goes when the record expires.
func heardKey(attempt string) string { return "w" + attempt }

func (j *Judge) heardOf(settled *wire.Settled) []byte {
	if len(settled.Heard) > 0 || len(settled.Reply) == 0 {
		return settled.Heard
	}
	return j.table.Get(heardKey(settled.Call))
}

func (j *Judge) keepHeard(a Attempt, reply []byte) {
	resolved, readable := len(a.Settled().GetReply()) > 0, len(reply) > 0 && string(reply) != Unreadable
	if resolved && readable && len(a.heard) == 0 && !a.isAmong(j.repeatsOf(a), reply) {
		j.table.Set(heardKey(a.ID), bytes.Clone(reply))
	}
}

// HeardKeys returns those that go when the record expires.
func HeardKeys(record *wire.Task) (keys []string) {
	for _, settled := range record.Settled {
		if len(settled.Reply) > 0 {
			keys = append(keys, heardKey(settled.Call))
		}
	}
	return keys
}

// weighRepeat raises an incident if a reply is of a performance that none before it was.
func (j *Judge) weighRepeat(a Attempt, first, reply []byte, from informant) {
	if !a.samePerformance(first, reply) && !a.isAmong(j.repeatsOf(a), reply) && !a.Harmless {
		j.raiseRepeat(a, reply, 0, from)
	}
}

func (j *Judge) repeatsOf(a Attempt) []*wire.Incident {
	return j.incidents.Under(a.ID + "/" + incidents.PerformedTwice + "/")
}

func (a Attempt) isAmong(repeats []*wire.Incident, reply []byte) bool {
	return slices.ContainsFunc(repeats, func(repeat *wire.Incident) bool { return a.samePerformance(repeat.Truth, reply) })
}

func (a Attempt) samePerformance(earlier, reply []byte) bool {
	if one, other := a.systemsRef(earlier), a.systemsRef(reply); one != "" && other != "" {
		// A mapping gives the call's id as its ref where a response has no other.
		hasOnlyID := one == a.ID || other == a.ID
		return one == other || hasOnlyID
	}
	return a.Reader.IsPartial(earlier) || a.Reader.IsPartial(reply) || a.Program.Agree(a.Index, earlier, reply)
}

func sameRef(one, other string) bool { return one != "" && one == other }

// systemsRef does not take a person's ref for the system's, since they may have written any.
func (a Attempt) systemsRef(reply []byte) string {
	if said := a.Settled(); len(a.heard) == 0 && !said.GetLogged() && bytes.Equal(reply, said.GetReply()) {
		return ""
	}
	return RefOf(reply)
}

// RefOf returns the system's own name for what it did, or "" if the reply has none.
func RefOf(reply []byte) string {
	if ref := gjson.GetBytes(reply, "ref").String(); !strings.HasPrefix(ref, wire.ManualRef) {
		return ref
	}
	return gjson.GetBytes(reply, "logged_ref").String()
}

// weighLoggedRepeats gives each further line of a log an incident, unless it has one. A line is a
// performance even if another has its ref, so an incident stands for one line only.
func (j *Judge) weighLoggedRepeats(a Attempt, evidence *wire.Evidence, own int) {
	lines := slices.Delete(slices.Clone(evidence.Replies), own, own+1)
	spare := 0
	for _, repeat := range j.repeatsOf(a) {
		if i := slices.IndexFunc(lines, func(line []byte) bool { return a.samePerformance(repeat.Truth, line) }); i >= 0 {
			lines = slices.Delete(lines, i, i+1)
		} else if mayBeAmong(evidence.Replies, repeat.Truth) {
			spare++ // Its performance has been counted, though under another line's reply.
		}
	}
	for _, line := range lines[min(spare, len(lines)):] {
		j.raiseRepeat(a, line, evidence.LastAtUs, informant{person: evidence.By})
	}
}

// mayBeAmong is false only if the refs show that the reply is of none of those performances.
func mayBeAmong(replies [][]byte, reply []byte) bool {
	ref := RefOf(reply)
	return ref == "" || slices.ContainsFunc(replies, func(other []byte) bool { return RefOf(other) == "" || RefOf(other) == ref })
}

// raiseRepeat gives the repeat the first free number. Unless atUS is zero, it counts from
// then: a restored cell may have given the id to a resend, long after the task's admission.
func (j *Judge) raiseRepeat(a Attempt, reply []byte, atUS int64, from informant) {
	repeat := a.incident(incidents.PerformedTwice, reply, from)
	repeat.AdmittedMs = max(repeat.AdmittedMs, min(atUS/1000, j.now.MS()))
	for number, prefix := 1, repeat.Id+"/"; number <= MaxEvidenceReplies; number++ {
		repeat.Id = prefix + strconv.Itoa(number)
		if j.incidents.Find(repeat.Id) == nil {
			j.cell.Raise(repeat)
			return
		}
	}
}

// WeighSecond takes a shim's reply to an attempt that is out, and has been heard of before.
func (j *Judge) WeighSecond(a Attempt, heard, reply []byte, shim string) {
	j.weighRepeat(a, heard, reply, informant{shim: shim})
}

// WeighHeard comes before a reply answers its call, and so becomes the one that stands. What
// was heard of the attempt before may be of another performance.
func (j *Judge) WeighHeard(a Attempt, heard []byte, reply *wire.Reply) {
	if !a.isAmong(j.repeatsOf(a), reply.Body) {
		j.weighRepeat(a, reply.Body, heard, informant{shim: reply.Shim})
	}
}
