package egress

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"

	"meridian/internal/protocol/outside"
	"meridian/internal/statemachine/registry/request"
	"meridian/sdk/webrules"
)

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
func parse(offer *outside.Instruction) (Attempt, error) {
	a := Attempt{Request: offer.Head.Decode(), Body: offer.Body, Tenant: offer.Tenant}
	if a.Timeout = cmp.Or(a.Timeout, outside.DefaultTimeout); a.Timeout > outside.MaxTimeout {
		return a, fmt.Errorf("a request's timeout is from 0 to %v", outside.MaxTimeout)
	}
	checked, err := webrules.Check(a.Method, a.URL, a.Headers, offer.Key.String())
	a.Method, a.Target, a.Host, a.Headers = checked.Method, checked.Target, checked.Host, checked.Headers
	return a, err
}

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
		case a.Target.Scheme != "https" && !webrules.IsLoopback(a.Host):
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
