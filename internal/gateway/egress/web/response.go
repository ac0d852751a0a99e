package web

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outside"
	"meridian/sdk/webrules"
)

var (
	errTooLarge = refusal{fmt.Errorf("the response is too large: the limits are %d bytes for its body, and %d for its headers", grid.MaxBodyBytes, outside.MaxHeadBytes)}
	errMayBeCut = errors.New("the response may have broken off: it has no Content-Length and no chunks, and its connection has ended without TLS's close_notify")
)

// readResponse returns a body only if that is known to be whole. It reports whether the server expects another request.
func (c *connection) readResponse(request *http.Request, secrets webrules.Secrets) (head outside.ResponseHead, body []byte, reusable bool, err error) {
	r, err := c.readHead(request)
	if err == errTooLarge {
		return outside.NewResponseHead(0), nil, false, err
	} else if err != nil {
		return nil, nil, false, err
	}
	head = outside.NewResponseHead(r.StatusCode)
	for _, name := range slices.Sorted(maps.Keys(r.Header)) {
		head = head.With(strings.ToLower(name), secrets.Strike(strings.Join(r.Header[name], ", ")))
	}
	if len(head) > outside.MaxHeadBytes {
		return outside.NewResponseHead(r.StatusCode), nil, false, errTooLarge
	}
	if body, err = c.readBody(r); err == nil {
		body, err = secrets.StrikeBody(body, r.Header["Content-Encoding"])
	}
	return head, body, err == nil && !r.Close && r.StatusCode != http.StatusSwitchingProtocols && c.in.Buffered() == 0, err
}

// readHead passes over interim responses, which count toward the limit.
func (c *connection) readHead(request *http.Request) (*http.Response, error) {
	if err := <-c.heard; err != nil {
		return nil, err
	}
	for {
		r, err := http.ReadResponse(c.in, request)
		switch {
		case err != nil && c.budget.N <= 0:
			return nil, errTooLarge
		case err != nil && !isOfTheConnection(err):
			return nil, refusal{fmt.Errorf("the response is not HTTP/1.1: %w", err)}
		case err != nil || r.StatusCode/100 != 1 || r.StatusCode == http.StatusSwitchingProtocols:
			return r, err
		}
	}
}

func (c *connection) readBody(r *http.Response) ([]byte, error) {
	if r.Body == http.NoBody {
		return nil, nil
	} else if r.ContentLength > grid.MaxBodyBytes {
		return nil, errTooLarge
	}
	c.budget.N = math.MaxInt64
	body, err := io.ReadAll(io.LimitReader(r.Body, grid.MaxBodyBytes+1))
	switch {
	case err != nil:
		return nil, fmt.Errorf("the response has broken off: %s", describe(err))
	case len(body) > grid.MaxBodyBytes:
		return nil, errTooLarge
	case r.ContentLength < 0 && r.TransferEncoding == nil && c.socket.ended: // a server that dies ends it in just the same way
		return nil, errMayBeCut
	}
	return body, nil
}
