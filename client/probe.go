package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
)

// These are the times of HTTP/2's pings too.
const probeEvery, probeTimeout = longestSilence, 2 * longestSilence

var errSilent = errors.New("the gateway has fallen silent")

// watchedRoundTrip is roundTrip, but fails if the gateway doesn't answer /healthz either. A request may rightly take long, and
// a proxy answers handshakes and pings for a gateway that hangs.
func (r *route) watchedRoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	waiting, answered := context.WithCancel(context.Background()) // without the request's trace
	defer answered()
	var written atomic.Bool // until then, a probe might only wait behind the body
	go func() {
		for tick := time.Tick(probeEvery); ; {
			select {
			case <-waiting.Done():
				return
			case <-tick:
			}
			if written.Load() && r.silent(waiting, request.URL) {
				cancel(errSilent)
			}
		}
	}()
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { written.Store(true) }}
	response, err := r.roundTrip(request.WithContext(httptrace.WithClientTrace(ctx, trace)))
	if err != nil {
		if cancel(nil); context.Cause(ctx) == errSilent {
			err = connect.NewError(connect.CodeUnavailable, errSilent)
		}
		return nil, err
	}
	response.Body = cancellingBody{response.Body, cancel}
	return response, nil
}

func (r *route) silent(ctx context.Context, gateway *url.URL) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	probe := &http.Request{Method: http.MethodGet, URL: &url.URL{Scheme: gateway.Scheme, Host: gateway.Host, Path: "/healthz"}, Header: http.Header{}}
	response, err := r.roundTrip(probe.WithContext(ctx))
	if err == nil {
		response.Body.Close()
	}
	return err != nil && ctx.Err() == context.DeadlineExceeded
}

type cancellingBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b cancellingBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
