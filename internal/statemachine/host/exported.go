package host

import (
	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
)

// deleteExported deletes a service if an export has all of it, and otherwise says why not. No handler runs between the check
// and the deletion, so no confirmed call is missing from the export. The service's row follows when the registry has heard.
func (h *Host) deleteExported(s *service, export *apiv1.Exported) (failure []byte) {
	switch {
	case s.deleted:
	case s.data.Digest != export.Digest:
		return []byte("its keys have changed since the export")
	case len(export.Module) > 0 && string(export.Module) != string(s.module[:]):
		return []byte("it has been upgraded since the export")
	case !export.DataOnly && s.tickets.Plain() > 0:
		return []byte("it has timers, calls or replies under way, which the export lacks. " + control.ForgottenRepliesStay)
	case !export.DataOnly && s.hasWork():
		return []byte("it has timers, calls or replies under way, which the export lacks")
	case s.leaving != nil:
		return []byte(control.HasStagedCopy)
	default:
		h.bury(s)
	}
	return nil
}

// hasWork reports whether the service has anything to do that is not among its keys.
func (s *service) hasWork() bool {
	return s.timers.Named()+s.outgoing.Len()+s.retries.Len()+s.tickets.Len()+s.mail.Queued() > 0
}
