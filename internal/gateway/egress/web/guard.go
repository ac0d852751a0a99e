package web

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"meridian/sdk/webrules"
)

// A Resolver finds a name's addresses, as net.Resolver does.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// A Dialer connects, as net.Dialer does. It is only ever given an address, and never a name.
type Dialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

const (
	connectTimeout = 10 * time.Second // to find a host and connect to it, and again for the handshake of TLS
	maxAddresses   = 4                // of one name, that are tried
)

// A guard connects for one tenant. Whoever owns an allowed name chooses its addresses, and can change them between two lookups. So the
// guard looks a name up once for each connection, and dials the very address that it has checked.
type guard struct {
	resolver Resolver
	dialer   Dialer
	allowed  []string
}

// A refusal is a failure that another attempt would meet too. Its words name no address that the tenant doesn't know.
type refusal struct{ error }

// dial takes a canonical host.
func (g *guard) dial(ctx context.Context, host string) (net.Conn, error) {
	if !slices.Contains(g.allowed, host) {
		return nil, refusal{fmt.Errorf("requests to %.300q are not allowed", host)}
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	addresses, err := g.find(ctx, host)
	for i, address := range addresses {
		deadline, _ := ctx.Deadline()
		share, cancel := context.WithTimeout(ctx, time.Until(deadline)/time.Duration(len(addresses)-i))
		var conn net.Conn
		conn, err = g.dialer.DialContext(share, "tcp", address.String())
		if cancel(); err == nil {
			return conn, nil
		}
		err = fmt.Errorf("can't connect to %s: %s", host, describe(err))
	}
	return nil, err
}

// find returns the addresses of an allowed host that may be dialled, or an error.
func (g *guard) find(ctx context.Context, host string) (addresses []netip.AddrPort, err error) {
	if address, err := netip.ParseAddrPort(host); err == nil {
		return []netip.AddrPort{address}, nil
	}
	name, portText, _ := net.SplitHostPort(host)
	port, _ := strconv.ParseUint(portText, 10, 16)
	found, err := g.resolver.LookupNetIP(ctx, "ip", name)
	if failure, ok := errors.AsType[*net.DNSError](err); ok && failure.IsNotFound {
		return nil, refusal{fmt.Errorf("no host has the name %s", name)}
	} else if err != nil {
		return nil, fmt.Errorf("the name %s could not be looked up", name)
	}
	for _, ip := range found {
		if address := netip.AddrPortFrom(ip.Unmap(), uint16(port)); g.mayReach(host, address) && len(addresses) < maxAddresses {
			addresses = append(addresses, address)
		}
	}
	if len(addresses) == 0 {
		return nil, refusal{fmt.Errorf("%s leads only to addresses that are not public, and not allowed: see meridian egress --help", host)}
	}
	return addresses, nil
}

func (g *guard) mayReach(host string, address netip.AddrPort) bool {
	if webrules.IsLoopback(host) { // secrets go there in the clear
		return address.Addr().IsLoopback()
	}
	return isPublic(address.Addr()) || slices.Contains(g.allowed, address.String())
}

// special has the ranges of IANA's registries of special addresses that netip doesn't know, and those that hold an address of IPv4.
var special = func() (prefixes []netip.Prefix) {
	for _, text := range []string{
		"0.0.0.0/8", "100.64.0.0/10", "192.0.0.0/24", "192.0.2.0/24", "192.88.99.0/24", "198.18.0.0/15", "198.51.100.0/24", "203.0.113.0/24", "240.0.0.0/4",
		"168.63.129.16/32", // a cloud's own services
		"2001::/23", "2001:db8::/32", "2002::/16", "3fff::/20",
	} {
		prefixes = append(prefixes, netip.MustParsePrefix(text))
	}
	return prefixes
}()

var globalIPv6 = netip.MustParsePrefix("2000::/3")

func isPublic(a netip.Addr) bool {
	return a.IsGlobalUnicast() && !a.IsPrivate() && (a.Is4() || globalIPv6.Contains(a)) &&
		!slices.ContainsFunc(special, func(p netip.Prefix) bool { return p.Contains(a) })
}
