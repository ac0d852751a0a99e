package sdktest

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"time"

	"meridian/sdk"
)

const (
	maxHead           = 16 << 10 // of a request's method, URL and headers
	maxRequestTimeout = 5 * time.Minute
	minSecret         = 8
)

// outside is the callee of a request.
var outside = caller{address: "(outside)"}

type secret struct {
	value string
	hosts []string
}

// Allow lets all services send requests to a HOST:PORT, and has a handler stand in for its server. No packet is sent. A handler that
// panics with http.ErrAbortHandler breaks the connection, so its request is Lost. With a nil handler the host is denied again.
func (g *Grid) Allow(host string, server http.Handler) { g.servers[strings.ToLower(host)] = server }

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
	request, refusal := g.newRequest(r, fmt.Sprintf("00000000-0000-4000-8000-%012x", g.requests))
	body, context, incarnation, hidden := clone(r.Body), clone(context), h.incarnation, g.hider(r)
	h.calls = append(h.calls, func() {
		var response sdk.Response
		o := sdk.Outcome{Status: sdk.Rejected, Context: context}
		if refusal != nil {
			o.Body = []byte(refusal.Error())
		} else if o.Status, response, o.Body = g.send(request, body, hidden); g.Repeats && !r.AtMostOnce {
			o.Status, response, o.Body = g.send(request, body, hidden)
		}
		if caller.unanswered--; onOutcome != "" && caller.incarnation == incarnation {
			g.runOutcome(caller, outside, onOutcome, o, response)
		}
	})
	return nil
}

func hostOf(r *http.Request) string {
	port := cmp.Or(r.URL.Port(), map[string]string{"http": "80", "https": "443"}[r.URL.Scheme])
	return strings.ToLower(net.JoinHostPort(r.URL.Hostname(), port))
}

// newRequest does a gateway's checks, and adds what that would.
func (g *Grid) newRequest(r sdk.Request, key string) (*http.Request, error) {
	request, err := http.NewRequest(r.Method, r.URL, nil)
	if err != nil || request.URL.Scheme != "http" && request.URL.Scheme != "https" || request.URL.User != nil {
		return nil, fmt.Errorf("%.300q is not a URL that begins with http:// or https://", r.URL)
	}
	host := hostOf(request)
	if method := strings.ToUpper(r.Method); method == "CONNECT" || method == "TRACE" {
		return nil, fmt.Errorf("a request can't have the method %.32q", r.Method)
	} else if r.Timeout < 0 || r.Timeout > int64(maxRequestTimeout) {
		return nil, fmt.Errorf("a request's timeout is from 0 to %v", maxRequestTimeout)
	} else if g.servers[host] == nil {
		return nil, fmt.Errorf("requests to %s are not allowed: see meridian egress allow", host)
	}
	request.Header.Set("Idempotency-Key", key)
	for name, value := range r.Headers {
		if err := checkHeader(name, value); err != nil {
			return nil, err
		}
		request.Header.Set(name, value)
	}
	for header, name := range r.Secrets {
		s, exists := g.secrets[name]
		if err := checkHeader(header, name); err != nil {
			return nil, err
		} else if !exists {
			return nil, fmt.Errorf("there is no secret %.128q: see meridian secret set", name)
		} else if !slices.Contains(s.hosts, host) {
			return nil, fmt.Errorf("the secret %q is not for %s", name, host)
		} else if to := request.URL.Hostname(); request.URL.Scheme != "https" && !strings.EqualFold(to, "localhost") && !net.ParseIP(to).IsLoopback() {
			return nil, fmt.Errorf("the secret %q is sent only over https, or to loopback", name)
		}
		request.Header.Set(header, s.value)
	}
	return request, nil
}

var (
	headerName  = regexp.MustCompile("^[0-9A-Za-z!#$%&'*+.^_`|~-]+$")
	gatewaysOwn = strings.Fields("host content-length transfer-encoding connection keep-alive upgrade te trailer expect proxy-authorization proxy-connection")
)

func checkHeader(name, value string) error {
	if !headerName.MatchString(name) || slices.Contains(gatewaysOwn, strings.ToLower(name)) {
		return fmt.Errorf("a request can't have the header %.64q", name)
	} else if strings.ContainsFunc(value, func(c rune) bool { return c < ' ' && c != '\t' || c == 0x7f }) {
		return fmt.Errorf("the header %.64q has a control character", name)
	}
	return nil
}

// hider strikes a request's secrets out of its response, also without a first word such as Bearer.
func (g *Grid) hider(r sdk.Request) *strings.Replacer {
	var pairs []string
	for _, name := range slices.Sorted(maps.Values(r.Secrets)) {
		_, credentials, _ := strings.Cut(g.secrets[name].value, " ")
		for _, text := range [...]string{g.secrets[name].value, credentials} {
			if len(text) >= minSecret {
				pairs = append(pairs, text, "[secret]")
			}
		}
	}
	return strings.NewReplacer(pairs...)
}

func (g *Grid) send(request *http.Request, body []byte, hidden *strings.Replacer) (status sdk.Status, response sdk.Response, rest []byte) {
	defer func() {
		if cause := recover(); cause == http.ErrAbortHandler {
			status, rest = sdk.Lost, []byte("the server has closed the connection")
		} else if cause != nil {
			panic(cause)
		}
	}()
	attempt, recorder := request.Clone(request.Context()), httptest.NewRecorder()
	attempt.Body, attempt.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	g.servers[hostOf(request)].ServeHTTP(recorder, attempt)
	response = sdk.Response{Code: recorder.Code, Headers: map[string]string{}}
	for name, values := range recorder.Result().Header {
		response.Headers[strings.ToLower(name)] = hidden.Replace(strings.Join(values, ", "))
	}
	if recorder.Body.Len() > maxBody {
		return sdk.NoReply, response, fmt.Appendf(nil, "the response is too large: the limit is %d bytes for its body", maxBody)
	}
	return sdk.Replied, response, clone([]byte(hidden.Replace(recorder.Body.String())))
}
