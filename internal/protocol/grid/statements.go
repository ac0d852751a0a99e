package grid

import "fmt"

// A replacement and a retirement end machines for good. So nodes believe them only if the grid's authority has signed a statement.
// Those signatures are stored, so the statements' words never change.

// LacksSignature begins the registry's refusal of a request that has passed all other checks. A signature never lapses, so a
// command first asks without one, and signs only at this answer.
const LacksSignature = "that needs the signature of this grid's authority"

// A SignatureCheck fails unless the grid's authority has signed a statement.
type SignatureCheck func(statement, signature []byte) error

// ReplacementStatement says that a machine plays a node from now on.
func ReplacementStatement(id NodeID, generation uint32, address string) []byte {
	return fmt.Appendf(nil, "Meridian: generation %d of node %v is at %s", generation, id, address)
}

// RetirementStatement says that a group may leave the grid.
func RetirementStatement(group GroupID) []byte {
	return fmt.Appendf(nil, "Meridian: retire group %v", group)
}

// DeedStatement says that a group has been given a service. The registry signs it, and not the authority.
func DeedStatement(service ServiceID, group GroupID) []byte {
	return fmt.Appendf(nil, "Meridian: group %d has had service %d", group, service)
}

// SuccessionStatement says that the registry has a new key for deeds. The key before it signs that.
func SuccessionStatement(key []byte) []byte {
	return fmt.Appendf(nil, "Meridian: deeds are now signed by %x", key)
}

// Successions is how many of those go with a deed. A group that has missed more waits for the registry's rows.
const Successions = 16

// NoMachine is the address of a gateway that has been removed. A removal is a replacement by nothing, so it ends a key as any other does.
const NoMachine = ":0"
