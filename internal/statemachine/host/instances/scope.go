package instances

import (
	"meridian/internal/platform/limits"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/executor"
	"meridian/internal/statemachine/host/tickets"
)

// A Scope is a module as one instance runs it. It is the sandbox.Program of its partition's handler, and the sandbox.Host of the module.
// Its transaction must queue no write, since it counts the instance's bytes as they change. One Scope serves many runs, one at a time.
type Scope struct {
	Run
	Reader
	sandbox.Host // the transaction

	// Destroyed says that the handler has called Destroy. The partition must then drop what earlier handlers have left it.
	Destroyed bool
	// EndedTicket is the one that the handler had made when it last called Destroy, or 0.
	EndedTicket tickets.ID

	saved    Head
	isNew    bool // it had no keys when the run began, or has destroyed them
	ownWrite bool // one of the Scope's is under way, for which the instance needs no room
	runs     int  // of the module

	newTombstone uint64 // or 0: see publish.go

	value []byte // scratch
}

// A Run says what a Scope is to do.
type Run struct {
	Key     string
	Code    sandbox.Program   // or nil, only to erase
	Trial   *Trial            // for the migration of an upgrade
	Effects *executor.Effects // of the transaction, so far
	Limits  *limits.Host
	// OnlyMigrates says that the message is for no handler: see grid.MethodMigrate.
	OnlyMigrates bool
}

// Begin returns the program for one run.
func (s *Scope) Begin(r Run) sandbox.Program {
	s.Run, s.Destroyed, s.EndedTicket, s.head, s.runs, s.newTombstone = r, false, 0, Head{}, 0, 0
	return program{s}
}

// Unerased reports whether the run has left keys of a destroyed incarnation. Each later one erases more.
func (s *Scope) Unerased() bool { return s.head.unerased() }

// StoredBefore returns the instance's bytes, less what the transaction has added so far.
func (s *Scope) StoredBefore() int64 {
	if s.ownWrite {
		return -s.Effects.Grown.Bytes - sandbox.MaxValue
	}
	return s.head.Bytes - s.Effects.Grown.Bytes
}

type program struct{ s *Scope }

// Undone implements executor.Undoable.
func (p program) Undone() {
	if code, ok := p.s.Code.(executor.Undoable); ok && p.s.runs > 0 {
		code.Undone()
	}
}

func (p program) Run(h sandbox.Host, m *sandbox.Message, fuel int64) (used int64, err error) {
	s := p.s
	s.Host = h
	s.key = HeadKey(s.key[:0], s.Key)
	value, _ := h.Get(s.key)
	if err := s.use(h, s.Key, value); err != nil {
		return 0, err
	}
	s.saved = s.head
	if s.Code != nil {
		used, err = s.handle(m, fuel)
	}
	if used += budgets.RecordWork; err != nil {
		return used, err
	}
	if s.head.unerased() {
		work, err := s.erasePage()
		if used += work; err != nil {
			return used, err
		}
	}
	if err := s.saveTombstone(); err != nil {
		return used, err
	}
	return used, s.saveHead()
}

func (s *Scope) handle(m *sandbox.Message, fuel int64) (used int64, err error) {
	summary, err := s.roster().summary()
	if err != nil {
		return 0, err
	}
	switch s.isNew = s.head.Keys == 0; {
	case m.Kind == sandbox.KindMigration:
		used, err = s.migrate(m, fuel)
	case !s.isNew && summary.next(s.head.migrated) >= 0:
		return 0, ErrUnmigrated
	case !s.OnlyMigrates:
		used, err = s.runCode(m, fuel)
	}
	// A migration writes the form of its own place in the plan, even after Destroy.
	if migrated := m.Kind == sandbox.KindMigration && s.saved.Keys > 0; err == nil && s.isNew && !migrated && s.head.Keys > 0 {
		summary, err = s.roster().summary()
		s.head.migrated = summary.atBirth()
	}
	return used, err
}

// roster is valid until the next use of the store.
func (s *Scope) roster() Roster {
	if s.Trial != nil {
		return s.Trial.Roster
	}
	value, _ := s.Host.Get(MigrationsKey)
	return value
}

func (s *Scope) runCode(m *sandbox.Message, fuel int64) (int64, error) {
	s.runs++
	m.Largest = s.head.Largest
	return s.Code.Run(s, m, fuel)
}

func (s *Scope) saveHead() error {
	if s.head.Keys == 0 && !s.head.unerased() {
		s.head = Head{}
	}
	if s.head == s.saved {
		return nil
	}
	s.key = HeadKey(s.key[:0], s.Key)
	if s.head == (Head{}) {
		return s.write(s.key, nil)
	}
	s.value = s.head.append(s.value[:0])
	return s.write(s.key, s.value)
}

// write changes a pair of the Scope's own, or with nil deletes one. That counts toward no limit of the handler's.
func (s *Scope) write(key, value []byte) (err error) {
	counted := s.Effects.Bytes
	if s.Effects.Bytes, s.ownWrite = 0, true; value == nil {
		err = s.Host.Delete(key)
	} else {
		err = s.Host.Put(key, value)
	}
	s.Effects.Bytes, s.ownWrite = counted, false
	return err
}

// erasePage deletes some keys of the destroyed incarnations, and returns the fuel for that.
func (s *Scope) erasePage() (work int64, err error) {
	for h, steps := &s.head, 0; h.unerased() && !s.Limits.ErasedKeys.Reached(steps) && work < sandbox.MaxFuel/8; steps++ {
		prefix := (&Head{incarnation: h.oldest}).Prefix(nil, s.Key)
		key, value, ok := s.Host.Next(append(prefix[:len(prefix):len(prefix)], h.erasedTo...), EndOf(nil, prefix))
		if work += budgets.OutcomeWork + int64(len(value))*budgets.UndoByteWork; !ok {
			h.oldest, h.erasedTo = h.oldest+1, ""
			continue
		}
		h.erasedTo = string(key[len(prefix):]) // so that no search steps over what has been deleted
		if err := s.write(key, nil); err != nil {
			return work, err
		}
	}
	return work, nil
}

// Destroy implements sandbox.Destroyer.
func (s *Scope) Destroy() error {
	s.endTopics()
	if h := &s.head; h.Keys > 0 {
		h.Keys, h.Bytes, h.incarnation = 0, 0, h.incarnation+1
		s.prefix = h.Prefix(s.prefix[:0], s.Key)
	}
	s.Destroyed, s.EndedTicket, s.isNew = true, s.Effects.Ticket, true
	for i := range s.Effects.Timers {
		s.Effects.Timers[i].Cancel = true
	}
	for i := range s.Effects.Calls {
		c := &s.Effects.Calls[i]
		c.Handler, c.Note = 0, nil
	}
	return nil
}

// Log implements sandbox.Logger.
func (s *Scope) Log(o *sandbox.Output) { s.Host.(sandbox.Logger).Log(o) }

// Get implements sandbox.Host.
func (s *Scope) Get(name []byte) ([]byte, bool) { return s.Reader.Get(name) }

// Put implements sandbox.Host.
func (s *Scope) Put(name, value []byte) error {
	s.head.Largest = max(s.head.Largest, len(value))
	defer s.countSince(s.Effects.Grown.Keys, s.Effects.Grown.Bytes)
	return s.Host.Put(s.own(name), value)
}

// Delete implements sandbox.Host.
func (s *Scope) Delete(name []byte) error {
	defer s.countSince(s.Effects.Grown.Keys, s.Effects.Grown.Bytes)
	return s.Host.Delete(s.own(name))
}

func (s *Scope) countSince(keys, bytes int64) {
	s.head.Keys += s.Effects.Grown.Keys - keys
	s.head.Bytes += s.Effects.Grown.Bytes - bytes
}

// Next implements sandbox.Host.
func (s *Scope) Next(from, to []byte) (name, value []byte, ok bool) { return s.Reader.Next(from, to) }

// SetTimer implements sandbox.Host. See timers.Name.Instance.
func (s *Scope) SetTimer(name []byte, at int64, method, body []byte) error {
	s.key = append(HeadKey(s.key[:0], s.Key), name...)
	return s.Host.SetTimer(s.key, at, method, body)
}

// CancelTimer implements sandbox.Host.
func (s *Scope) CancelTimer(name []byte) error {
	s.key = append(HeadKey(s.key[:0], s.Key), name...)
	return s.Host.CancelTimer(s.key)
}
