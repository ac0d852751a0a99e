package provision

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/textfile"
)

// A HostLine is a line of a hosts file: a host, and the words after it.
type HostLine struct {
	Number int
	Host   string
	Words  []string
}

// ParseHostLines returns the lines of a hosts file that name a host. A # begins a comment. Spaces, commas and semicolons
// separate words, and quotes are dropped, so a spreadsheet's export reads like a typed list.
func ParseHostLines(text string) (lines []HostLine, err error) {
	decoded, err := textfile.Decode([]byte(text))
	if err != nil {
		return nil, err
	}
	for i, line := range lineEnd.Split(string(decoded), -1) {
		line, _, _ = strings.Cut(line, "#")
		words := strings.FieldsFunc(line, func(c rune) bool { return unicode.IsSpace(c) || strings.ContainsRune(`,;"`, c) })
		if len(words) == 0 {
			continue
		}
		host, err := ParseHost(words[0])
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		lines = append(lines, HostLine{i + 1, host, words[1:]})
	}
	return lines, nil
}

// AddHosts reads lines that each have one host, and perhaps "zone=NAME". It records their zones, and returns the hosts.
func (z *Zoning) AddHosts(text string) (hosts []string, err error) {
	lines, err := ParseHostLines(text)
	if err != nil {
		return nil, err
	}
	for _, line := range lines {
		zone, err := line.zone()
		if err == nil {
			err = z.SetZone(line.Host, zone)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line.Number, err)
		}
		hosts = append(hosts, line.Host)
	}
	return hosts, nil
}

func (l HostLine) zone() (string, error) {
	if len(l.Words) == 0 {
		return "", nil
	}
	key, name, found := strings.Cut(strings.Join(l.Words, " "), "=")
	if !found || !strings.EqualFold(strings.TrimSpace(key), "zone") { // it could be another host, or a note on this one
		return "", fmt.Errorf("%q follows the host %s: write one host on each line, name its zone as zone=NAME, and begin a comment with #", l.Words[0], l.Host)
	}
	return topology.ParseZone(name)
}

var (
	lineEnd  = regexp.MustCompile(`\r\n?|\n`)
	hostName = regexp.MustCompile(`^\w[\w-]*(\.\w[\w-]*)*\.?$`)
)

// ParseHost returns a host's name or IP address as it was typed, less the spaces or brackets around it.
func ParseHost(text string) (string, error) {
	text = strings.TrimSpace(text)
	if bare := strings.Trim(text, "[]"); isAddress(bare) {
		return bare, nil
	}
	if host, port, err := net.SplitHostPort(text); err == nil && strings.Trim(port, "0123456789") == "" {
		return "", fmt.Errorf("%q has a port: write only %s, and choose ports with --port", text, host)
	}
	if !hostName.MatchString(text) || strings.Trim(text, "0123456789.") == "" {
		return "", fmt.Errorf("%q is neither a host's name nor an IP address", text)
	}
	return text, nil
}

func isAddress(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil
}

// machineOf is the same for all spellings of a host.
func machineOf(host string) string {
	if address, err := netip.ParseAddr(host); err == nil {
		return address.Unmap().String()
	}
	return strings.ToLower(strings.TrimSuffix(host, "."))
}

// Distinct returns each host once, in order, and the repeats that it has left out.
func Distinct(hosts []string) (distinct, repeats []string) {
	seen := map[string]bool{}
	for _, host := range hosts {
		if machine := machineOf(host); !seen[machine] {
			seen[machine], distinct = true, append(distinct, host)
		} else if !slices.Contains(repeats, host) {
			repeats = append(repeats, host)
		}
	}
	return distinct, repeats
}
