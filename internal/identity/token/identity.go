package token

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/golang-jwt/jwt/v5"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// An Identity owns sessions. Tokens share theirs exactly if they have the same one, so a session outlives the token that began it.
type Identity struct {
	Tenant, Subject string
	// Instance is the only one that the token may call, or empty. A session's leases end each other, whichever instances they are for.
	Instance string
	User     bool // a tenant has signed the token, and not the grid
}

// Identity returns whose the bearer's sessions are.
func (c *Claims) Identity() Identity { return Identity{c.Tenant, c.Subject, c.Instance(), c.IsUser()} }

// IdentityOf is for a token's bearer, who has no key, and checks nothing. It returns the zero Identity for text that is no token.
func IdentityOf(token string) Identity {
	var own payload
	if parsed, _, err := userParser.ParseUnverified(token, &own); err == nil && parsed.Method == jwt.SigningMethodHS256 {
		return new(own.claims()).Identity()
	}
	var users userPayload
	if _, _, err := userParser.ParseUnverified(token, &users); err == nil {
		return Identity{Tenant: users.Issuer, Subject: users.Subject, User: true}
	}
	return Identity{}
}

// Session returns the grid's name for one of the identity's sessions.
func (id Identity) Session(name []byte) grid.SessionID {
	var buffer [256]byte
	who := buffer[:0]
	if id.Tenant != "" {
		who = wire.Bytes(append(who, 0), id.Tenant) // no subject has the length 0
	}
	if id.Instance != "" {
		who = wire.Bytes(append(who, 0, 0), id.Instance) // nor has any tenant
	}
	if id.User {
		who = append(who, 0, 0, 0) // nor has any instance
	}
	who = wire.Bytes(who, id.Subject)
	sum, subject := sha256.Sum256(append(who, name...)), sha256.Sum256(who)
	copy(sum[4:8], subject[:]) // see grid.SessionID.Subject
	return grid.SessionID{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}

// Session is that of the claims' Identity.
func (c *Claims) Session(name []byte) grid.SessionID { return c.Identity().Session(name) }
