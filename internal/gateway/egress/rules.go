package egress

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"meridian/internal/protocol/outside"
	"meridian/internal/statemachine/registry/request"
)

const maxNameBytes = 253 // in the DNS

// CanonicalHost returns HOST:PORT as rules and requests are compared: with small letters, and an address in its shortest form.
func CanonicalHost(hostPort string) (string, error) {
	bad := fmt.Errorf("%.300q is not HOST:PORT, such as api.example.com:443 or [::1]:8080, with no wildcard", hostPort)
	host, portText, err := net.SplitHostPort(hostPort)
	if err != nil {
		return "", bad
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return "", bad
	}
	if address, err := netip.ParseAddr(host); err == nil {
		if address = address.Unmap(); address.Zone() != "" || !address.IsGlobalUnicast() && !address.IsLoopback() {
			return "", fmt.Errorf("no request may go to %.64q: it is link-local, multicast or unspecified", host)
		}
		return netip.AddrPortFrom(address, uint16(port)).String(), nil
	}
	foreign := func(c rune) bool { return !isAlphanumeric(c) && c != '-' && c != '_' }
	labels := strings.Split(strings.TrimSuffix(host, "."), ".")
	if len(host) > maxNameBytes || slices.ContainsFunc(labels, func(label string) bool { return label == "" || strings.ContainsFunc(label, foreign) }) {
		return "", bad
	}
	return strings.ToLower(strings.Join(labels, ".")) + ":" + strconv.FormatUint(port, 10), nil
}

func isAlphanumeric(c rune) bool {
	return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
}

func isToken(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(c rune) bool { return !isAlphanumeric(c) && !strings.ContainsRune("!#$%&'*+-.^_`|~", c) })
}

func isHeaderValue(text string) bool {
	return !strings.ContainsFunc(text, func(c rune) bool { return c < ' ' && c != '\t' || c == 0x7f })
}

// gatewaysOwn are the headers that say where a request goes, or how it is framed.
var gatewaysOwn = strings.Fields("Host Content-Length Transfer-Encoding Connection Keep-Alive Upgrade TE Trailer Expect Proxy-Authorization Proxy-Connection")

// An Attempt is one sending of a request that has passed all checks.
type Attempt struct {
	outside.Request // with all that is to be sent: its key, and its secrets' values
	Body            []byte
	Target          *url.URL
	Host            string // of that, canonical

	Tenant  string
	Allowed []string // the tenant's hosts, in order
}

// parse checks all of a request that doesn't depend on rules.
func parse(offer *outside.Instruction) (a Attempt, err error) {
	a = Attempt{Request: offer.Head.Decode(), Body: offer.Body, Tenant: offer.Tenant}
	if a.Method == "" {
		a.Method = "GET"
	}
	if a.Timeout == 0 {
		a.Timeout = outside.DefaultTimeout
	}
	a.Target, err = url.Parse(a.URL)
	switch {
	case err != nil || a.Target.Scheme != "http" && a.Target.Scheme != "https" || a.Target.Host == "" || strings.Contains(a.Target.RawQuery, " "):
		return a, fmt.Errorf("%.300q is not a URL that begins with http:// or https://", a.URL)
	case a.Target.User != nil:
		return a, fmt.Errorf("a URL may have no user or password: name a secret for the header Authorization")
	case !isToken(a.Method) || strings.EqualFold(a.Method, "CONNECT") || strings.EqualFold(a.Method, "TRACE"):
		return a, fmt.Errorf("a request can't have the method %.32q", a.Method)
	case a.Timeout > outside.MaxTimeout:
		return a, fmt.Errorf("a request's timeout is from 0 to %v", outside.MaxTimeout)
	}
	port := a.Target.Port()
	if port == "" && a.Target.Scheme == "https" {
		port = "443"
	} else if port == "" {
		port = "80"
	}
	if a.Host, err = CanonicalHost(net.JoinHostPort(a.Target.Hostname(), port)); err != nil {
		return a, err
	}
	keyed := false
	for _, h := range a.Headers {
		if !isToken(h.Name) || slices.ContainsFunc(gatewaysOwn, func(own string) bool { return strings.EqualFold(own, h.Name) }) {
			return a, fmt.Errorf("a request can't have the header %.64q", h.Name)
		} else if !isHeaderValue(h.Value) {
			return a, fmt.Errorf("the header %.64q has a control character", h.Name)
		}
		keyed = keyed || strings.EqualFold(h.Name, keyHeader)
	}
	if !keyed {
		a.Headers = append(a.Headers, outside.Header{Name: keyHeader, Value: offer.Key.String()})
	}
	return a, nil
}

const keyHeader = "Idempotency-Key"

// rules are a tenant's, as of one version of the registry's. They never change.
type rules struct {
	version uint64
	held    bool
	quota   int
	hosts   []string
	secrets map[string]secret
}

type secret struct {
	hosts []string
	value string // empty if it can't be opened
}

func newRules(p *request.EgressPolicy, sealer Sealer) *rules {
	r := &rules{version: p.Version, held: p.Held, quota: int(p.Quota), hosts: p.GetRules().GetHosts(), secrets: map[string]secret{}}
	for _, s := range p.GetRules().GetSecrets() {
		r.secrets[s.Name] = secret{s.Hosts, sealer.Open(p.Rules.Tenant, s)}
	}
	return r
}

// A ruling is what rules say of a request. The zero ruling lets it be sent.
type ruling struct {
	refusal error
	later   bool // it waits for an operator
}

func (r *rules) judge(a *Attempt) ruling {
	if _, allowed := slices.BinarySearch(r.hosts, a.Host); !allowed {
		return ruling{refusal: fmt.Errorf("requests to %s are not allowed: see meridian egress allow", a.Host)}
	}
	later := r.held
	for _, h := range a.Headers {
		if !h.Secret {
			continue
		}
		switch s, exists := r.secrets[h.Value]; {
		case !exists:
			return ruling{refusal: fmt.Errorf("there is no secret %.128q: see meridian secret set", h.Value)}
		case !slices.Contains(s.hosts, a.Host):
			return ruling{refusal: fmt.Errorf("the secret %q is not for %s", h.Value, a.Host)}
		case a.Target.Scheme != "https" && !IsLoopback(a.Host):
			return ruling{refusal: fmt.Errorf("the secret %q is sent only over https, or to loopback", h.Value)}
		case s.value == "":
			later = true
		}
	}
	return ruling{later: later}
}

// fill returns an attempt that has been let through, with its secrets' values in the place of their names.
func (r *rules) fill(a Attempt) *Attempt {
	if a.Allowed = r.hosts; slices.ContainsFunc(a.Headers, func(h outside.Header) bool { return h.Secret }) {
		a.Headers = slices.Clone(a.Headers)
	}
	for i, h := range a.Headers {
		if h.Secret {
			a.Headers[i].Value = r.secrets[h.Value].value
		}
	}
	return &a
}

// IsLoopback reports whether a canonical host can only be the gateway's own machine.
func IsLoopback(host string) bool {
	address, err := netip.ParseAddrPort(host)
	return err == nil && address.Addr().IsLoopback() || strings.HasPrefix(host, "localhost:")
}
