package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"meridian/internal/identity/token"
)

func as(t *testing.T, tenant string) context.Context {
	return WithCaller(t.Context(), token.Claims{Tenant: tenant, Subject: "ann", Role: token.Deploy})
}

func TestAPlaceGoesToTheAccountThatHoldsFewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, given := newTurns(2, 2), make(chan string, 20)
		var held []func()
		for range 2 {
			done, _ := pool.take(as(t, "acme"))
			held = append(held, done)
		}
		for _, tenant := range []string{"acme", "acme", "acme", "zeta"} {
			go func() {
				if _, err := pool.take(as(t, tenant)); err == nil {
					given <- tenant
				}
			}()
			synctest.Wait()
		}
		for i, want := range []string{"zeta", "acme"} {
			held[i]()
			held[i]()
			if synctest.Wait(); len(given) != 1 || <-given != want {
				t.Fatalf("place %d did not go to %s alone", i, want)
			}
		}
	})
}

func TestATurnLastsUntilTheRouterLetsGoOrASecondHasPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := New(Config{}), time.Now()
		hangUp := func(tenant string) (letGo func(), err error) {
			ctx, done, err := s.Admit(as(t, tenant), "Top")
			if err != nil {
				return nil, err
			}
			defer done()
			return holdOf(ctx)(), nil
		}
		for range turnsPerAccount - 1 {
			hangUp("acme")
		}
		letGo, _ := hangUp("acme")
		letGo()
		hangUp("acme")
		if hangUp("zeta"); time.Since(began) != 0 {
			t.Errorf("requests that had room waited %v", time.Since(began))
		}
		if hangUp("acme"); time.Since(began) != longestTurn {
			t.Errorf("one too many waited %v", time.Since(began))
		}
		ends := make(chan error)
		for range 1000 {
			go func() { _, err := hangUp("acme"); ends <- err }()
		}
		refused := 0
		for range 1000 {
			if connect.CodeOf(<-ends) == connect.CodeResourceExhausted {
				refused++
			}
		}
		if refused < 800 {
			t.Errorf("%d of 1,000 were refused", refused)
		}
	})
}
