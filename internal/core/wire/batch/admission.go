package batch

// A batch of admissions has a run for each stretch of requests from one sender.
//
//	head       byte  1
//	           text  By
//	           text  Door
//	admission  byte  2
//	           text  Tenant
//	           text  ID
//	           rest  Request
//
// Whatever else a sender may ask of a task, such as its cancellation, can take the next tag.
const tagAdmission = 2

// Sender is who asks.
type Sender struct {
	// By is the name of the sender's token.
	By string
	// Door is the one that it came through. Empty means the JSON door.
	Door string
}

// Admission asks for a task. Its ID is unique within its tenant.
type Admission struct {
	Sender
	Tenant, ID string
	Request    []byte
}

// AppendAdmission adds to a batch. It keeps the sender of the batch's last run in *run,
// which may hold anything while the batch is empty.
func AppendAdmission(items []byte, run *Sender, a Admission) []byte {
	if len(items) == 0 || *run != a.Sender {
		items = beginTagged(items, tagHead, textSize(a.By)+textSize(a.Door))
		items, *run = appendText(appendText(items, a.By), a.Door), a.Sender
	}
	items = beginTagged(items, tagAdmission, textSize(a.Tenant)+textSize(a.ID)+len(a.Request))
	return append(appendText(appendText(items, a.Tenant), a.ID), a.Request...)
}

// Admissions reads a batch of them. A copy of it reads on from the same place.
type Admissions struct {
	runs
	sender Sender
}

// ReadAdmissions returns a reader at the start of a batch.
func ReadAdmissions(items []byte) Admissions { return Admissions{runs: runs{rest: items}} }

// Next returns the next admission, which means nothing unless it is Sound.
func (r *Admissions) Next() (Admission, Status) {
	for len(r.rest) > 0 {
		switch tag, item := r.next(); tag {
		case tagHead:
			r.sender = Sender{item.text(), item.text()}
			if r.headed = item.done(); r.headed {
				continue
			}
		case tagAdmission:
			if tenant, id := item.text(), item.text(); r.headed && !item.short {
				return Admission{r.sender, tenant, id, item.rest}, Sound
			}
		default:
			r.headed = false
		}
		return Admission{}, Malformed
	}
	return Admission{}, End
}
