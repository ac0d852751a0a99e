package token

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"meridian/internal/protocol/grid"
)

var now = time.Unix(1_800_000_000, 0)

func sign(t testing.TB, key Key, c Claims) string {
	token, err := key.Sign(c)
	if err != nil {
		t.Fatal(err)
	}
	return token
}

func TestATokenSaysWhatWasSigned(t *testing.T) {
	key, err := ParseKey(NewKey().Encode())
	if err != nil {
		t.Fatal(err)
	}
	want := Claims{ID: "id", Subject: "ada", Role: View, Expires: now.Add(time.Hour), Rate: 5, InFlight: 7}
	if got, err := key.Verify(sign(t, key, want), now); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	if _, err := key.Verify(sign(t, key, want), want.Expires); !errors.Is(err, ErrExpired) {
		t.Fatalf("at its expiry: %v", err)
	}
}

func TestForgeriesAreInvalid(t *testing.T) {
	key := NewKey()
	claims := Claims{ID: "id", Subject: "ada", Role: Call, Expires: now.Add(time.Hour)}
	weak := strings.Split(sign(t, key, claims), ".")
	claims.Role = Operate
	strong := strings.Split(sign(t, NewKey(), claims), ".")
	body := jwt.MapClaims{"iss": issuer, "jti": "id", "sub": "ada", "role": "operate", "exp": claims.Expires.Unix()}
	unsigned, _ := jwt.NewWithClaims(jwt.SigningMethodNone, body).SignedString(jwt.UnsafeAllowNoneSignatureType)
	delete(body, "exp")
	endless, _ := jwt.NewWithClaims(jwt.SigningMethodHS256, body).SignedString([]byte(key))
	for name, token := range map[string]string{
		"another grid's": strings.Join(strong, "."),
		"promoted":       weak[0] + "." + strong[1] + "." + weak[2],
		"unsigned":       unsigned,
		"endless":        endless,
		"empty":          "",
	} {
		if _, err := key.Verify(token, now); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := Key(nil).Sign(claims); err == nil {
		t.Error("an empty key signs")
	}
}

func TestEachRoleIncludesThoseBeforeIt(t *testing.T) {
	for i, role := range roles {
		for j, needed := range roles {
			if role.Allows(needed) != (i >= j && (role != View || needed != Call)) {
				t.Errorf("%s allows %s: %t", role, needed, role.Allows(needed))
			}
		}
		if role.Allows("") || Role("root").Allows(role) || Role("root").Allows(Any) || Any.Allows(role) || !role.Allows(Any) {
			t.Errorf("an unknown role counts beside %s", role)
		}
	}
}

func TestSessionsBelongToTheirSubject(t *testing.T) {
	a, renewed, ab := Claims{ID: "1", Subject: "a"}, Claims{ID: "2", Subject: "a"}, Claims{Subject: "ab"}
	if a.Session([]byte("s")) != renewed.Session([]byte("s")) {
		t.Error("a session doesn't outlive its token")
	}
	if a.Session([]byte("s")) == ab.Session([]byte("s")) || a.Session([]byte("bs")) == ab.Session([]byte("s")) {
		t.Error("two subjects share a session")
	}
}

func FuzzVerify(f *testing.F) {
	key := Key(strings.Repeat("k", keyBytes))
	valid := sign(f, key, Claims{ID: "id", Subject: "ada", Role: Call, Expires: now.Add(time.Hour)})
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Fuzz(func(t *testing.T, token string) {
		// Base64 skips line breaks, which no HTTP header holds.
		if _, err := key.Verify(token, now); err == nil && strings.NewReplacer("\r", "", "\n", "").Replace(token) != valid {
			t.Fatalf("accepted %q", token)
		}
	})
}

func TestAKeyNamesAllThatWentBeforeIt(t *testing.T) {
	for _, first := range []Key{NewKey(), append(NewKey(), NewKey()[:13]...)} {
		second := first.Next()
		third, err := ParseKey(second.Next().Encode())
		if err != nil || first.Ended() != nil || !slices.Equal(third.Ended(), []string{first.ID(), second.ID()}) {
			t.Error(first.Ended(), third.Ended(), err)
		}
	}
}

func TestATokenForOneInstanceHasSessionsOfItsOwn(t *testing.T) {
	session := func(service string) grid.SessionID {
		return (&Claims{ID: NewID(), Subject: "kiosk", Service: service}).Session([]byte("name"))
	}
	first := session("op@a")
	if session("") != session("op") || session("op@a") != first {
		t.Error("a new token has lost its subject's sessions")
	}
	for _, other := range []string{"", "op@b"} {
		if session("op@a").Subject() == session(other).Subject() {
			t.Errorf("tokens for op@a and for %q count as one subject", other)
		}
	}
}
