package once_test

import (
	"errors"
	"net/http"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

func TestADoorOfTheApplicationsOwnCanCancel(t *testing.T) {
	app := shop
	app.Doors = func(server *once.Server[sale]) error {
		server.Route("POST /v1/stores/{store}/returns/{id}", func(r *http.Request, grant once.Grant) (any, error) {
			cancellation, err := server.Cancel(r.Context(), grant, r.PathValue("store"), r.PathValue("id"), "returned", 0)
			if errors.Is(err, once.ErrTooLate) {
				return "too late", nil
			}
			return cancellation, err
		})
		return nil
	}
	c := openCounterOf(t, app)
	c.ask("POST /v1/stores/t/returns/1", "", http.StatusOK, `"Settled":true`, `"Why":"returned"`)
	c.ask("PUT /v1/stores/t/sales/1", hat, http.StatusFailedDependency, `"reason":"`+once.Cancelled+`"`, `"why":"returned"`)

	c.ask("PUT /v1/stores/t/sales/2", hat, http.StatusAccepted)
	c.ask("POST /v1/stores/t/returns/2", "", http.StatusOK, `"Settled":false`)
	c.reply("2", take, `{"left":1}`)
	c.ask("POST /v1/stores/t/returns/2", "", http.StatusOK, "too late")
	c.ask("PUT /v1/stores/t/sales/2/cancellation", `{"why":"again"}`, http.StatusConflict, "the sale has taken effect")
}

// cancelledWithTwoOut returns a cell whose task has had one of its two calls voided since it was cancelled.
func cancelledWithTwoOut(t *testing.T) (c *cell[transfer], resolve func(once.AnyCall, string)) {
	c = start(t, once.App[transfer]{Calls: []once.AnyCall{debit, dispatch}, Run: func(t *once.Task, _ transfer) error {
		debit.Start(t, posting{"a", 1})
		dispatch.Start(t, posting{"a", 2})
		return nil
	}})
	resolve = func(call once.AnyCall, body string) {
		reply := &wire.Reply{Call: engine.AttemptID(c.record("1"), call.Name(), 1), Body: []byte(body)}
		c.commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: &wire.Resolve{Reply: reply}}})
	}
	c.submit("1", transfer{})
	c.cancel("1")
	c.closeEpoch("bank")
	c.closeEpoch("post")
	resolve(dispatch, "")
	c.openEpoch("post")
	c.wantSent("post")
	c.want("1", "pending")
	return c, resolve
}

func TestACancelledTaskFailsOnceAllItsCallsHaveProvedVoid(t *testing.T) {
	c, resolve := cancelledWithTwoOut(t)
	resolve(debit, "")
	c.wantSent("post")
	c.want("1", "failed: cancelled")
}

func TestACancelledTaskIsFinishedIfOneOfItsCallsWasPerformed(t *testing.T) {
	c, resolve := cancelledWithTwoOut(t)
	resolve(debit, yes)
	c.wantSent("post", `{"Account":"a","Cents":2}`)
}

func TestARestartFindsThatTheRulesHaveChangedUnderACancelledTasksCall(t *testing.T) {
	c := start(t, debiting(debit))
	c.submit("1", transfer{"a", "b", 5})
	c.cancel("1")
	doubling := once.App[transfer]{Name: "test", Calls: []once.AnyCall{debit}, Run: func(t *once.Task, r transfer) error {
		_, err := debit.Do(t, posting{r.From, 2 * r.Cents})
		return err
	}}
	if _, err := engine.Restore(c.name, doubling.Definition().Rules, c.disk, c.saved); !errors.Is(err, engine.ErrDecidedDifferently) {
		t.Errorf("the other rules started, with %v", err)
	}
}

func (c *cell[R]) cancel(id string) engine.Receipt {
	return c.commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: "t", Id: id}}})
}
