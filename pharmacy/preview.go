package pharmacy

// A Preview is what a door would ask of the cell for one order or prescription in a message, or all that is wrong with it.
type Preview struct {
	// Hospital and ID are empty if they can't be read, or if the problems are the whole message's.
	Hospital, ID string
	// With no Problems, it has an Order, Notices, or else a Change, a Withdrawal or both.
	Order      *Order
	Change     *Change
	Withdrawal *Withdrawal
	// Notices is empty, and not nil, for a message of that kind which changes nothing.
	Notices  []Notice
	Problems []string
	// IsTest says that the message is marked as a test. The door would refuse it for that, which is not among the Problems.
	IsTest bool
}
