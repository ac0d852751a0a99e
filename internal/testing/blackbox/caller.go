package blackbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
)

// A request is one attempt at a call, as docs/http.md describes it.
type request struct {
	gateway, service, method, body string
	identity                       *apiv1.CallIdentity
	deadline                       time.Time
	api                            bool // it is made with the API's Call, and not as plain HTTP
	received                       uint64
	timeout                        time.Duration // the gateway's; the client waits a little longer
	hangUp                         bool          // the client leaves at the timeout, and the gateway doesn't know it
}

// post makes one request, and says what the documents let a client conclude from the response.
func (r *run) post(ctx context.Context, q request) Attempt {
	if q.api {
		return r.postToAPI(ctx, q)
	}
	waitLimit := q.timeout + time.Second
	if q.hangUp {
		waitLimit, q.timeout = q.timeout, 30*time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, q.gateway+"/v1/call/"+q.service+"/"+q.method, strings.NewReader(q.body))
	if err != nil {
		return Attempt{Result: Garbled, Body: err.Error()}
	}
	req.GetBody = nil // or net/http might resend it, and hide an attempt from the record
	req.Header.Set("Meridian-Timeout", strconv.FormatInt(q.timeout.Milliseconds(), 10))
	if id := q.identity; id != nil {
		req.Header.Set("Meridian-Call", fmt.Sprint(id.Session, "/", id.Number, "/", id.FirstSentUnixMs))
	}
	if !q.deadline.IsZero() {
		req.Header.Set("Meridian-Deadline", strconv.FormatInt(q.deadline.UnixMilli(), 10))
	}
	if q.received != 0 {
		req.Header.Set("Meridian-Received", strconv.FormatUint(q.received, 10))
	}
	resp, err := r.http.Do(req)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return Attempt{Result: Doubt, Code: "no gateway"}
	} else if err != nil {
		return Attempt{Result: Doubt, Code: "no response"}
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return Attempt{Result: Doubt, Code: "no response"}
	}
	return interpret(resp, body, q.identity != nil)
}

// postToAPI is post over Connect. The request must have an identity.
func (r *run) postToAPI(ctx context.Context, q request) Attempt {
	ctx, cancel := context.WithTimeout(ctx, q.timeout)
	defer cancel()
	call := &apiv1.CallRequest{Address: q.service, Method: q.method, Body: []byte(q.body), Identity: q.identity}
	if !q.deadline.IsZero() {
		call.DeadlineUnixMs = uint64(q.deadline.UnixMilli())
	}
	resp, err := apiv1connect.NewGridClient(r.http, q.gateway).Call(ctx, connect.NewRequest(call))
	if err == nil {
		return Attempt{Result: Reply, Body: string(resp.Msg.Body), Group: resp.Msg.Group, Epoch: resp.Msg.Epoch}
	}
	e, ok := errors.AsType[*connect.Error](err)
	if !ok || e.Meta().Get("Meridian-Kind") == "" {
		return Attempt{Result: Doubt, Code: "no response"}
	}
	a := place(e.Meta())
	a.Code = e.Meta().Get("Meridian-Code")
	rule := errorRules[a.Code]
	if e.Meta().Get("Meridian-Kind") != rule.kind || e.Meta().Get("Meridian-Retryable") != strconv.FormatBool(rule.retryable) ||
		(e.Code() == connect.CodeAborted) != (rule.result == Reject) {
		return Attempt{Result: Garbled, Code: a.Code, Body: fmt.Sprint(e, " ", e.Meta())}
	}
	if a.Result = rule.result; a.Result == Reject {
		a.Body = e.Message()
	}
	return a
}

// place returns an attempt with the group and the epoch that a response names.
func place(header http.Header) Attempt {
	group, _ := strconv.ParseUint(header.Get("Meridian-Group"), 10, 32)
	epoch, _ := strconv.ParseUint(header.Get("Meridian-Epoch"), 10, 32)
	return Attempt{Group: uint32(group), Epoch: uint32(epoch)}
}

// An errorRule is a row of the tables of errors in docs/http.md.
type errorRule struct {
	kind      string
	status    int
	retryable bool
	result    Result
}

const (
	unknownAddress = "unknown_address"
	overloaded     = "overloaded"
)

// errorRules has the errors that this check's requests may get. It never earns the others.
var errorRules = map[string]errorRule{
	"rejected":        {"reject", 422, false, Reject},
	"unavailable":     {"refusal", 503, true, Refusal},
	"busy":            {"refusal", 503, true, Refusal},
	overloaded:        {"refusal", 503, true, Refusal},
	"rate_limited":    {"refusal", 429, true, Refusal},
	"gap":             {"refusal", 409, true, Refusal},
	"unknown_session": {"refusal", 409, false, Refusal},
	unknownAddress:    {"refusal", 404, false, Refusal},
	"bad_stamp":       {"refusal", 400, false, Refusal},
	"too_large":       {"refusal", 413, false, Refusal},
	"unauthenticated": {"refusal", 401, false, Refusal},
	"forbidden":       {"refusal", 403, false, Refusal},
	"timeout":         {"outcome_unknown", 504, true, Doubt},
	"expired":         {"outcome_unknown", 410, false, Expired},
	"no_reply":        {"outcome_unknown", 502, false, NoReply},
}

func interpret(resp *http.Response, body []byte, identified bool) Attempt {
	a := place(resp.Header)
	a.Result, a.Body = Reply, string(body)
	if resp.StatusCode == http.StatusOK {
		return a
	}
	var problem struct {
		Code, Kind, Reason, Detail string
		Retryable                  bool
	}
	err := json.Unmarshal(body, &problem)
	if a.Code = problem.Code; a.Code == "outcome_unknown" {
		a.Code = problem.Reason
	}
	rule := errorRules[a.Code]
	rule.retryable = rule.retryable && (identified || rule.result != Doubt)
	if err != nil || resp.Header.Get("Content-Type") != "application/problem+json" ||
		rule != (errorRule{problem.Kind, resp.StatusCode, problem.Retryable, rule.result}) {
		return Attempt{Result: Garbled, Code: a.Code, Body: fmt.Sprint(resp.StatusCode, " ", a.Body)}
	}
	if a.Result, a.Body = rule.result, ""; a.Result == Reject || a.Code == overloaded {
		a.Body = problem.Detail
	}
	return a
}

// A tokenKey is the key of a context's value that is sent in place of the operator's token.
type tokenKey struct{}

func httpClient(token string) *http.Client {
	return &http.Client{Transport: bearer{&http.Transport{MaxIdleConnsPerHost: 512}, token}}
}

// bearer adds the token to each request.
type bearer struct {
	*http.Transport
	token string
}

func (b bearer) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	if req.Header.Set("Authorization", "Bearer "+b.token); req.Context().Value(tokenKey{}) != nil {
		req.Header.Set("Authorization", fmt.Sprint("Bearer ", req.Context().Value(tokenKey{})))
	}
	if key, ok := req.Context().Value(commandKey{}).(string); ok {
		req.Header.Set("Idempotency-Key", key)
	}
	return b.Transport.RoundTrip(req)
}
