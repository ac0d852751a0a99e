package place

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// faultyBucket has one object, whatever its name. Its server leaves the first request to fault.
func faultyBucket(t *testing.T, fault http.HandlerFunc) Place {
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		switch {
		case requests.Add(1) == 1:
			fault(w, r)
		case r.URL.Query().Has("list-type"):
			io.WriteString(w, "<ListBucketResult><Contents><Key>data/a</Key></Contents></ListBucketResult>")
		default:
			io.WriteString(w, "whole")
		}
	}))
	t.Cleanup(server.Close)
	for name, value := range map[string]string{"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "test", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_SESSION_TOKEN": ""} {
		t.Setenv(name, value)
	}
	p, err := openBucket("backups", 500*time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestARequestWithoutAWholeAnswerOfTheServersIsMadeAgain(t *testing.T) {
	half := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "5")
		io.WriteString(w, "wh")
		w.(http.Flusher).Flush()
	}
	for name, fault := range map[string]http.HandlerFunc{
		"a proxy's 404": http.NotFound,
		"cut short":     half,
		"stalled":       func(w http.ResponseWriter, r *http.Request) { half(w, r); <-r.Context().Done() },
	} {
		if data, err := faultyBucket(t, fault).Get(t.Context(), "data/a"); err != nil || string(data) != "whole" {
			t.Errorf("%s: Get gave %q, %v", name, data, err)
		}
		if objects, err := faultyBucket(t, fault).List(t.Context(), "data"); err != nil || len(objects) != 1 {
			t.Errorf("%s: List gave %v, %v", name, objects, err)
		}
	}
}

func TestAProxysPageIsNoEmptyList(t *testing.T) {
	p := faultyBucket(t, func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<html><body>Back soon</body></html>") })
	if objects, err := p.List(t.Context(), "data"); err != nil || len(objects) != 1 {
		t.Errorf("List gave %v, %v", objects, err)
	}
}

func TestAPutThatTheServerStopsReadingIsMadeAgain(t *testing.T) {
	done := make(chan struct{})
	defer close(done)
	p := faultyBucket(t, func(http.ResponseWriter, *http.Request) { <-done })
	if err := p.Put(t.Context(), "data/a", []byte(strings.Repeat("x", 100_000))); err != nil {
		t.Error(err)
	}
}

func TestTheServersOwnWordShowsThatAnObjectIsMissing(t *testing.T) {
	p := faultyBucket(t, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	})
	if _, err := p.Get(t.Context(), "data/a"); !errors.Is(err, fs.ErrNotExist) {
		t.Error(err)
	}
}

// A revival goes on without its mark if the place is full.
func TestAFullBucketIsLikeAFullDisk(t *testing.T) {
	p := faultyBucket(t, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>StorageFull</Code></Error>", http.StatusInsufficientStorage)
	})
	if err := p.Put(t.Context(), "data/a", nil); !errors.Is(err, syscall.ENOSPC) {
		t.Error(err)
	}
}
