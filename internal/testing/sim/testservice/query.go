package testservice

import (
	"fmt"

	"meridian/internal/sandbox"
)

// MethodHead is a query. It replies with the Mark of the diary's last line, and is rejected if it finds anything wrong with the state.
// It tells the Observer nothing, for no entry runs it.
const MethodHead = "head"

func (p program) query(h sandbox.Host) (fuel int64, err error) {
	fuel = 20 * sandbox.FuelPerMicrosecond
	saved, _ := h.Get([]byte(keyHead))
	head, _ := DecodeMark(saved)
	_, migrated := h.Get([]byte(keyMigrated))
	_, hasLast := h.Get(lineKey(head.Line))
	_, _, hasLater := h.Next(lineKey(head.Line+1), []byte{prefixLine + 1})
	switch {
	case HasStrayed(h):
		return fuel, sandbox.Reject("it finds the state of a replica that has diverged")
	case migrated != (p.edition == MigratedEdition):
		return fuel, sandbox.Reject(fmt.Sprintf("edition %d runs, and whether its data has been migrated is %v", p.edition, migrated))
	case hasLast != (head.Line > 0) || hasLater:
		return fuel, sandbox.Reject(fmt.Sprintf("its diary doesn't end at line %d", head.Line))
	}
	return fuel, h.Reply(head.append(nil))
}
