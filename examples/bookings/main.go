// Command bookings sells a show's seats, which are rows in PostgreSQL. Its rules are in this
// file, and its way to the database is in postgres.go.
package main

import (
	"cmp"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/oncecli"
)

// A booking asks for the next free seat of a show.
type booking struct {
	Show  string `json:"show"`
	Guest string `json:"guest"`
}

type seatRequest struct {
	Venue   string `json:"venue"`
	Booking string `json:"booking"`
	Show    string `json:"show"`
	Guest   string `json:"guest"`
}

type seatReply struct {
	// Seat is 0 if the show is sold out.
	Seat int `json:"seat"`
}

// ChangedNothing lets a booking that got no seat be cancelled.
func (r seatReply) ChangedNothing() bool { return r.Seat == 0 }

var takeSeat = once.NewCall[seatRequest, seatReply]("seats")

var app = &once.App[booking]{
	Name:    "bookings",
	Words:   once.Words{Tenant: "venue", Task: "booking", Subject: "guest"},
	Calls:   []once.AnyCall{takeSeat},
	Check:   func(b booking) error { return cmp.Or(once.CheckName("show", b.Show), once.CheckName("guest", b.Guest)) },
	Plan:    plan,
	Run:     book,
	Done:    "booked",
	Systems: map[string]once.Opener{"seats": openPostgres},
}

func plan(plan *once.Plan, b booking) {
	plan.About(b.Guest)
	takeSeat.InOrder(plan, b.Show) // Which seat is free depends on the calls that came before.
}

func book(t *once.Task, b booking) error {
	reply, err := takeSeat.Do(t, seatRequest{t.Tenant(), t.ID(), b.Show, b.Guest})
	if err == nil && reply.Seat == 0 {
		return once.Reject("sold_out")
	}
	return err
}

func main() { oncecli.Main(app) }
