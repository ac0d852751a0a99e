package token

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func signerOf(t testing.TB, private crypto.Signer) *UserSigner {
	der, _ := x509.MarshalPKCS8PrivateKey(private)
	s, err := ParseUserSigner(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func signersOfEachKind(t testing.TB) []*UserSigner {
	_, edwards, _ := ed25519.GenerateKey(nil)
	p256, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	rsa2048, _ := rsa.GenerateKey(rand.Reader, 2048)
	return []*UserSigner{signerOf(t, edwards), signerOf(t, p256), signerOf(t, rsa2048)}
}

// acmeHas gives the tenant acme one key, with the id "k".
func acmeHas(s *UserSigner) func(string, string) *UserKey {
	return func(tenant, id string) *UserKey {
		if tenant == "acme" && id == "k" {
			return s.UserKey
		}
		return nil
	}
}

func alice(now time.Time) User {
	return User{Tenant: "acme", Subject: "alice", KeyID: "k", Expires: now.Add(time.Minute), Allow: []Grant{{Address: "acme:cart@alice", Methods: []string{"add"}}}}
}

// The tokens here are made as a tenant's own library would make them.
func TestOnlyASoundUsersTokenIsAccepted(t *testing.T) {
	now, others := time.Unix(1_800_000_000, 0), signersOfEachKind(t)
	for i, s := range signersOfEachKind(t) {
		grant := func(key, value string) []any { return []any{map[string]any{key: value, "methods": []string{"*"}}} }
		sound := jwt.MapClaims{"iss": "acme", "sub": "alice", "exp": now.Unix() + 1, "allow": grant("address", "acme:a")}
		signWith := func(method jwt.SigningMethod, key any, changes jwt.MapClaims) string {
			claims := maps.Clone(sound)
			unsigned := jwt.NewWithClaims(method, claims)
			unsigned.Header["kid"] = "k"
			for name, value := range changes {
				if claims[name] = value; name == "kid" || name == "crit" {
					unsigned.Header[name] = value
				}
			}
			signed, err := unsigned.SignedString(key)
			if err != nil {
				t.Fatal(err)
			}
			return signed
		}
		with := func(name string, value any) string { return signWith(s.method, s.private, jwt.MapClaims{name: value}) }
		for _, secret := range []string{with("role", "operate"), with("pass", true), with("aud", "meridian"), with("nbf", now.Unix()+30), with("exp", now.Unix()+86400)} {
			c, err := VerifyUser(secret, now, acmeHas(s))
			if err != nil || c.Role != Call || c.Pass || c.Caller().Operator() || string(c.Caller().Identity()) != "acme:alice" || c.Rate != 100 || c.InFlight != 100 {
				t.Errorf("%s: %+v, %v", s.Algorithm(), c, err)
			}
		}
		own, bobs := strings.Split(with("sub", "alice"), "."), strings.Split(with("sub", "bob"), ".")
		other := others[(i+1)%len(others)]
		for name, c := range map[string]struct{ secret, phrase string }{
			"forged":                  {signWith(s.method, others[i].private, nil), "not signed by a key"},
			"changed":                 {own[0] + "." + bobs[1] + "." + own[2], "not signed by a key"},
			"without its signature":   {own[0] + "." + own[1] + ".", "not signed by a key"},
			"unsigned":                {signWith(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, nil), "not issued"},
			"HMAC by the public key":  {signWith(jwt.SigningMethodHS256, []byte(s.PEM()), nil), "not issued"},
			"of another algorithm":    {signWith(other.method, other.private, nil), "not signed by a key"},
			"of another tenant":       {with("iss", "zeta"), "not signed by a key"},
			"of another key":          {with("kid", "old"), "not signed by a key"},
			"expired":                 {with("exp", now.Unix()), "expired"},
			"without an expiry":       {with("exp", nil), "needs an expiry"},
			"in milliseconds":         {with("exp", now.UnixMilli()), "at most 24 hours"},
			"early":                   {with("nbf", now.Unix()+61), "not valid yet"},
			"for others":              {with("aud", "billing"), "meant for others"},
			"with extensions":         {with("crit", []string{"x"}), "extensions"},
			"without a subject":       {with("sub", ""), "needs a subject"},
			"with a long subject":     {with("sub", strings.Repeat("a", 129)), "128 bytes"},
			"with a mangled subject":  {with("sub", "a\xff"), "needs a subject"},
			"with a numbered subject": {with("sub", 7), "sub"},
			"without grants":          {with("allow", []any{}), "1 to 32 grants"},
			"for another's service":   {with("allow", grant("address", "zeta:a")), "only its tenant's"},
			"for a wide prefix":       {with("allow", grant("prefix", "acme")), "only its tenant's"},
			"for a user called *":     {with("allow", grant("address", "acme:cart@*")), "is no address"},
			"for no method":           {with("allow", []any{map[string]any{"address": "acme:a"}}), `no "methods"`},
			"with a negative rate":    {with("rate", -1), "negative"},
			"too long":                {with("padding", strings.Repeat("a", 4096)), "the limit is 4096"},
		} {
			if _, err := VerifyUser(c.secret, now, acmeHas(s)); !strings.Contains(fmt.Sprint(err), c.phrase) {
				t.Errorf("%s, %s: %v, want %q", s.Algorithm(), name, err, c.phrase)
			}
		}
	}
}

func TestAUsersTokenAllowsOnlyWhatItGrants(t *testing.T) {
	c := Claims{Grants: []Grant{
		{Address: "acme:cart@al", Methods: []string{"*"}},
		{Prefix: "acme:room@", Methods: []string{"post"}, Topics: []string{"news"}},
		{Address: "acme:ticker", Topics: []string{"*"}},
	}}
	for target, want := range map[string]string{ // whether it may call any method, that method, and follow that topic
		"acme:cart@al add": "true true false", "acme:cart@alice add": "false false false", "acme:cart add": "false false false",
		"acme:room@a post": "true true false", "acme:room@a news": "true false true", "acme:room@a *": "true false false",
		"acme:room#0 post": "false false false", "acme:room post": "false false false", "acme:ticker x": "false false true",
	} {
		text, name, _ := strings.Cut(target, " ")
		address := []byte(text)
		if got := fmt.Sprint(c.CheckService(address) == nil, c.CheckMethod(address, []byte(name)) == nil, c.CheckTopic(address, []byte(name)) == nil); got != want {
			t.Errorf("%s: %s, want %s", target, got, want)
		}
	}
	c.Subject, c.Role, c.Expires = "al", Call, time.Now().Add(time.Hour)
	if _, err := NewKey().Sign(c); err == nil {
		t.Error("the grid has signed a user's token, which would lose its grants")
	}
}

func TestOnlyStrongPublicKeysAreTaken(t *testing.T) {
	public := func(key any) string {
		der, _ := x509.MarshalPKIXPublicKey(key)
		return string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der}))
	}
	private, _ := NewUserSigner()
	s, _ := ParseUserSigner(private)
	weak, _ := rsa.GenerateKey(rand.Reader, 1024)
	p384, _ := ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	for text, phrase := range map[string]string{
		"": "one public key", string(private): "private key", s.PEM() + string(private): "private key", s.PEM() + s.PEM(): "one public key",
		public(weak.Public()): "2048 to 4096", public(p384.Public()): "P-256", strings.Repeat(s.PEM(), 100): "8192 bytes",
	} {
		if _, err := ParseUserKey([]byte(text)); !strings.Contains(fmt.Sprint(err), phrase) {
			t.Errorf("%.60q: %v, want %q", text, err, phrase)
		}
	}
	if k, err := ParseUserKey([]byte("a comment\n" + strings.ReplaceAll(s.PEM(), "\n", "\r\n"))); err != nil || k.PEM() != s.PEM() {
		t.Error(err)
	}
}

func BenchmarkVerifyUser(b *testing.B) {
	for _, s := range signersOfEachKind(b) {
		now := time.Now()
		secret, _ := s.Sign(alice(now), now)
		b.Run(s.Algorithm(), func(b *testing.B) {
			for b.Loop() {
				if _, err := VerifyUser(secret, now, acmeHas(s)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
