package engine_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
)

func TestACellsLostTimeIsNotThatOfAHospitalWhichCameLater(t *testing.T) {
	a, b := twoCells(t)
	first, second := a.Order("o1", "ann", "aspirin"), a.Order("o2", "bob", "aspirin")
	a.Tick(2 * time.Second)
	b.Tick(2 * time.Second)
	forgetAndGoOn(t, b)
	move(t, a, b)
	b.Dispense(first)

	a, b = twoCells(t)
	a.Tick(2 * time.Second)
	b.Tick(2 * time.Second)
	forgetAndGoOn(t, a)
	move(t, a, b)
	move(t, b, a)
	wantRefusal(t, a, second, engine.TooOld)
}
