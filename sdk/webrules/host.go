package webrules

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

const maxNameBytes = 253 // in the DNS

// CanonicalHost returns HOST:PORT as rules and requests are compared: with small letters, and an address in its shortest form.
func CanonicalHost(hostPort string) (string, error) {
	bad := fmt.Errorf("%.300q is not HOST:PORT, such as api.example.com:443 or [::1]:8080, with no wildcard", hostPort)
	host, portText, err := net.SplitHostPort(hostPort)
	if err != nil {
		return "", bad
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return "", bad
	}
	if address, err := netip.ParseAddr(host); err == nil {
		if address = address.Unmap(); address.Zone() != "" || !address.IsGlobalUnicast() && !address.IsLoopback() {
			return "", fmt.Errorf("no request may go to %.64q: it is link-local, multicast or unspecified", host)
		}
		return netip.AddrPortFrom(address, uint16(port)).String(), nil
	}
	foreign := func(c rune) bool { return !isAlphanumeric(c) && c != '-' && c != '_' }
	labels := strings.Split(strings.TrimSuffix(host, "."), ".")
	if len(host) > maxNameBytes || slices.ContainsFunc(labels, func(label string) bool { return label == "" || strings.ContainsFunc(label, foreign) }) {
		return "", bad
	}
	return strings.ToLower(strings.Join(labels, ".")) + ":" + strconv.FormatUint(port, 10), nil
}

func isAlphanumeric(c rune) bool {
	return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
}

// IsLoopback reports whether a canonical host can only be the gateway's own machine.
func IsLoopback(host string) bool {
	address, err := netip.ParseAddrPort(host)
	return err == nil && address.Addr().IsLoopback() || strings.HasPrefix(host, "localhost:")
}
