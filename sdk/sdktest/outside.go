package sdktest

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"time"

	"meridian/sdk"
	"meridian/sdk/webrules"
)

const (
	maxHead           = 16 << 10 // of a request's method, URL and headers
	maxRequestTimeout = 5 * time.Minute
)

// outside is the callee of a request.
var outside = caller{address: "(outside)"}

type secret struct {
	value string
	hosts []string
}

// Allow lets all services send requests to a HOST:PORT, and has a handler stand in for its server. No packet is sent. A handler that
// panics with http.ErrAbortHandler breaks the connection, so its request is Lost, or NoReply after a Flush. With a nil handler the host is denied again.
func (g *Grid) Allow(host string, server http.Handler) { g.servers[canonical(host)] = server }

// SetSecret keeps a value that requests to some hosts can name.
func (g *Grid) SetSecret(name, value string, hosts ...string) { g.secrets[name] = secret{value, hosts} }

func (h *handling) Response() sdk.Response { return h.response }

func (h *handling) Fetch(r sdk.Request, onOutcome string, context []byte) error {
	g, caller, head := h.grid, h.service, 20+len(r.Method)+len(r.URL)
	for _, headers := range [...]map[string]string{r.Headers, r.Secrets} {
		for name, value := range headers {
			head += 8 + len(name) + len(value)
		}
	}
	switch {
	case head > maxHead || len(r.Body) > maxBody || len(onOutcome) > maxName || len(context) > maxContext:
		return sdk.ErrTooLarge
	case h.unanswered >= g.MaxUnanswered || h.full(len(h.calls), r.Body):
		return sdk.ErrNoRoom
	}
	h.unanswered++
	h.effectBytes += head + len(r.Body)
	g.requests++
	request, refusal := g.checkRequest(r, fmt.Sprintf("00000000-0000-4000-8000-%012x", g.requests))
	body, context, incarnation := clone(r.Body), clone(context), h.incarnation
	h.calls = append(h.calls, func() {
		var response sdk.Response
		o := sdk.Outcome{Status: sdk.Rejected, Context: context}
		if refusal != nil {
			o.Body = []byte(refusal.Error())
		} else if o.Status, response, o.Body = g.send(request, body); g.Repeats && !r.AtMostOnce {
			o.Status, response, o.Body = g.send(request, body)
		}
		if caller.unanswered--; onOutcome != "" && caller.incarnation == incarnation {
			g.runOutcome(caller, outside, onOutcome, o, response)
		}
	})
	return nil
}

// checkRequest does a gateway's checks, and fills in the secrets.
func (g *Grid) checkRequest(r sdk.Request, key string) (webrules.Request, error) {
	var headers []webrules.Header
	for i, given := range [...]map[string]string{r.Headers, r.Secrets} {
		for _, name := range slices.Sorted(maps.Keys(given)) {
			headers = append(headers, webrules.Header{Name: name, Value: given[name], Secret: i == 1})
		}
	}
	request, err := webrules.Check(r.Method, r.URL, headers, key)
	switch {
	case r.Timeout < 0 || r.Timeout > int64(maxRequestTimeout):
		return request, fmt.Errorf("a request's timeout is from 0 to %v", maxRequestTimeout)
	case err != nil:
		return request, err
	case g.servers[request.Host] == nil:
		return request, fmt.Errorf("requests to %s are not allowed: see meridian egress allow", request.Host)
	}
	for i, h := range request.Headers {
		switch s, exists := g.secrets[h.Value]; {
		case !h.Secret:
		case !exists:
			return request, fmt.Errorf("there is no secret %.128q: see meridian secret set", h.Value)
		case !slices.ContainsFunc(s.hosts, func(host string) bool { return canonical(host) == request.Host }):
			return request, fmt.Errorf("the secret %q is not for %s", h.Value, request.Host)
		case request.Target.Scheme != "https" && !webrules.IsLoopback(request.Host):
			return request, fmt.Errorf("the secret %q is sent only over https, or to loopback", h.Value)
		default:
			request.Headers[i].Value = s.value
		}
	}
	return request, nil
}

// canonical returns "" for a host that no request can have.
func canonical(host string) string {
	host, _ = webrules.CanonicalHost(host)
	return host
}

func (g *Grid) send(request webrules.Request, body []byte) (sdk.Status, sdk.Response, []byte) {
	attempt, _ := http.NewRequest(request.Method, request.Target.String(), io.NopCloser(bytes.NewReader(body)))
	attempt.ContentLength = int64(len(body))
	for _, h := range request.Headers {
		attempt.Header.Add(h.Name, h.Value)
	}
	recorder, secrets := httptest.NewRecorder(), webrules.SecretsOf(request.Headers)
	aborted := serveOrAbort(g.servers[request.Host], recorder, attempt)
	if aborted && !recorder.Flushed {
		return sdk.Lost, sdk.Response{}, []byte("the server has closed the connection")
	}
	result, response, head := recorder.Result(), sdk.Response{Code: recorder.Code, Headers: map[string]string{}}, 4
	for name, values := range result.Header {
		value := secrets.Strike(strings.Join(values, ", "))
		response.Headers[strings.ToLower(name)], head = value, head+8+len(name)+len(value)
	}
	tooLarge := fmt.Appendf(nil, "the response is too large: the limits are %d bytes for its body, and %d for its headers", maxBody, maxHead)
	switch {
	case head > maxHead:
		return sdk.NoReply, sdk.Response{}, tooLarge
	case request.Method == http.MethodHead || response.Code == http.StatusNoContent || response.Code == http.StatusNotModified:
		return sdk.Replied, response, nil
	case recorder.Body.Len() > maxBody:
		return sdk.NoReply, response, tooLarge
	case aborted && result.ContentLength < 0 || int64(recorder.Body.Len()) < result.ContentLength:
		return sdk.NoReply, response, []byte("the response has broken off: the server has closed the connection")
	}
	rest, err := secrets.StrikeBody(recorder.Body.Bytes(), result.Header["Content-Encoding"])
	if err != nil {
		return sdk.NoReply, response, []byte(err.Error())
	}
	return sdk.Replied, response, clone(rest)
}

func serveOrAbort(server http.Handler, w http.ResponseWriter, r *http.Request) (aborted bool) {
	defer func() {
		cause := recover()
		if aborted = cause == http.ErrAbortHandler; cause != nil && !aborted {
			panic(cause)
		}
	}()
	server.ServeHTTP(w, r)
	return false
}
