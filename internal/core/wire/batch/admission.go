package batch

import "slices"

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
	return appendAdmission(appendSender(items, run, a.Sender), a.Tenant, a.ID, a.Request)
}

func appendSender(items []byte, run *Sender, sender Sender) []byte {
	if len(items) == 0 || *run != sender {
		items = beginTagged(items, tagHead, textSize(sender.By)+textSize(sender.Door))
		items, *run = appendText(appendText(items, sender.By), sender.Door), sender
	}
	return items
}

func appendAdmission(items []byte, tenant, id string, request []byte) []byte {
	items = beginTagged(items, tagAdmission, textSize(tenant)+textSize(id)+len(request))
	return append(appendText(appendText(items, tenant), id), request...)
}

// A Run is one sender's admissions, packed as they will be in the log, and found by their index.
type Run struct {
	Sender
	items []byte
	ends  []uint32
}

// Add makes a copy.
func (r *Run) Add(tenant, id string, request []byte) {
	r.items = appendAdmission(r.items, tenant, id, request)
	r.ends = append(r.ends, uint32(len(r.items)))
}

// Take returns a copy with no room to spare, and leaves the run empty.
func (r *Run) Take() Run {
	taken := Run{r.Sender, slices.Clone(r.items), slices.Clone(r.ends)}
	r.items, r.ends = r.items[:0], r.ends[:0]
	return taken
}

// Len counts the admissions.
func (r *Run) Len() int { return len(r.ends) }

// Bytes is their size.
func (r *Run) Bytes() int { return len(r.items) }

// At returns one of them.
func (r *Run) At(index int) Admission {
	reader := Admissions{runs{rest: r.item(index), headed: true}, r.Sender}
	a, _ := reader.Next()
	return a
}

// AppendTo is AppendAdmission for one of them.
func (r *Run) AppendTo(items []byte, run *Sender, index int) []byte {
	return append(appendSender(items, run, r.Sender), r.item(index)...)
}

func (r *Run) item(index int) []byte {
	if index == 0 {
		return r.items[:r.ends[0]]
	}
	return r.items[r.ends[index-1]:r.ends[index]]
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
