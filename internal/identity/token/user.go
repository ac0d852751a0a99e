package token

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"

	"meridian/internal/protocol/grid"
)

// A user's token is signed by a tenant, with a key whose public half the registry has. Nothing lists such tokens, so only two things
// end one: its expiry, and the removal of its key. Its role is always Call. See journal/users-tokens.md.

const (
	// MaxUserLife is how far ahead a user's token may expire.
	MaxUserLife = 24 * time.Hour
	// A user's limits, if its token gives none. They are far above what a person needs, and far below what a service can take.
	DefaultUserRate, DefaultUserInFlight = 100, 100

	// signersLead is how far a tenant's clock may be ahead of a gateway's.
	signersLead = time.Minute
	maxGrants   = 32
	everything  = "*"
)

// ErrUnknownSigner doesn't say whether the tenant or the key is unknown, or the signature wrong: that would show which tenants exist.
var ErrUnknownSigner = errors.New(`the token was not signed by a key that its tenant has in force: check its "iss", "kid" and "alg" against "meridian user-key list"`)

// A Grant allows some methods and topics, at one address or at all that have a prefix.
// An address has no wildcard, so no user can widen a token by its choice of a name.
type Grant struct {
	Address string   `json:"address,omitempty"`
	Prefix  string   `json:"prefix,omitempty"`
	Methods []string `json:"methods,omitempty"` // of calls and queries; "*" is all
	Topics  []string `json:"topics,omitempty"`  // likewise
}

func (g *Grant) covers(address []byte) bool {
	if g.Prefix == "" {
		return g.Address == string(address)
	}
	return len(address) >= len(g.Prefix) && g.Prefix == string(address[:len(g.Prefix)])
}

func lists(names []string, name []byte) bool {
	return slices.ContainsFunc(names, func(n string) bool { return n == everything || n == string(name) })
}

// IsUser reports whether a tenant has signed the token, and not the grid.
func (c *Claims) IsUser() bool { return c.Grants != nil }

func (c *Claims) grants(address []byte, has func(*Grant) bool) bool {
	for i := range c.Grants {
		if g := &c.Grants[i]; g.covers(address) && has(g) {
			return true
		}
	}
	return false
}

// CheckMethod is CheckService for one method.
func (c *Claims) CheckMethod(address, method []byte) error {
	if !c.IsUser() {
		return c.CheckService(address)
	} else if !c.grants(address, func(g *Grant) bool { return lists(g.Methods, method) }) {
		return fmt.Errorf("this user's token doesn't allow the method %q of %q", method, address)
	}
	return nil
}

// CheckTopic is CheckService for one topic.
func (c *Claims) CheckTopic(address, topic []byte) error {
	if !c.IsUser() {
		return c.CheckService(address)
	} else if !c.grants(address, func(g *Grant) bool { return lists(g.Topics, topic) }) {
		return fmt.Errorf("this user's token doesn't allow the topic %q of %q", topic, address)
	}
	return nil
}

// A User is what a tenant says in a user's token.
type User struct {
	Tenant  string
	Subject string    // what handlers get from CallerSubject. Its sessions outlive the token
	Expires time.Time // at most 24 hours from now
	Allow   []Grant
	// Rate and InFlight are its requests a second and its unanswered calls, at each gateway. 0 is 100.
	Rate, InFlight int
	// KeyID is needed only if the key was added under an id of the tenant's choice.
	KeyID string
}

func (u *User) check() error {
	switch {
	case grid.CheckTenant(u.Tenant) != nil:
		return grid.CheckTenant(u.Tenant)
	case u.Subject == "" || len(u.Subject) > MaxSubjectBytes || strings.ContainsRune(u.Subject, utf8.RuneError):
		// JSON turns all that isn't text into that one character, and so could make one subject of two.
		return fmt.Errorf(`a user's token needs a subject ("sub"): text of 1 to %d bytes`, MaxSubjectBytes)
	case u.Expires.IsZero():
		return errors.New(`a user's token needs an expiry ("exp")`)
	case u.Rate < 0 || u.InFlight < 0:
		return errors.New("a token's limits can't be negative")
	case len(u.Allow) == 0 || len(u.Allow) > maxGrants:
		return fmt.Errorf(`a user's token needs a list of 1 to %d grants ("allow")`, maxGrants)
	}
	for _, g := range u.Allow {
		switch target := g.Address + g.Prefix; {
		case (g.Address == "") == (g.Prefix == ""):
			return errors.New(`each grant has either an "address" or a "prefix"`)
		case grid.Prefix(target) != u.Tenant:
			return fmt.Errorf("a user's token can allow only its tenant's addresses, which begin with %q, and not %.128q", u.Tenant+":", target)
		case strings.Contains(target, everything):
			return fmt.Errorf(`%.128q is no address: for all that begin alike, give a "prefix" with no *`, target)
		case len(g.Methods)+len(g.Topics) == 0:
			return fmt.Errorf(`the grant for %.128q has no "methods" and no "topics": "*" in either list is all`, target)
		}
	}
	return nil
}

func (u *User) checkLife(now time.Time) error {
	if u.Expires.After(now.Add(MaxUserLife + signersLead)) {
		return fmt.Errorf(`a user's token may expire at most %.0f hours from now ("exp" counts seconds)`, MaxUserLife.Hours())
	}
	return nil
}

type userPayload struct {
	jwt.RegisteredClaims
	Allow    []Grant `json:"allow"`
	Rate     int     `json:"rate,omitempty"`
	InFlight int     `json:"in_flight,omitempty"`
}

// Sign makes a user's token.
func (s *UserSigner) Sign(u User, now time.Time) (string, error) {
	if err := cmp.Or(u.check(), u.checkLife(now)); err != nil {
		return "", err
	}
	registered := jwt.RegisteredClaims{Issuer: u.Tenant, Subject: u.Subject, ExpiresAt: jwt.NewNumericDate(u.Expires)}
	unsigned := jwt.NewWithClaims(s.method, userPayload{registered, u.Allow, u.Rate, u.InFlight})
	unsigned.Header["kid"] = cmp.Or(u.KeyID, s.Fingerprint())
	signed, err := unsigned.SignedString(s.private)
	if len(signed) > maxTokenBytes {
		return "", errTooLong(signed)
	}
	return signed, err
}

func errTooLong(token string) error {
	return fmt.Errorf("the token has %d bytes, and the limit is %d", len(token), maxTokenBytes)
}

// userParser leaves the claims to VerifyUser: the library has one leeway for all times, and an expiry gets none.
var userParser = jwt.NewParser(jwt.WithStrictDecoding(), jwt.WithoutClaimsValidation(),
	jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg(), jwt.SigningMethodES256.Name, jwt.SigningMethodRS256.Name}))

// VerifyUser returns the claims of a token that a tenant has signed. Its function finds a tenant's key by the id, or returns nil.
// The error is ErrInvalid if this is no user's token at all.
func VerifyUser(token string, now time.Time, keyOf func(tenant, id string) *UserKey) (Claims, error) {
	if len(token) > maxTokenBytes {
		return Claims{}, errTooLong(token)
	} else if !wellSpelled(token) {
		return Claims{}, ErrInvalid
	}
	var p userPayload
	failure := ErrInvalid
	parsed, err := userParser.ParseWithClaims(token, &p, func(t *jwt.Token) (any, error) {
		id, _ := t.Header["kid"].(string)
		failure = ErrUnknownSigner
		if key := keyOf(p.Issuer, id); key != nil && key.method == t.Method {
			return key.public, nil
		}
		return nil, failure
	})
	if failure == ErrInvalid && parsed != nil && parsed.Header["kid"] != nil && errors.Is(err, jwt.ErrTokenMalformed) {
		return Claims{}, fmt.Errorf("%.300s", err) // such as a claim of the wrong type
	} else if err != nil {
		return Claims{}, failure
	}
	u := User{Tenant: p.Issuer, Subject: p.Subject, Allow: p.Allow, Rate: p.Rate, InFlight: p.InFlight}
	if p.ExpiresAt != nil {
		u.Expires = p.ExpiresAt.Time
	}
	switch err := cmp.Or(u.check(), u.checkLife(now)); {
	case err != nil:
		return Claims{}, err
	case !now.Before(u.Expires):
		return Claims{}, ErrExpired
	case p.NotBefore != nil && p.NotBefore.After(now.Add(signersLead)):
		return Claims{}, errors.New(`the token is not valid yet ("nbf")`)
	case len(p.Audience) > 0 && !slices.Contains(p.Audience, issuer):
		return Claims{}, fmt.Errorf(`the token is meant for others: its "aud", if it has one, must name %q`, issuer)
	case parsed.Header["crit"] != nil:
		return Claims{}, errors.New(`the token needs extensions ("crit") that a gateway doesn't know`)
	}
	return Claims{
		Subject: u.Subject, Tenant: u.Tenant, Role: Call, Expires: u.Expires, Grants: u.Allow,
		Rate: cmp.Or(u.Rate, DefaultUserRate), InFlight: min(cmp.Or(u.InFlight, DefaultUserInFlight), DefaultInFlight),
	}, nil
}
