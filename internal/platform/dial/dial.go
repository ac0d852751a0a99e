// Package dial makes TCP connections for callers that give up on a silent host within seconds.
//
// A resolver gives a dead name server 5 s before it asks the next, and begins with the same one each time. A lookup that ended with
// such an attempt would never succeed. So a lookup has its own time, outlives the attempt, and leaves its answer for the next.
package dial

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	lookupTimeout = time.Minute            // each search domain may cost a wait for each dead server
	firstWait     = 15 * time.Second       // for a lookup, while no address is known
	refreshWait   = 250 * time.Millisecond // for one, before the last known addresses are tried
	addressGap    = 250 * time.Millisecond // for which one address is tried, before the next is too
)

// A Dialer remembers each name that it has been given. The zero value is ready for use.
type Dialer struct {
	lookUp func(ctx context.Context, host string) ([]string, error) // set by tests

	mu    sync.Mutex
	names map[string]*name
}

type name struct {
	addresses []string
	err       error         // of the last lookup
	done      chan struct{} // nil unless one is under way
}

// Dial gives each of a host's addresses the timeout, which begins once they are known.
func (d *Dialer) Dial(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: timeout}
	host, port, err := net.SplitHostPort(address)
	if _, notNumeric := netip.ParseAddr(host); err != nil || host == "" || notNumeric == nil {
		return dialer.DialContext(ctx, "tcp", address)
	}
	addresses, err := d.resolve(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return dialAny(ctx, dialer, addresses, port)
}

func (d *Dialer) resolve(ctx context.Context, host string) ([]string, error) {
	n, done, wait := d.refresh(host)
	select {
	case <-done:
	case <-time.After(wait):
	case <-ctx.Done():
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(n.addresses) > 0 {
		return n.addresses, nil
	}
	return nil, cmp.Or[error](n.err, &net.DNSError{Name: host, Err: "no name server has answered", IsTimeout: true, UnwrapErr: ctx.Err()})
}

// refresh begins a lookup unless one is under way, and says how long that is worth waiting for.
func (d *Dialer) refresh(host string) (n *name, done <-chan struct{}, wait time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.names == nil {
		d.names = map[string]*name{}
	}
	if n = d.names[host]; n == nil {
		n = new(name)
		d.names[host] = n
	}
	if n.done == nil {
		n.done = make(chan struct{})
		go d.learn(host, n)
	}
	if len(n.addresses) > 0 {
		return n, n.done, refreshWait
	}
	return n, n.done, firstWait
}

// learn keeps the old addresses unless a name server has answered.
func (d *Dialer) learn(host string, n *name) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	lookUp := d.lookUp
	if lookUp == nil {
		lookUp = net.DefaultResolver.LookupHost
	}
	addresses, err := lookUp(ctx, host)
	d.mu.Lock()
	defer d.mu.Unlock()
	if failure, ok := errors.AsType[*net.DNSError](err); err == nil || ok && failure.IsNotFound {
		n.addresses = addresses
	}
	close(n.done)
	n.err, n.done = err, nil
}

// dialAny returns the first connection that is made, or the first error.
func dialAny(ctx context.Context, dialer *net.Dialer, addresses []string, port string) (_ net.Conn, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	made, failed, over := make(chan net.Conn), make(chan error, len(addresses)), make(chan struct{})
	defer close(over)
	try := func(address string) {
		conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(address, port))
		if err != nil {
			failed <- err
			return
		}
		select {
		case made <- conn:
		case <-over:
			conn.Close()
		}
	}
	for left := len(addresses); left > 0; {
		var next <-chan time.Time
		if len(addresses) > 0 {
			go try(addresses[0])
			addresses, next = addresses[1:], time.After(addressGap)
		}
		select {
		case conn := <-made:
			return conn, nil
		case failure := <-failed:
			err, left = cmp.Or(err, failure), left-1
		case <-next:
		}
	}
	return nil, err
}
