package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/onceclient"
)

// outline is as much of an example as it takes to read its configuration. That is a main package, so it can't be imported.
func outline(name string, words once.Words, systems ...string) *app.Definition {
	example := once.App[struct{}]{Name: name, Words: words, Run: func(*once.Task, struct{}) error { return nil }}
	for _, system := range systems {
		example.Calls = append(example.Calls, once.NewCall[any, struct{}](system))
	}
	return example.Definition()
}

var buildExamples = sync.OnceValue(func() error {
	_, paymentsErr := buildFrom("../examples/payments", "payments")
	_, checkoutErr := buildFrom("../examples/checkout", "checkout")
	return errors.Join(paymentsErr, checkoutErr)
})

// A service is one link of a chain, as its own init has laid it out.
type service struct {
	*cell
	program string
	client  *onceclient.Client
}

func newService(t *testing.T, example *app.Definition, edit func(*config.Deployment), flags ...string) *service {
	t.Helper()
	basePort, release, err := cluster.ReservePorts(1)
	must(t, err)
	t.Cleanup(release)
	s, dir := &service{cell: &cell{t: t}, program: filepath.Join(binaryDir, example.Name)}, t.TempDir()
	s.binarySays(s.program, dir, true, "", "init", append(flags, "--base-port", fmt.Sprint(basePort))...)
	s.deployment, err = config.Load(example, dir)
	must(t, err)
	s.deployment.MarkerDir, s.deployment.Tasks.Deadline.Duration = filepath.Join(dir, "markers"), patience
	if edit != nil {
		edit(s.deployment)
	}
	must(t, s.deployment.Save())
	s.Cluster = cluster.New(s.deployment, cluster.Options{Binary: s.program})
	t.Cleanup(s.shutDown)
	s.client, err = operator.Connect(s.deployment, s.token(), 1)
	must(t, err)
	t.Cleanup(s.client.Close)
	must(t, s.StartAll())
	must(t, s.WaitServing(s.context()))
	return s
}

func (s *service) token() string {
	token, err := access.Token(s.deployment.Dir)
	must(s.t, err)
	return token
}

func (s *service) leader() string {
	name, err := s.Leader(s.context(), "a")
	must(s.t, err)
	return name
}

// actions counts the system's, by the given member of their requests.
func (s *service) actions(system, member string) map[string]int {
	spec, err := s.deployment.System(system)
	must(s.t, err)
	text, _ := os.ReadFile(spec.ActionLog()) // A stand-in that is starting has none.
	counts := map[string]int{}
	for line := range strings.Lines(string(text)) {
		if value := gjson.Get(line, "request."+member); value.Exists() && strings.HasSuffix(line, "\n") {
			counts[value.String()]++
		}
	}
	return counts
}

func (s *service) awaitActions(system, member string, count int) {
	s.t.Helper()
	eventually(s.t, func() error {
		if got := len(s.actions(system, member)); got < count {
			return fmt.Errorf("%s has performed %d of %d", system, got, count)
		}
		return nil
	})
}

func (s *service) run(succeeds bool, phrase, command string, args ...string) {
	s.t.Helper()
	s.binarySays(s.program, s.deployment.Dir, succeeds, phrase, command, args...)
}

// backUp returns what loses the replicas' disks, and starts them from that backup.
func (s *service) backUp() (restore func()) {
	place := "file://" + s.t.TempDir()
	s.run(true, "", "backup", "--to", place)
	return func() {
		s.kill(s.named(false)...)
		for _, member := range s.deployment.Cells[0].Replicas {
			must(s.t, os.RemoveAll(member.Data))
		}
		s.run(true, "", "restore", "--from", place)
		s.restart(s.named(false)...)
	}
}

// unfence gives the stand-ins' logs.
func (s *service) unfence(succeeds bool, phrase string, flags ...string) {
	s.t.Helper()
	for _, system := range s.deployment.Systems {
		if system.Standin != nil {
			flags = append(flags, "--log", system.Name+"="+system.ActionLog())
		}
	}
	s.run(succeeds, phrase, "unfence", append(flags, "a", "--why", "a drill", "--tokens-checked")...)
}

// A chain is checkout, which is told only of the replica a1 of payments.
type chain struct {
	checkout, payments *service
	// tokenFile is checkout's copy.
	tokenFile string
}

// shortHorizon shortens the wait that follows a restore.
func shortHorizon(d *config.Deployment) { d.Tasks.Ahead.Duration = 10 * time.Second }

func startChain(t *testing.T, editPayments func(*config.Deployment)) *chain {
	t.Helper()
	takeTurn(t)
	must(t, buildExamples())
	c := &chain{tokenFile: filepath.Join(t.TempDir(), "token")}
	c.payments = newService(t, outline("payments", once.Words{Tenant: "merchant", Task: "payment", Subject: "payer"}, "fraud", "card", "ledger"), editPayments)
	must(t, os.WriteFile(c.tokenFile, []byte(c.payments.token()+"\r\n"), 0o600))
	c.checkout = newService(t, outline("checkout", once.Words{Tenant: "shop", Task: "purchase", Subject: "buyer"}, "payments", "warehouse"), shortHorizon, "--outside",
		fmt.Sprintf("payments=%s,once,token=%s,ca=%s", c.payments.member("a1").API, c.tokenFile, keys.CAFile(c.payments.deployment.Dir)))
	return c
}

// buy gives each purchase accounts of its own, and returns what it ends as.
func (c *chain) buy(ctx context.Context, buyer string, cents int) (onceclient.Record, error) {
	task, err := onceclient.Submit(ctx, c.checkout.client, "corner", buyer, map[string]any{"buyer": buyer, "seller": "of-" + buyer, "cents": cents, "made_at": time.Now()})
	return task.Record, err
}

func (c *chain) mustBuy(buyer string) {
	c.checkout.t.Helper()
	if record, err := c.buy(c.checkout.context(), buyer, 100); err != nil || record.State != "shipped" {
		c.checkout.t.Fatalf("the purchase of %s gave %s (%v)", buyer, record.JSON, err)
	}
}

func TestAChainActsOnceThroughTheLossOfLeadersShimsAndTheNamedReplica(t *testing.T) {
	c := startChain(t, nil)
	checkout, payments := c.checkout, c.payments
	// Purchases go on until the last fault. Payments rejects an amount that ends in 13.
	var buying sync.WaitGroup
	var ends sync.Map
	faulting, faultsEnd := context.WithCancel(t.Context())
	defer buying.Wait()
	defer faultsEnd()
	buying.Go(func() {
		for i := 0; faulting.Err() == nil; i++ {
			buying.Go(func() {
				record, err := c.buy(checkout.context(), fmt.Sprint("b", i), 110+i%5)
				if want := map[bool]onceclient.State{true: "rejected", false: "shipped"}[i%5 == 3]; err != nil || record.State != want {
					t.Errorf("purchase %d should be %s, and gave %s (%v)", i, want, record.JSON, err)
				}
				ends.Store(fmt.Sprint("b", i), record)
			})
			time.Sleep(20 * time.Millisecond)
		}
	})
	crash := func(s *service, names ...string) { s.kill(names...); s.restart(names...) }
	for _, fault := range []func(){
		func() { crash(checkout, checkout.leader()) },
		func() { crash(payments, payments.leader()) },
		func() { crash(checkout, "shim-payments", "shim-warehouse") },
		func() { crash(payments, "shim-fraud", "shim-card", "shim-ledger") },
		func() {
			must(t, payments.WaitServing(payments.context()))
			payments.kill("a1", map[bool]string{true: "a2", false: payments.leader()}[payments.leader() == "a1"])
		},
		func() { crash(checkout, "shim-payments", checkout.leader()) },
		func() {},
	} {
		checkout.awaitActions("warehouse", "to", len(checkout.actions("warehouse", "to"))+30)
		payments.awaitActions("card", "account", len(payments.actions("card", "account"))+10)
		fault()
	}
	faultsEnd()
	buying.Wait()

	charges, postings, parcels, shipped := payments.actions("card", "account"), payments.actions("ledger", "account"), checkout.actions("warehouse", "to"), 0
	for key, value := range ends.Range {
		buyer, record, want := key.(string), value.(onceclient.Record), 0
		if record.State == "shipped" {
			want, shipped = 1, shipped+1
		}
		if got := []int{charges[buyer], postings[buyer], postings["of-"+buyer], parcels[buyer]}; slices.Min(got) != want || slices.Max(got) != want {
			t.Errorf("%s has these charges, debits, credits and parcels: %v", record.JSON, got)
		}
		reply := record.Replies["payments"]
		payment, err := payments.client.Record(payments.context(), "corner", gjson.GetBytes(reply, "payment_id").Str)
		if err != nil || gjson.GetBytes(reply, "@ugly").Raw != gjson.GetBytes(payment.JSON, "@ugly").Raw {
			t.Errorf("the reply %s is not the record %s (%v)", reply, payment.JSON, err)
		}
	}
	if len(charges) != shipped || len(parcels) != shipped {
		t.Errorf("%d purchases were shipped, with %d charges and %d parcels", shipped, len(charges), len(parcels))
	}
	for _, s := range []*service{checkout, payments} {
		doubts, err := s.client.Doubts(s.context(), "")
		incidents, otherErr := s.client.Incidents(s.context(), true)
		if len(doubts)+len(incidents) > 0 || errors.Join(err, otherErr) != nil {
			t.Errorf("%s has the doubts %+v and the incidents %+v (%v, %v)", s.program, doubts, incidents, err, otherErr)
		}
	}
	if found, _ := exec.Command("grep", "-rlF", "-e", payments.token(), checkout.deployment.Dir).Output(); len(found) > 0 {
		t.Errorf("the token of payments is in %s", found)
	}
}

// loseReply leaves a purchase in doubt, with its shim down, and returns once its payment has ended.
func (c *chain) loseReply(buyer string, cents int) {
	t := c.checkout.t
	c.mustBuy("first")
	must(t, c.payments.Pause("standin-fraud"))
	go func() { _, _ = c.buy(t.Context(), buyer, cents) }()
	for _, ends := range []bool{false, true} {
		eventually(t, func() error {
			page, err := onceclient.List[json.RawMessage](c.payments.context(), c.payments.client, "corner", onceclient.ListQuery{Subject: buyer})
			if err != nil || len(page.Records) != 1 || page.Records[0].State.Final() != ends {
				return fmt.Errorf("payments has %+v (%v)", page, err)
			}
			return nil
		})
		if !ends {
			c.checkout.kill("shim-payments")
			must(t, c.payments.Resume("standin-fraud"))
		}
	}
}

// wantLeftToAPerson brings the shim back to a service that has no record of the purchase's payment.
func (c *chain) wantLeftToAPerson(buyer string) {
	t := c.checkout.t
	c.checkout.restart("shim-payments")
	eventually(t, func() error {
		doubts, err := c.checkout.client.DoubtsOf(c.checkout.context(), "corner", buyer)
		if err != nil || len(doubts) != 1 || !doubts[0].AddressChanged {
			return fmt.Errorf("the doubts are %+v (%v)", doubts, err)
		}
		return nil
	})
	c.mustBuy("last")
	if screened := c.payments.actions("fraud", "account")[buyer]; screened != 1 {
		t.Errorf("its payment ran %d times", screened)
	}
}

func TestACallWhoseRecordHasExpiredAtTheCalleeIsNotVoid(t *testing.T) {
	c := startChain(t, func(d *config.Deployment) {
		d.Tasks.Window.Duration, d.Tasks.Ahead.Duration, d.Tasks.Deadline.Duration, d.Tasks.Retention.Duration = 10*time.Second, time.Second, 10*time.Second, 21*time.Second
	})
	c.loseReply("ann", 100)
	eventually(t, func() error {
		page, err := onceclient.List[json.RawMessage](c.payments.context(), c.payments.client, "corner", onceclient.ListQuery{})
		if err != nil || len(page.Records) > 0 {
			return fmt.Errorf("payments has %+v (%v)", page, err)
		}
		return nil
	})
	c.wantLeftToAPerson("ann")
}

// The payment is rejected, so no log of a system that changes something can bring it back.
func TestACallThatARestoredCalleeHasForgottenIsNotVoid(t *testing.T) {
	c := startChain(t, shortHorizon)
	restore := c.payments.backUp()
	c.loseReply("ann", 113)
	restore()
	c.payments.unfence(true, "")
	c.wantLeftToAPerson("ann")
}

func TestARestoredCallerGoesOnOnlyOnItsOperatorsWord(t *testing.T) {
	c := startChain(t, nil)
	c.mustBuy("kept")
	restore := c.checkout.backUp()
	c.mustBuy("lost")
	restore()
	empty := filepath.Join(t.TempDir(), "empty")
	must(t, os.WriteFile(empty, nil, 0o600))
	flags := []string{"--log", "payments=" + empty, "--despite", "payments:unmarked", "--despite", "payments:witnessed"}
	c.checkout.unfence(false, "payments:unlogged", flags...)
	c.checkout.unfence(true, "", append(flags, "--despite", "payments:unlogged")...)
	c.mustBuy("new")
	if record, err := c.buy(c.checkout.context(), "lost", 100); err == nil {
		t.Errorf("the forgotten purchase was taken again, as %s", record.JSON)
	}
	if got, want := c.payments.actions("card", "account"), (map[string]int{"kept": 1, "lost": 1, "new": 1}); !maps.Equal(got, want) {
		t.Errorf("the charges are %v", got)
	}
}

func TestAChainNamesAWrongTokenOrAuthorityAndTakesUpTheRightOne(t *testing.T) {
	c := startChain(t, nil)
	checkout, payments := c.checkout, c.payments.deployment
	try := func(succeeds bool, phrase string, cents int) {
		t.Helper()
		request := fmt.Sprintf(`{"payer": "ann", "payee": "bob", "cents": %d, "made_at": %q}`, cents, time.Now().Format(time.RFC3339))
		checkout.run(succeeds, phrase, "try", "--system", "payments", "--for", "corner", "--perform", "--patience", "1m", request)
	}
	useToken := func(name string, roles ...access.Role) {
		token, err := access.Issue(payments.App, payments.Dir, name, []string{"corner"}, roles)
		must(t, err)
		eventually(t, func() error {
			client, err := operator.Connect(payments, token, 1)
			must(t, err)
			defer client.Close()
			for _, member := range payments.Cells[0].Replicas {
				err = errors.Join(err, client.DoAt(t.Context(), member.URL(), "GET", "/v1/placement", nil, nil))
			}
			return err
		})
		must(t, os.WriteFile(c.tokenFile, []byte(token), 0o600))
	}
	useToken("blind", access.Submitting)
	try(false, "both to submit and to read", 100)

	must(t, os.WriteFile(c.tokenFile, []byte("mistaken"), 0o600))
	checkout.kill("shim-payments")
	checkout.restart("shim-payments")
	checkout.awaitLogged("shim-payments", "does not take the token in "+c.tokenFile)
	useToken("checkout", access.Submitting, access.Reading)
	c.mustBuy("cho")
	try(true, "Nothing was found wrong", 100)
	try(false, "1 to 50,000 cents", 0)

	system, err := checkout.deployment.System("payments")
	must(t, err)
	system.TLS.CA = keys.CAFile(checkout.deployment.Dir)
	must(t, checkout.deployment.Save())
	try(false, "certificate signed by unknown authority", 100)
}
