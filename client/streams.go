package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
)

// watchStream makes a request whose response may take any time, but fails if nothing of it comes for a while. HTTP/1.1 has no pings, so
// nothing else would notice a proxy that has fallen silent. The time that the reader takes doesn't count.
func watchStream(request *http.Request, silence time.Duration, do func(*http.Request) (*http.Response, error)) (*http.Response, error) {
	ctx, cancel := context.WithCancel(request.Context())
	w := &watchedStream{silence: silence, cancel: cancel, timer: time.AfterFunc(silence, cancel)}
	response, err := do(request.WithContext(ctx))
	if err = w.explain(err); err != nil {
		cancel()
		return nil, err
	}
	w.ReadCloser, response.Body = response.Body, w
	return response, nil
}

type watchedStream struct {
	io.ReadCloser
	silence time.Duration
	timer   *time.Timer
	cancel  func()
	silent  bool
}

// explain ends a wait.
func (w *watchedStream) explain(err error) error {
	if w.silent = !w.timer.Stop() || w.silent; w.silent && err != nil && err != io.EOF {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("nothing has come for %v", w.silence))
	}
	return err
}

func (w *watchedStream) Read(p []byte) (int, error) {
	w.timer.Reset(w.silence)
	n, err := w.ReadCloser.Read(p)
	return n, w.explain(err)
}

func (w *watchedStream) Close() error {
	defer w.cancel()
	return w.ReadCloser.Close()
}
