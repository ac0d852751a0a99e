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

// slowestUplink is in bytes a second. A body that has been written may still be in a tunnel's buffer, with probes behind it.
const slowestUplink = 2 << 10

var errSilent = errors.New("the gateway has fallen silent")

// watchedRoundTrip is roundTrip, but fails if the gateway doesn't answer /healthz either. A request may rightly take long, and
// a proxy answers handshakes and pings for a gateway that hangs. A probe counts for nothing if it may have waited behind a transfer.
func (r *route) watchedRoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	waiting, answered := context.WithCancel(context.Background()) // without the request's trace
	defer answered()
	size := max(request.ContentLength, 0)
	r.uploading.Add(size)
	defer r.uploading.Add(-size)
	var written atomic.Bool // until then, a probe might only wait behind the body
	go func() {
		alive, heard := time.Now(), r.heard.Load()
		for tick := time.Tick(probeEvery); ; {
			select {
			case <-waiting.Done():
				return
			case <-tick:
			}
			if !written.Load() || !r.silent(waiting, request.URL) || r.heard.Load() != heard {
				alive, heard = time.Now(), r.heard.Load()
			} else if time.Since(alive) >= probeTimeout+time.Duration(r.uploading.Load()/slowestUplink)*time.Second {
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
	r.heard.Add(1)
	response.Body = answerBody{response.Body, &r.heard, cancel}
	return response, nil
}

func (r *route) silent(ctx context.Context, gateway *url.URL) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	response, err := r.roundTrip(healthCheck(gateway).WithContext(ctx))
	if err == nil {
		response.Body.Close()
	}
	return err != nil && ctx.Err() == context.DeadlineExceeded
}

type answerBody struct {
	io.ReadCloser
	heard  *atomic.Uint64
	cancel context.CancelCauseFunc
}

func (b answerBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.heard.Add(1)
	}
	return n, err
}

func (b answerBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

func healthCheck(gateway *url.URL) *http.Request {
	return &http.Request{
		Method: http.MethodGet, URL: &url.URL{Scheme: gateway.Scheme, Host: gateway.Host, Path: "/healthz"}, Header: http.Header{},
		GetBody: func() (io.ReadCloser, error) { return http.NoBody, nil }, // so that it can be sent again in HTTP/1.1
	}
}
