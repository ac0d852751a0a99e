// Package topology says which nodes a grid has and where they are, and lays out the folder from which
// one node runs.
//
// A node's folder holds what the node is: its configuration, its credentials, and what it has learned
// about its peers. A replica's data lies elsewhere, so that it can be lost or replaced on its own.
package topology

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"meridian/internal/protocol/grid"
)

// A Name is a grid.NodeID that reads and writes itself as operators spell it: 3/0, registry/6, gateway/1.
type Name grid.NodeID

// ParseNode is the inverse of grid.NodeID.String.
func ParseNode(s string) (grid.NodeID, error) {
	group, index, _ := strings.Cut(s, "/")
	g, groupErr := grid.ParseGroup(group)
	i, indexErr := strconv.ParseUint(index, 10, 16)
	if groupErr != nil || indexErr != nil {
		return grid.NodeID{}, fmt.Errorf("%q is not a node: write GROUP/INDEX, such as 3/0, registry/6 or gateway/1", s)
	}
	return grid.NodeID{Group: g, Index: uint16(i)}, nil
}

// MarshalText implements encoding.TextMarshaler.
func (n Name) MarshalText() ([]byte, error) { return []byte(grid.NodeID(n).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *Name) UnmarshalText(text []byte) error {
	id, err := ParseNode(string(text))
	*n = Name(id)
	return err
}

var zoneName = regexp.MustCompile(`^[\pL\pN][\pL\pN_./-]{0,62}$`)

// ParseZone returns a zone's name in lower case, so that two spellings are never taken for two zones.
func ParseZone(text string) (string, error) {
	if text = strings.TrimSpace(text); !zoneName.MatchString(text) {
		return "", fmt.Errorf("%.80q is not a zone's name: use up to 63 letters, digits and the signs _ . / -", text)
	}
	return strings.ToLower(text), nil
}

// FolderName is the name of a node's folder among those of its grid.
func FolderName(id grid.NodeID) string { return fmt.Sprintf("%v-%d", id.Group, id.Index) }

// A Member is a node and the machine that plays it.
type Member struct {
	Node    Name   `json:"node"`
	Address string `json:"address"` // host:port, at which its peers reach it
	// Generation counts the machines that have played this node, from 1.
	Generation uint32 `json:"generation"`
	// Signature is the authority's, of Statement. A founder has none, and neither has any member in a Topology.
	Signature Signature `json:"signature,omitempty"`
}

// A Signature holds bytes, and can be compared.
type Signature string

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(s)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error {
	raw, err := base64.StdEncoding.AppendDecode(nil, text)
	*s = Signature(raw)
	return err
}

// Statement is what the authority signs for a replacement.
func (m Member) Statement() []byte { return grid.ReplacementStatement(m.ID(), m.Generation, m.Address) }

// Supersedes reports whether m is a later machine than the one that is known for its node, or brings that one's signature.
func (m Member) Supersedes(known Member) bool {
	return m.Generation > known.Generation || m.Generation == known.Generation && m.Address == known.Address && m.Signature != "" && known.Signature == ""
}

// Removed reports whether m only says that a gateway has no machine any more. A Topology has no such member.
func (m Member) Removed() bool { return m.Node.Group == grid.Gateways && m.Address == grid.NoMachine }

// ID returns the node that m plays.
func (m Member) ID() grid.NodeID { return grid.NodeID(m.Node) }

// maxAddressBytes is more than a host's name and a port can have.
const maxAddressBytes = 512

// Possible reports whether any grid could have m. Nodes keep the members that they hear of for good, so they take no others.
func (m Member) Possible() bool {
	nodes := uint16(grid.MaxReplicas)
	if m.Node.Group == grid.Gateways {
		nodes = grid.MaxGateways
	}
	return m.Node.Index < nodes && len(m.Address) <= maxAddressBytes
}

// A Topology is a whole grid.
type Topology struct {
	// DefaultSize is the number of replicas in the registry, and in each group that OtherSizes doesn't name. Ask Size.
	DefaultSize int `json:"replicas"`
	// OtherSizes repeats what Members shows, so that a lost member is never taken for a smaller group, whose majority would be too small.
	OtherSizes map[grid.GroupID]int `json:"group_replicas,omitempty"`
	// OldDisks is how many old disks a group tolerates when most of its replicas restart at once. Ask OldDisksOf.
	OldDisks int `json:"old_disks"`
	// FirstGroups is how many groups the grid began with. Gateways tell the registry of those; any other
	// joins when its operator says that it runs.
	FirstGroups int      `json:"first_groups"`
	Members     []Member `json:"members"`
}

// Size returns the number of a group's replicas.
func (t *Topology) Size(g grid.GroupID) int { return cmp.Or(t.OtherSizes[g], t.DefaultSize) }

// SetSize comes before a new group's members are put.
func (t *Topology) SetSize(g grid.GroupID, replicas int) {
	if delete(t.OtherSizes, g); replicas == t.DefaultSize {
		return
	}
	if t.OtherSizes == nil {
		t.OtherSizes = map[grid.GroupID]int{}
	}
	t.OtherSizes[g] = replicas
}

// OldDisksOf gives every group a whole minority of its own, unless the operator has chosen less than that for the grid.
func (t *Topology) OldDisksOf(g grid.GroupID) int {
	if t.Size(g) != t.DefaultSize && t.OldDisks >= grid.Minority(t.DefaultSize) {
		return grid.Minority(t.Size(g))
	}
	return t.OldDisks
}

// CheckSize says why no group can have so many replicas.
func CheckSize(replicas int) error {
	if replicas < 1 || replicas > grid.MaxReplicas {
		return fmt.Errorf("a group has 1 to %d replicas, not %d", grid.MaxReplicas, replicas)
	}
	return nil
}

// Find returns the member that plays a node.
func (t *Topology) Find(id grid.NodeID) (Member, bool) {
	i := slices.IndexFunc(t.Members, func(m Member) bool { return m.ID() == id })
	if i < 0 {
		return Member{}, false
	}
	return t.Members[i], true
}

// Put adds a member, or replaces the one that plays the same node.
func (t *Topology) Put(m Member) {
	t.Members = slices.DeleteFunc(t.Members, func(old Member) bool { return old.Node == m.Node })
	t.Members = append(t.Members, m)
	slices.SortFunc(t.Members, func(a, b Member) int { return Compare(a.ID(), b.ID()) })
}

// Compare orders nodes by group and then by index.
func Compare(a, b grid.NodeID) int {
	return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Index, b.Index))
}

// Group returns the members of a group.
func (t *Topology) Group(g grid.GroupID) []Member {
	return slices.DeleteFunc(slices.Clone(t.Members), func(m Member) bool { return m.Node.Group != g })
}

// Groups returns the groups that run services, in order.
func (t *Topology) Groups() []grid.GroupID {
	var groups []grid.GroupID
	for _, m := range t.Members {
		if m.Node.Group < grid.MaxGroups {
			groups = append(groups, m.Node.Group)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// Check reports the first thing that would keep the grid from running.
func (t *Topology) Check() error {
	if err := CheckSize(t.DefaultSize); err != nil {
		return err
	}
	sizes := map[grid.GroupID]int{grid.Registry: 0}
	for g, size := range t.OtherSizes {
		if err := CheckSize(size); err != nil {
			return fmt.Errorf("group %v: %w", g, err)
		} else if g >= grid.MaxGroups {
			return fmt.Errorf("only a group that runs services has a size of its own, and %v doesn't", g)
		}
		sizes[g] = 0
	}
	if t.OldDisks < 0 {
		return errors.New("the number of old disks can't be negative")
	}
	nodes, addresses := map[Name]bool{}, map[string]bool{}
	for _, m := range t.Members {
		err := checkAddress(m.Address)
		switch {
		case err != nil:
			return fmt.Errorf("node %v: %w", m.ID(), err)
		case nodes[m.Node]:
			return fmt.Errorf("node %v is listed twice", m.ID())
		case addresses[m.Address]:
			return fmt.Errorf("two nodes have the address %s", m.Address)
		case m.Generation == 0:
			return fmt.Errorf("node %v has no generation", m.ID())
		case m.Node.Group != grid.Gateways && int(m.Node.Index) >= t.Size(m.Node.Group):
			return fmt.Errorf("node %v is beyond the %d replicas of its group", m.ID(), t.Size(m.Node.Group))
		}
		nodes[m.Node], addresses[m.Address] = true, true
		sizes[m.Node.Group]++
	}
	for g, size := range sizes {
		if g != grid.Gateways && size != t.Size(g) {
			return fmt.Errorf("group %v has %d replicas, not %d", g, size, t.Size(g))
		}
	}
	if t.FirstGroups < 1 || t.FirstGroups > len(t.Groups()) {
		return fmt.Errorf("a grid of %d groups can't have begun with %d", len(t.Groups()), t.FirstGroups)
	}
	return nil
}

// Loopback reports whether only its own machine can reach a host.
func Loopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func checkAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if number, _ := strconv.ParseUint(port, 10, 32); err == nil && (host == "" || number < 1 || number > 65534) {
		return fmt.Errorf("%q needs a host, and a port from 1 to 65534", address)
	}
	return err
}
