package tickets

import (
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/record"
)

// Each of a partition's tickets belongs to one instance, which has a record of its own.

type ownerKey ID

func (id ownerKey) AppendKey(b []byte) []byte { return wire.Uint(append(b, record.TagOwner), id) }

// An owner is an instance's key.
type owner string

// AppendValue implements record.Value.
func (o owner) AppendValue(b []byte) []byte { return append(b, o...) }

// ownedBytes is what a ticket counts in its instance's holding. It stands for a timeout too, which is not counted there.
const ownedBytes = 8 * budgets.TicketBytes

// Owner returns the key of a ticket's instance, or "".
func (t *Table) Owner(id ID) string {
	key, _ := t.owners.Get(ownerKey(id))
	return string(key)
}

// SetOwner gives a ticket that has no owner to an instance.
func (t *Table) SetOwner(id ID, key string) {
	*t.owners.Edit(ownerKey(id)) = owner(key)
	t.account.CountFor(key, 0, ownedBytes)
}

func (t *Table) dropOwner(id ID) {
	if key, ok := t.owners.Get(ownerKey(id)); ok {
		t.owners.Remove(ownerKey(id))
		t.account.CountFor(string(key), 0, -ownedBytes)
	}
}
