package config_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/pharmacy"
)

func TestAConfigurationIsOfferedUntilItIsTakenUp(t *testing.T) {
	d, err := layout.Init(pharmacy.Definition, t.TempDir(), layout.Options{})
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		offers := 0
		d.Follow(ctx, func(*config.Deployment) error {
			if offers++; offers < 3 {
				return errors.New("its mapping has yet to come")
			}
			return nil
		})
		if offers != 3 {
			t.Errorf("it was offered %d times", offers)
		}
	})
}
