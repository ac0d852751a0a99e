// Package token makes and checks the bearer tokens of the public API.
//
// A token is a JSON Web Token, signed with a key that only the gateways and the grid's owner hold. So a
// gateway checks it without asking anyone, and calls flow while the registry is down. The price is that a
// token can't be taken back by forgetting it: the registry lists those that must be turned away.
// A tenant can also sign tokens for its own users: see user.go.
package token

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"

	"meridian/internal/protocol/grid"
)

// A Role says what a token may do.
type Role string

// The roles. Each includes those before it, except that View may not call: it is given to dashboards and wall screens.
const (
	Call    Role = "call"    // call services, and ask where they are
	View    Role = "view"    // read status and metrics
	Deploy  Role = "deploy"  // create services, and upgrade, delete, export and import the subject's own
	Operate Role = "operate" // move services, change the grid, and issue tokens
)

// Any is no token's role. It is what is needed for something that all of them allow.
const Any Role = "any"

var roles = []Role{Call, View, Deploy, Operate}

// ParseRole checks the name of a role.
func ParseRole(s string) (Role, error) {
	if !slices.Contains(roles, Role(s)) {
		return "", fmt.Errorf("%q is not a role: give call, view, deploy or operate", s)
	}
	return Role(s), nil
}

// Allows reports whether a token with role r may do what needs the other role. Nothing allows an unknown one.
func (r Role) Allows(needed Role) bool {
	rank := slices.Index(roles, needed)
	if needed == Any {
		rank = 0
	}
	return rank >= 0 && slices.Index(roles, r) >= rank && (r != View || needed != Call)
}

// Claims are what a token says of its bearer. Limits hold at each gateway separately.
type Claims struct {
	ID       string // names the token in revocations; Sign draws one if it is empty
	Subject  string // who bears it: the owner of its sessions, and the name in the audit trail
	Tenant   string `json:",omitempty"` // whose it is, or empty. Each tenant names its own subjects
	Service  string `json:",omitempty"` // the only address that it may call, or empty
	Role     Role
	Expires  time.Time
	Rate     int // calls and requests a second; 0 is no limit
	InFlight int // unanswered calls; 0 is DefaultInFlight
	// Pass says that the holder of the key has made the token for the moment, and keeps it nowhere. The API issues none.
	Pass bool
	// Grants are all that a user's token allows. The grid's own tokens have none.
	Grants []Grant `json:",omitempty"`
}

const (
	// DefaultInFlight carries a million calls a second through a wait of half a second.
	DefaultInFlight = 1 << 19
	// MaxSubjectBytes bounds Claims.Subject.
	MaxSubjectBytes = grid.MaxSubjectBytes

	maxTokenBytes = 4 << 10
	keyBytes      = 32
	issuer        = "meridian"

	endedMark, fingerprintBytes = "it ends:", 8
)

// The reasons for turning a token away.
var (
	ErrInvalid = errors.New("the token was not issued by this grid")
	ErrExpired = errors.New("the token has expired")
	ErrRevoked = errors.New("the token has been revoked")
)

// NewID draws a token's id.
func NewID() string { return strings.ToLower(rand.Text()[:16]) }

// Instance returns the address of the only instance that the token may call, or "".
func (c *Claims) Instance() string {
	if grid.InstanceKey(c.Service) == "" {
		return ""
	}
	return c.Service
}

// Caller returns what the bearer's calls say of it.
func (c *Claims) Caller() grid.Caller { return grid.NewCaller(c.Tenant, c.Subject, c.Role == Operate) }

// CheckService returns an error if the token is for one service, class or instance, and the address is not that or one of its instances.
// A user's token must allow some method there.
func (c *Claims) CheckService(address []byte) error {
	if c.IsUser() && !c.grants(address, func(g *Grant) bool { return len(g.Methods) > 0 }) {
		return fmt.Errorf("this user's token allows no method of %q", address)
	}
	class, _, _ := grid.CutInstance(address)
	if c.Service != "" && c.Service != string(address) && c.Service != string(class) {
		return fmt.Errorf("this token may call only %q", c.Service)
	}
	return nil
}

func (c *Claims) check() error {
	switch {
	case c.Subject == "" || len(c.Subject) > MaxSubjectBytes || !utf8.ValidString(c.Subject):
		return fmt.Errorf("a token needs a subject: text of 1 to %d bytes", MaxSubjectBytes)
	case c.IsUser():
		return errors.New("only a tenant signs its users' tokens")
	case c.ID == "":
		return errors.New("a token needs an id")
	case c.Expires.IsZero():
		return errors.New("a token needs an expiry")
	case c.Rate < 0 || c.InFlight < 0:
		return errors.New("a token's limits can't be negative")
	case c.Tenant != "" && c.Role == Operate:
		return errors.New("a tenant's token can't have the role operate: deploy may do all that a tenant can")
	case c.Tenant != "" && grid.CheckTenant(c.Tenant) != nil:
		return grid.CheckTenant(c.Tenant)
	case c.Service != "" && (c.Role != Call || len(c.Service) > grid.MaxAddressBytes && (c.Instance() == "" || len(c.Service) > grid.MaxInstanceBytes)):
		return fmt.Errorf("a token for one service has the role call, and an address of at most %d bytes", grid.MaxAddressBytes)
	}
	_, err := ParseRole(string(c.Role))
	return err
}

// issuer sets narrow tokens apart. A gateway of a build without tenants then refuses one, where it would ignore what narrows it.
func (c *Claims) issuer() string {
	if c.Tenant != "" || c.Service != "" {
		return issuer + "/narrow"
	}
	return issuer
}

type payload struct {
	jwt.RegisteredClaims
	Role     Role   `json:"role"`
	Rate     int    `json:"rate,omitempty"`
	InFlight int    `json:"in_flight,omitempty"`
	Pass     bool   `json:"pass,omitempty"`
	Tenant   string `json:"tenant,omitempty"`
	Service  string `json:"service,omitempty"`
}

func (p *payload) claims() Claims {
	return Claims{ID: p.ID, Subject: p.Subject, Tenant: p.Tenant, Service: p.Service, Role: p.Role, Rate: p.Rate, InFlight: p.InFlight, Pass: p.Pass}
}

// A Key signs and checks a grid's tokens. Whoever holds it can make any token.
type Key []byte

// NewKey draws a key.
func NewKey() Key {
	key := make(Key, keyBytes)
	rand.Read(key)
	return key
}

// Next draws a key that ends this one. After its secret it has the fingerprints of all that went before it, so that a gateway
// can have the registry revoke those: a backup may still give one to another gateway.
func (k Key) Next() Key { return slices.Concat(NewKey(), Key(endedMark), k.earlier(), k.fingerprint()) }

func (k Key) earlier() Key {
	if rest, ok := bytes.CutPrefix(k[min(keyBytes, len(k)):], []byte(endedMark)); ok {
		return rest
	}
	return nil // it is the first, or was made by hand
}

func (k Key) fingerprint() []byte {
	sum := sha256.Sum256(k)
	return sum[:fingerprintBytes]
}

// ID names the key in revocations.
func (k Key) ID() string { return keyID(k.fingerprint()) }

func keyID(fingerprint []byte) string { return "key-" + hex.EncodeToString(fingerprint) }

// Ended returns the ids of the keys that went before this one.
func (k Key) Ended() (ids []string) {
	for fingerprint := range slices.Chunk(k.earlier(), fingerprintBytes) {
		ids = append(ids, keyID(fingerprint))
	}
	return ids
}

// Encode returns the key as the contents of a file: in hexadecimal, with a checksum after a colon.
func (k Key) Encode() []byte { return fmt.Appendf(nil, "%x:%s\n", []byte(k), k.checksum()) }

// checksum has an even length, so that a colon which has turned into a digit leaves no key.
func (k Key) checksum() string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(k)) }

// ParseKey is the inverse of Key.Encode. A key that was made by hand needs no checksum.
func ParseKey(text []byte) (Key, error) {
	digits, sum, summed := strings.Cut(strings.TrimSpace(string(text)), ":")
	key, err := hex.DecodeString(digits)
	if summed && (err != nil || sum != Key(key).checksum()) {
		return nil, errDamagedKey
	} else if err != nil {
		return nil, errWeakKey
	}
	return key, Key(key).Check()
}

var errDamagedKey = errors.New("token.key is damaged: copy it from a gateway, or from the grid's authority/")

var errWeakKey = fmt.Errorf("a token key is at least %d bytes, written in hexadecimal", keyBytes)

// Check refuses a key that is short enough to guess.
func (k Key) Check() error {
	if len(k) < keyBytes {
		return errWeakKey
	}
	return nil
}

// Sign makes a token.
func (k Key) Sign(c Claims) (string, error) {
	if c.ID == "" {
		c.ID = NewID()
	}
	if err := errors.Join(k.Check(), c.check()); err != nil {
		return "", err
	}
	registered := jwt.RegisteredClaims{Issuer: c.issuer(), ID: c.ID, Subject: c.Subject, ExpiresAt: jwt.NewNumericDate(c.Expires)}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, payload{registered, c.Role, c.Rate, c.InFlight, c.Pass, c.Tenant, c.Service}).SignedString([]byte(k))
}

// Verify returns the claims of a token that k has signed, and that has not expired by now.
func (k Key) Verify(token string, now time.Time) (Claims, error) {
	if len(token) > maxTokenBytes || !wellSpelled(token) || k.Check() != nil {
		return Claims{}, ErrInvalid
	}
	var p payload
	_, err := jwt.ParseWithClaims(token, &p, func(*jwt.Token) (any, error) { return []byte(k), nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Name}), jwt.WithStrictDecoding(),
		jwt.WithExpirationRequired(), jwt.WithTimeFunc(func() time.Time { return now }))
	if errors.Is(err, jwt.ErrTokenExpired) {
		return Claims{}, ErrExpired
	} else if err != nil {
		return Claims{}, ErrInvalid
	}
	c := p.claims()
	if c.Expires = p.ExpiresAt.Time; c.check() != nil || p.Issuer != c.issuer() {
		return Claims{}, ErrInvalid
	}
	return c, nil
}
