package token

import (
	"reflect"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"meridian/internal/protocol/grid"
)

func TestATokenMakesNoWiderOne(t *testing.T) {
	parent := Claims{Tenant: "acme", Role: Deploy, Expires: time.Unix(1000, 0), Rate: 10, InFlight: 20}
	child := Claims{Role: Deploy, Expires: time.Unix(2000, 0)}
	if err := child.Narrow(&parent); err != nil || !reflect.DeepEqual(child, parent) {
		t.Errorf("%+v, %v", child, err)
	}
	for _, wider := range []Claims{{Role: Operate}, {Role: Call, Tenant: "zeta"}, {Role: Call, Rate: 11}, {Role: Call, InFlight: 21}} {
		if wider.Narrow(&parent) == nil {
			t.Errorf("made %+v", wider)
		}
	}
}

func TestNoNameReachesAnotherTenantsSession(t *testing.T) {
	seen := map[grid.SessionID]bool{}
	for _, s := range [][3]string{{"", "ann", "s"}, {"acme", "ann", "s"}, {"zeta", "ann", "s"}, {"", "acme", "\x03anns"}, {"", "acme:ann", "s"}, {"acmea", "nn", "s"}} {
		id := (&Claims{Tenant: s[0], Subject: s[1]}).Session([]byte(s[2]))
		if seen[id] {
			t.Errorf("%q has another's session", s)
		}
		seen[id] = true
	}
}

func TestABuildWithoutTenantsRefusesANarrowToken(t *testing.T) {
	key := NewKey()
	for _, c := range []Claims{{}, {Tenant: "acme"}, {Service: "visits"}} {
		narrow := c.Tenant+c.Service != ""
		c.ID, c.Subject, c.Role, c.Expires = "id", "ann", Call, time.Now().Add(time.Hour)
		secret, _ := key.Sign(c)
		if got, err := key.Verify(secret, time.Now()); err != nil || got.Tenant != c.Tenant || got.Service != c.Service {
			t.Errorf("%+v came back as %+v, %v", c, got, err)
		}
		if _, err := jwt.Parse(secret, func(*jwt.Token) (any, error) { return []byte(key), nil }, jwt.WithIssuer("meridian")); (err != nil) != narrow {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
