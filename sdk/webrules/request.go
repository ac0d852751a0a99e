// Package webrules says which requests to a web server are well formed, what is sent for each, and what is struck from its response.
// A gateway and package sdktest both go by it. Services have no use for it, and its names may change.
package webrules

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
)

// A Header has a value, or the name of the secret that is to be its value.
type Header struct {
	Name, Value string
	Secret      bool
}

// A Request has been checked, and is to be sent as it is.
type Request struct {
	Method  string
	Target  *url.URL
	Host    string // of that, canonical
	Headers []Header
}

// gatewaysOwn are the headers that say where a request goes, or how it is framed.
var gatewaysOwn = strings.Fields("Host Content-Length Transfer-Encoding Connection Keep-Alive Upgrade TE Trailer Expect Proxy-Authorization Proxy-Connection")

// Check checks all that doesn't depend on a tenant's rules. The key is the request's Idempotency-Key, unless it has one of its own.
func Check(method, address string, headers []Header, key string) (r Request, err error) {
	if r.Method = cmp.Or(method, "GET"); !isToken(r.Method) || strings.EqualFold(method, "CONNECT") || strings.EqualFold(method, "TRACE") {
		return r, fmt.Errorf("a request can't have the method %.32q", method)
	}
	if r.Target, err = parseURL(address); err != nil {
		return r, err
	}
	port := cmp.Or(r.Target.Port(), map[string]string{"http": "80", "https": "443"}[r.Target.Scheme])
	if r.Host, err = CanonicalHost(net.JoinHostPort(r.Target.Hostname(), port)); err != nil {
		return r, err
	}
	r.Headers, err = completeHeaders(headers, key)
	return r, err
}

func parseURL(address string) (*url.URL, error) {
	u, err := url.Parse(address)
	switch {
	case err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "":
		return nil, fmt.Errorf("%.300q is not a URL that begins with http:// or https://", address)
	case strings.Contains(u.RawQuery, " "):
		return nil, fmt.Errorf("%.300q is not a URL: its query has a space, which must be escaped", address)
	case u.User != nil:
		return nil, errors.New("a URL may have no user or password: name a secret for the header Authorization")
	}
	// If one byte of a path needs escaping, package url escapes the decoded path anew, and so turns %2F into a slash.
	var path []byte
	for _, c := range []byte(u.RawPath) {
		if isAlphanumeric(rune(c)) || strings.IndexByte("-._~!$&'()*+,;=:@[]/%", c) >= 0 {
			path = append(path, c)
		} else {
			path = fmt.Appendf(path, "%%%02X", c)
		}
	}
	u.RawPath = string(path)
	return u, nil
}

// completeHeaders returns those that are sent. A secret can be struck only from a response that is whole, and not packed.
func completeHeaders(given []Header, key string) ([]Header, error) {
	named := func(name string) func(Header) bool {
		return func(h Header) bool { return strings.EqualFold(h.Name, name) }
	}
	for _, h := range given {
		if !isToken(h.Name) || slices.ContainsFunc(gatewaysOwn, func(own string) bool { return named(own)(h) }) {
			return nil, fmt.Errorf("a request can't have the header %.64q", h.Name)
		} else if !IsHeaderValue(h.Value) {
			return nil, fmt.Errorf("the header %.64q has a control character", h.Name)
		}
	}
	headers := slices.Clone(given)
	if slices.ContainsFunc(given, func(h Header) bool { return h.Secret }) {
		if slices.ContainsFunc(given, named("Range")) {
			return nil, errors.New(`a request that names a secret can't have the header "Range": the response could show the secret in parts`)
		}
		headers = append(slices.DeleteFunc(headers, named("Accept-Encoding")), Header{Name: "Accept-Encoding", Value: "identity"})
	}
	for _, usual := range []Header{{Name: "Idempotency-Key", Value: key}, {Name: "User-Agent", Value: "Meridian"}} {
		if !slices.ContainsFunc(given, named(usual.Name)) {
			headers = append(headers, usual)
		}
	}
	return headers, nil
}

func isToken(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(c rune) bool { return !isAlphanumeric(c) && !strings.ContainsRune("!#$%&'*+-.^_`|~", c) })
}

// IsHeaderValue reports whether text has no control character.
func IsHeaderValue(text string) bool {
	return !strings.ContainsFunc(text, func(c rune) bool { return c < ' ' && c != '\t' || c == 0x7f })
}
