package access

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// A fakeLog is a replica that has applied some of its cell's tokens.
type fakeLog struct {
	applied, committed *wire.Tokens
	nowMS, steppedMS   int64
	catchUps           int
}

func (l *fakeLog) Tokens() *wire.Tokens { return l.applied }
func (l *fakeLog) Time() CellTime       { return CellTime{l.nowMS, l.steppedMS} }

func (l *fakeLog) CatchUp() bool {
	if l.catchUps++; l.nowMS != 0 {
		l.applied = l.committed
	}
	return l.nowMS != 0
}

func (l *fakeLog) Offer(_ context.Context, news *wire.Tokens) error {
	l.committed = l.committed.With(news.Tokens...)
	return nil
}

func follow(t *testing.T, dir string, log *fakeLog) *Keeper {
	keeper, err := Load(hospitals, dir)
	succeed(t, err)
	keeper.Follow(log)
	return keeper
}

func wantCheck(t *testing.T, keeper *Keeper, secret string, want error) {
	t.Helper()
	if _, err := keeper.Check(secret); err != want {
		t.Errorf("got %v, want %v", err, want)
	}
}

func TestAReplicaThatIsBehindRefusesNoGoodTokenForGood(t *testing.T) {
	token, secret := NewToken(hospitals, "ward", []string{"h1"}, []Role{Reading})
	log := &fakeLog{committed: new(wire.Tokens).With(token)}
	keeper := follow(t, t.TempDir(), log)

	wantCheck(t, keeper, secret, ErrUnsure)
	log.nowMS = 1 // It is in touch again, and has yet to apply the token.
	wantCheck(t, keeper, secret, nil)
	wantCheck(t, keeper, secret+"x", ErrUnauthorized)

	before := log.catchUps
	wantCheck(t, keeper, secret, nil)
	wantCheck(t, keeper, "guess", ErrUnauthorized)
	if log.catchUps != before {
		t.Error("a known token, or a plain guess, took a trip through the log")
	}
}

func TestAnOldFileBringsNoRevokedTokenBackAndANewOneReachesTheLog(t *testing.T) {
	dir := t.TempDir()
	succeed(t, Init(hospitals, dir))
	log := &fakeLog{committed: must(List(hospitals, dir)).With(Revocation("operator")), nowMS: 1}
	rescue := must(Issue(hospitals, dir, "rescue", []string{AllTenants}, []Role{Admin}))
	keeper := follow(t, dir, log)

	succeed(t, keeper.offer(t.Context()))
	elsewhere := follow(t, t.TempDir(), log)
	for _, keeper := range []*Keeper{elsewhere, keeper} {
		wantCheck(t, keeper, rescue, nil)
		wantCheck(t, keeper, must(Token(dir)), ErrUnauthorized)
	}
}

func TestATokenExpiresByTheCellsTimeAndNotByOneMachinesClock(t *testing.T) {
	dir := t.TempDir()
	token, secret := NewToken(hospitals, "locum", []string{"h1"}, []Role{Reading})
	token.ExpiresMs = time.Now().Add(-time.Hour).UnixMilli()
	must(Record(hospitals, dir, nil, token))
	log := &fakeLog{}
	keeper := follow(t, dir, log)

	for nowMS, want := range map[int64]error{0: ErrUnsure, token.ExpiresMs - 1: nil, token.ExpiresMs: ErrUnauthorized} {
		log.nowMS = nowMS
		wantCheck(t, keeper, secret, want)
	}
}

func TestAStepOfTheClocksNeitherRevivesATokenNorEndsOne(t *testing.T) {
	dir := t.TempDir()
	token, secret := NewToken(hospitals, "locum", []string{"h1"}, []Role{Reading})
	token.ExpiresMs = time.Now().UnixMilli()
	must(Record(hospitals, dir, nil, token))
	for _, test := range []struct {
		pastItsEndMS, steppedMS int64
		want                    error
	}{{-10, -20, ErrUnsure}, {-30, -20, nil}, {10, -20, ErrUnauthorized}, {10, 20, ErrUnsure}, {30, 20, ErrUnauthorized}, {-10, 20, nil}} {
		wantCheck(t, follow(t, dir, &fakeLog{nowMS: token.ExpiresMs + test.pastItsEndMS, steppedMS: test.steppedMS}), secret, test.want)
	}
}

func TestACertificateIsNoBearerToken(t *testing.T) {
	dir, text := t.TempDir(), must(NewCertificate("cpoe"))
	token, _ := NewToken(hospitals, "cpoe", []string{"h1"}, []Role{Submitting})
	succeed(t, BindCertificate(token, text))
	must(Record(hospitals, dir, nil, token))
	keeper := must(Load(hospitals, dir))

	certificate, _ := pem.Decode(text)
	if grant, err := keeper.CheckCertificate(must(x509.ParseCertificate(certificate.Bytes))); err != nil || grant.Name != "cpoe" {
		t.Errorf("got %+v, %v", grant, err)
	}
	wantCheck(t, keeper, string(certificate.Bytes), ErrUnauthorized)
}

func TestAFiledTokenWhoseNameTheLogHasGivenAwayIsComplainedOf(t *testing.T) {
	dir := t.TempDir()
	earlier, _ := NewToken(hospitals, "rescue", []string{AllTenants}, []Role{Admin})
	known := new(wire.Tokens).With(earlier, Revocation("rescue"))
	again := must(Issue(hospitals, dir, "rescue", []string{AllTenants}, []Role{Admin}))
	keeper := follow(t, dir, &fakeLog{applied: known, committed: known, nowMS: 1})

	wantCheck(t, keeper, again, ErrUnauthorized)
	if err := keeper.checkFile(); err == nil || !strings.Contains(err.Error(), `"rescue"`) {
		t.Errorf("got the error %v, want one that names the token", err)
	}
}

func TestWhateverACellHoldsTheFileStaysReadable(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Token){
		"a far expiry":            func(t *wire.Token) { t.ExpiresMs = 1e15 },
		"an expiry before 0":      func(t *wire.Token) { t.ExpiresMs = -1e15 },
		"a far issue":             func(t *wire.Token) { t.Issued.AtMs = 1e15 },
		"an early revocation":     func(t *wire.Token) { t.Revoked = &wire.Signoff{AtMs: -1e15} },
		"control characters":      func(t *wire.Token) { t.Name, t.Issued.By = "\x00\x1b\x7f'\"\\\r\n", "\u0085\u2028\ufeff\ufffd'''\n" },
		"bytes that are not text": func(t *wire.Token) { t.Tenants = []string{"\xff"} },
		"an unknown role":         func(t *wire.Token) { t.Roles = []string{"wizard"} },
	} {
		dir := t.TempDir()
		succeed(t, Init(hospitals, dir))
		token, _ := NewToken(hospitals, "odd", []string{"h1"}, []Role{Reading})
		spoil(token)
		if _, err := Record(hospitals, dir, new(wire.Tokens).With(token), Revocation("operator")); err != nil {
			t.Errorf("%s: %v", name, err)
		} else if keeper, err := Load(hospitals, dir); err != nil {
			t.Errorf("%s: %v", name, err)
		} else {
			wantCheck(t, keeper, must(Token(dir)), ErrUnauthorized)
		}
	}
}

// A fullLog declines any offer that has a token to issue.
type fullLog struct{ *fakeLog }

func (l fullLog) Offer(ctx context.Context, news *wire.Tokens) error {
	if slices.ContainsFunc(news.Tokens, func(token *wire.Token) bool { return token.Revoked == nil }) {
		return errors.New("the list is full")
	}
	return l.fakeLog.Offer(ctx, news)
}

func TestAFilesRevocationReachesALogThatHasNoRoomForItsTokens(t *testing.T) {
	dir := t.TempDir()
	succeed(t, Init(hospitals, dir))
	log := &fakeLog{committed: must(List(hospitals, dir)), nowMS: 1}
	must(Issue(hospitals, dir, "rescue", []string{AllTenants}, []Role{Admin}))
	must(Record(hospitals, dir, nil, Revocation("operator")))
	keeper := must(Load(hospitals, dir))
	keeper.Follow(fullLog{log})

	if keeper.offer(t.Context()) == nil {
		t.Error("nobody was told that the new token was declined")
	}
	if log.committed.Tokens[0].Revoked == nil {
		t.Error("the log lacks the revocation")
	}
}
