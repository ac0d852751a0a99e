package token

import (
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A token has one spelling and one meaning. The library for JSON Web Tokens gives neither, even when it is told to be strict.

// wellSpelled reports whether a token has only the characters of its format. Go's base64 skips line breaks, and a gateway
// would take each such spelling for another token, with limits of its own.
func wellSpelled(token string) bool {
	return !strings.ContainsFunc(token, func(c rune) bool {
		return !('a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '-' || c == '_' || c == '.')
	})
}

// decodeClaims compares names exactly, and refuses one that comes twice (RFC 7519, 4 and 7.3). Package encoding/json would let "Sub" replace "sub".
func decodeClaims(text []byte, claims any) error {
	return json.Unmarshal(text, claims, jsontext.AllowInvalidUTF8(true)) // User.check refuses that where it matters
}

func (p *payload) UnmarshalJSON(text []byte) error {
	type fields payload
	return decodeClaims(text, (*fields)(p))
}

func (p *userPayload) UnmarshalJSON(text []byte) error {
	type fields userPayload
	return decodeClaims(text, (*fields)(p))
}
