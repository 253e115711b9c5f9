package keys

import (
	"crypto/tls"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// replace gives a node a new key, and returns it with the revocation of the earlier ones.
func replace(t *testing.T, dir, name string) (*Identity, []*wire.Revocation) {
	authority := must(LoadAuthority(dir))
	check(t, authority.Issue(name))
	return must(Load(dir, name)), must(authority.RevokeEarlier(name))
}

// stuck keeps an identity on the files that it has, as a thief's copy would be.
func stuck(id *Identity) *Identity {
	id.readAt = time.Now().Add(time.Hour)
	return id
}

func TestARevocationEndsEveryEarlierKeyOfOneNodeAtEitherEnd(t *testing.T) {
	dir, ids := deploy(t)
	first := stuck(ids["a2"])
	second, older := replace(t, dir, "a2")
	stuck(second)
	current, newer := replace(t, dir, "a2")
	check(t, ids["a1"].Learn(newer))
	check(t, ids["a1"].Learn(older)) // An old one that is replayed undoes nothing.

	for key, good := range map[*Identity]bool{first: false, second: false, current: true, ids["shim"]: true} {
		_, calling := connect(t, key.Dialing("a1"), ids["a1"].Accepting())
		_, called := connect(t, ids["a1"].Dialing(key.name), key.Accepting())
		if (calling == nil) != good || (called == nil) != good {
			t.Errorf("%v should be good: %v; but calling gave %v, and being called %v", key.View().Holding(), good, calling, called)
		}
	}
}

func TestOnlyTheAuthorityCanRevoke(t *testing.T) {
	dir, ids := deploy(t)
	genuine := must(must(LoadAuthority(dir)).RevokeEarlier("a2"))[0]
	byANode := &wire.Revocation{Authority: genuine.Authority, Node: "a2", Below: math.MaxUint64}
	byANode.Signature = must(sign(ids["shim"].View().certificates[0], statementOf(byANode)))
	for what, forged := range map[string]*wire.Revocation{
		"signed by a node":      byANode,
		"raised":                {Authority: genuine.Authority, Node: "a2", Below: math.MaxUint64, Signature: genuine.Signature},
		"aimed at another node": {Authority: genuine.Authority, Node: "a1", Below: genuine.Below, Signature: genuine.Signature},
	} {
		if err := ids["a1"].Learn([]*wire.Revocation{forged}); err == nil || len(ids["a1"].View().revoked) > 0 {
			t.Errorf("a revocation that was %s was believed", what)
		}
	}
}

func TestWhatTheThiefOfAnAuthorityRevokedEndsWithThatAuthority(t *testing.T) {
	dir, ids := deploy(t)
	authority := must(LoadAuthority(dir))
	spite := &wire.Revocation{Authority: authorityID(authority.signers[0].Leaf), Node: "a2", Below: math.MaxUint64}
	spite.Signature = must(sign(authority.signers[0], statementOf(spite)))
	check(t, ids["a1"].Learn([]*wire.Revocation{spite}))

	check(t, authority.Add())
	check(t, authority.Switch())
	renewed, _ := replace(t, dir, "a2")
	ids["a1"].readAt = time.Time{}
	if _, err := connect(t, renewed.Dialing("a1"), ids["a1"].Accepting()); err != nil {
		t.Error(err)
	}
}

func TestRevocationsOutliveARestartAndADamagedFileStopsNoShim(t *testing.T) {
	dir, ids := deploy(t)
	old, file := stuck(ids["a2"]), filepath.Join(t.TempDir(), "revoked.json")
	_, revocations := replace(t, dir, "a2")
	check(t, os.WriteFile(file, []byte("damaged"), 0o600))
	stop := ids["shim"].Remember(file)
	check(t, ids["shim"].Learn(revocations))
	stop()

	remembering := must(Load(dir, "shim"))
	defer remembering.Remember(file)()
	check(t, must(LoadAuthority(dir)).Record(revocations))
	for who, client := range map[string]*tls.Config{
		"a shim with its own file":   stuck(remembering).Dialing("a2"),
		"a new node with the bundle": must(Load(dir, "shim")).Dialing("a2"),
		"the operator":               must(Trusting(dir)),
	} {
		client.ServerName = "a2"
		if _, err := connect(t, client, old.Serving()); err == nil || !strings.Contains(err.Error(), "revoked") {
			t.Errorf("%s did not refuse the old key: %v", who, err)
		}
	}
}

func TestTheStepsOfARotationComeInOrderAndSurviveAnInterruption(t *testing.T) {
	dir, _ := deploy(t)
	load := func() *Authority { return must(LoadAuthority(dir)) }
	if load().Switch() == nil || load().Drop() == nil {
		t.Error("a rotation went on that had not begun")
	}
	// Add writes the new key, and is interrupted before the certificate.
	before := must(os.ReadFile(CAFile(dir)))
	check(t, load().Add())
	check(t, os.WriteFile(CAFile(dir), before, 0o600))

	check(t, load().Add())
	if load().Add() == nil || load().Drop() == nil {
		t.Error("a step was taken out of turn")
	}
	check(t, load().Switch())
	check(t, load().Switch())
	check(t, load().Drop())
	if after := must(os.ReadFile(CAFile(dir))); len(must(readRoots(dir))) != 1 || string(after) == string(before) {
		t.Errorf("want only the new authority, got:\n%s", after)
	}
}

func TestADropThatStopsAtEitherWriteIsFinishedByTheNext(t *testing.T) {
	for _, file := range []func(string) string{CAKeyFile, CAFile} {
		dir := t.TempDir()
		must(NewAuthority(dir))
		load := func() *Authority { return must(LoadAuthority(dir)) }
		check(t, load().Add())
		check(t, load().Switch())
		draft := file(dir) + ".new"
		check(t, os.MkdirAll(filepath.Join(draft, "in the way"), 0o700))
		if load().Drop() == nil {
			t.Fatal("the first drop did not stop")
		}
		check(t, os.RemoveAll(draft))
		check(t, load().Drop())
		keys, roots := strings.Count(string(must(os.ReadFile(CAKeyFile(dir)))), "-----BEGIN"), len(must(readRoots(dir)))
		if keys != 1 || roots != 1 {
			t.Errorf("%d keys and %d authorities are left", keys, roots)
		}
	}
}

func TestWhichWrongClocksAndLongOutagesAHandshakeSurvives(t *testing.T) {
	_, ids := deploy(t)
	for _, c := range []struct {
		what  string
		ahead time.Duration
		good  bool
	}{
		{"8 days slow, at a certificate issued just now", -8 * day, true},
		{"360 days slow", -360 * day, true},
		{"8 days fast, after five weeks of being off", (1 + 35 + 8) * day, true},
		{"right, 46 days after the last renewal", 46 * day, false},
	} {
		client, server := ids["a2"].Dialing("a1"), ids["a1"].Accepting()
		client.Time = func() time.Time { return time.Now().Add(c.ahead) }
		server.Time = client.Time
		if _, err := connect(t, client, server); (err == nil) != c.good {
			t.Errorf("a clock that is %s: %v", c.what, err)
		}
	}
}
