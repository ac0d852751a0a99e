package token

import (
	"encoding/base64"
	"fmt"
	"reflect"
	"testing"
	"time"
)

// H4200.
func TestATokenHasOneSpelling(t *testing.T) {
	key, signer := NewKey(), signersOfEachKind(t)[0]
	own := sign(t, key, Claims{Subject: "ada", Role: Call, Expires: now.Add(time.Hour)})
	users, _ := signer.Sign(alice(now), now)
	for _, extra := range []string{"", "\n", "\r", "\r\n\n", "=", " "} {
		for _, fromEnd := range []int{0, 5} {
			respell := func(token string) string { return token[:len(token)-fromEnd] + extra + token[len(token)-fromEnd:] }
			if _, err := key.Verify(respell(own), now); (err == nil) != (extra == "") {
				t.Errorf("the grid's token with %q: %v", extra, err)
			}
			if _, err := VerifyUser(respell(users), now, acmeHas(signer)); (err == nil) != (extra == "") {
				t.Errorf("a user's token with %q: %v", extra, err)
			}
		}
	}
}

// signClaims signs alice's token, with further members in her grant and after her claims.
func signClaims(s *UserSigner, inGrant, after string) string {
	encode := base64.RawURLEncoding.EncodeToString
	claims := fmt.Appendf(nil, `{"iss":"acme","sub":"alice","exp":%d,"allow":[{"address":"acme:a","methods":["get"]%s}]%s}`, now.Unix()+60, inGrant, after)
	text := encode([]byte(`{"alg":"EdDSA","kid":"k"}`)) + "." + encode(claims)
	signature, _ := s.method.Sign(text, s.private)
	return text + "." + encode(signature)
}

// H4201.
func TestAClaimIsKnownOnlyByItsExactName(t *testing.T) {
	s := signersOfEachKind(t)[0]
	want, err := VerifyUser(signClaims(s, "", ""), now, acmeHas(s))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ inGrant, after string }{
		{after: `,"Sub":"bob"`}, {after: `,"ſub":"bob"`}, {after: `,"EXP":1800003600`}, {after: `,"ISS":"zeta"`}, {after: `,"Rate":"gold"`},
		{after: `,"Allow":[{"address":"acme:other"}]`}, {after: `,"inFlight":5,"in-flight":5`}, {after: `,"name":"\ud800"`}, {inGrant: `,"Methods":["*"]`},
	} {
		if got, err := VerifyUser(signClaims(s, c.inGrant, c.after), now, acmeHas(s)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%+v: got %+v, %v", c, got, err)
		}
	}
	for _, twice := range []string{`,"sub":"bob"`, `,"\u0073ub":"bob"`, `,"allow":[{"address":"acme:other"}]`} {
		if got, err := VerifyUser(signClaims(s, "", twice), now, acmeHas(s)); err == nil {
			t.Errorf("%s: got %+v", twice, got)
		}
	}
}

// L4009.
func TestABearerReadsTheIdentityThatAGatewayFinds(t *testing.T) {
	key, s := NewKey(), signersOfEachKind(t)[0]
	for _, c := range []Claims{{}, {Tenant: "acme"}, {Tenant: "acme", Service: "acme:cart"}, {Tenant: "acme", Service: "acme:cart@a"}} {
		c.Subject, c.Role, c.Expires = "alice", Call, now.Add(time.Hour)
		if got := IdentityOf(sign(t, key, c)); got != c.Identity() {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
	for _, after := range []string{"", `,"tenant":"zeta","service":"acme:cart@a"`, `,"role":["admin"]`} {
		secret := signClaims(s, "", after)
		if c, err := VerifyUser(secret, now, acmeHas(s)); err != nil || IdentityOf(secret) != c.Identity() {
			t.Errorf("%s: got %+v, %v", after, IdentityOf(secret), err)
		}
	}
}
