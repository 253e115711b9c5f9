package once_test

import (
	"context"
	"fmt"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/onceclient"
	"larchfield.example/unidose/once/oncelocal"
)

type booking struct {
	Seat   string    `json:"seat"`
	Guest  string    `json:"guest"`
	MadeAt time.Time `json:"made_at"`
}

type printout struct {
	Printed bool `json:"printed"`
}

var (
	printTicket = once.NewCall[booking, printout]("printer")
	holder      = once.NewState[string]("holder")
)

// boxOffice prints a ticket for the first guest who books each seat. Its program's main
// function is oncecli.Main(boxOffice).
var boxOffice = &once.App[booking]{
	Name:  "boxoffice",
	Calls: []once.AnyCall{printTicket},
	Plan: func(plan *once.Plan, b booking) {
		plan.Dated(b.MadeAt)
		holder.Claim(plan, b.Seat)
	},
	Run: func(t *once.Task, b booking) error {
		guest, err := holder.Get(t, b.Seat)
		if err != nil {
			return err
		}
		if guest != "" {
			return once.Reject("taken")
		}
		ticket, err := printTicket.Do(t, b)
		if err != nil {
			return err
		}
		if !ticket.Printed {
			return once.Reject("out_of_paper")
		}
		holder.Set(t, b.Seat, b.Guest)
		return nil
	},
	Standins: []once.Standin{once.NewStandin("printer", func() func(booking) printout {
		return func(booking) printout { return printout{Printed: true} }
	})},
}

// Five real replicas run the box office. Ann's booking is sent twice, and prints one ticket.
func Example() {
	ctx := context.Background()
	local, err := oncelocal.Start(ctx, boxOffice, oncelocal.Options{})
	if err != nil {
		panic(err)
	}
	defer local.Close()

	now := time.Now()
	for _, guest := range []string{"ann", "ann", "bob"} {
		task, err := onceclient.Submit(ctx, local.Client, "theatre", "for-"+guest, booking{"12a", guest, now})
		if err != nil {
			panic(err)
		}
		fmt.Printf("%s: position %d, state %s, reason %q\n", guest, task.Position, task.State, task.Reason)
	}
	tickets, err := local.Actions("printer")
	if err != nil {
		panic(err)
	}
	fmt.Println("tickets printed:", len(tickets))
	// Output:
	// ann: position 1, state done, reason ""
	// ann: position 1, state done, reason ""
	// bob: position 2, state rejected, reason "taken"
	// tickets printed: 1
}
