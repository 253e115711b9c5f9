package gate

import "time"

// A door that speaks its own protocol refuses some messages by itself, and the gate can't see that. So each
// message is charged as it arrives, and is refunded if it leads to a task.
const (
	// ByteCost is about what the most wasteful message takes to parse.
	ByteCost = time.Microsecond
	// maxRefund keeps one good message from paying for any amount of rubbish before it.
	maxRefund = RequestCost + 64<<10*ByteCost
)

// DepositBytes charges for part of a message. A stranger's bytes are paced instead, so that an honest
// sender's first message does not wait to pay behind a flood.
func (c *Conn) DepositBytes(bytes int) {
	if c != nil && c.at() == member {
		c.deposit(time.Duration(bytes) * ByteCost)
	}
}

// DepositMessage charges for a message that is now whole. The one before it can no longer be refunded.
func (c *Conn) DepositMessage() {
	if c != nil {
		c.deposit(RequestCost)
		c.refundable.Store(min(c.deposited.Swap(0), int64(maxRefund)))
	}
}

func (c *Conn) deposit(cost time.Duration) {
	c.owed.Add(int64(cost))
	c.deposited.Add(int64(cost))
}

// Refund gives back what the latest message was charged, once.
func (c *Conn) Refund() {
	if c != nil && c.refundable.Load() != 0 {
		c.owed.Add(-c.refundable.Swap(0))
	}
}
