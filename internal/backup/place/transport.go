package place

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

const (
	// stallTimeout ends a request that has moved fewer than leastProgress bytes in that time.
	stallTimeout  = time.Minute
	leastProgress = 4 << 10
)

// A wholeAnswers transport returns only answers that have come in full, and from an S3 server. Anything else is a failure of the
// request, which the S3 client makes again. By itself that client waits for a body without end, never asks for one a second time,
// and takes a proxy's page for the word that an object is missing, or that a folder is empty.
type wholeAnswers struct {
	http.RoundTripper
	stallTimeout time.Duration
}

func (t wholeAnswers) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	stall := time.AfterFunc(t.stallTimeout, func() { cancel(fmt.Errorf("the transfer has stood still for %v", t.stallTimeout)) })
	defer stall.Stop()
	moved := func() { stall.Reset(t.stallTimeout) }

	request = request.WithContext(ctx)
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = &watchedBody{ReadCloser: request.Body, moved: moved}
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	defer response.Body.Close()
	moved()
	body, err := io.ReadAll(&watchedBody{ReadCloser: response.Body, moved: moved})
	switch isList := request.URL.Query().Has("list-type"); {
	case err != nil:
		return nil, cmp.Or(context.Cause(ctx), err)
	case response.StatusCode == http.StatusNotFound && !bytes.Contains(body, []byte("<Code>")),
		response.StatusCode == http.StatusOK && isList && !bytes.Contains(body, []byte("ListBucketResult")):
		return nil, fmt.Errorf("the answer %q is not an S3 server's", response.Status)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// A watchedBody calls moved after each leastProgress bytes.
type watchedBody struct {
	io.ReadCloser
	moved func()
	bytes int
}

func (b *watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.bytes += n; b.bytes >= leastProgress {
		b.bytes = 0
		b.moved()
	}
	return n, err
}
