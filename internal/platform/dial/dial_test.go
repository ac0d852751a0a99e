package dial

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

func listen(t *testing.T) (address string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	_, port, _ := net.SplitHostPort(l.Addr().String())
	return "node.test:" + port
}

func connect(t *testing.T, d *Dialer, address string) error {
	conn, err := d.Dial(t.Context(), address, time.Minute)
	if err == nil {
		conn.Close()
	}
	return err
}

func TestALookupOutlivesItsAttempt(t *testing.T) {
	var lookups atomic.Int32
	address, answer := listen(t), make(chan struct{})
	d := &Dialer{lookUp: func(ctx context.Context, _ string) ([]string, error) {
		if lookups.Add(1) > 1 {
			return nil, errors.New("no server answers")
		}
		<-answer
		return []string{"127.0.0.1"}, ctx.Err()
	}}
	brief, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, err := d.Dial(brief, address, time.Minute); !errors.As(err, new(*net.DNSError)) {
		t.Fatalf("an attempt that ended during its lookup: %v", err)
	}
	close(answer)
	if err := connect(t, d, address); err != nil {
		t.Fatal(err)
	}
}

func TestAddressesAreKeptUntilAServerDeniesTheName(t *testing.T) {
	address, answers := listen(t), make(chan error, 1)
	d := &Dialer{lookUp: func(context.Context, string) ([]string, error) {
		if err, open := <-answers; !open {
			return nil, &net.DNSError{IsNotFound: true}
		} else if err != nil {
			return nil, err
		}
		return []string{"127.0.0.1"}, nil
	}}
	for _, answer := range []error{nil, &net.DNSError{IsTimeout: true}} {
		answers <- answer
		if err := connect(t, d, address); err != nil {
			t.Fatalf("after the answer %v: %v", answer, err)
		}
	}
	if err := connect(t, d, address); err != nil {
		t.Fatalf("while a lookup hangs: %v", err)
	}
	close(answers)
	for tries := 0; connect(t, d, address) == nil; tries++ {
		if tries == 100 {
			t.Fatal("a name that is gone is still dialled")
		}
	}
}
