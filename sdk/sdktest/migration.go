package sdktest

import "meridian/sdk"

// Migrate upgrades a service as "meridian upgrade --migrate" does: it runs one of the new code's Migrations, and if that
// fails it returns the error and changes nothing. Calls that the migration has made wait for Run.
//
// For a class it runs for one instance that has keys, if any has. Each of the others runs it before its next message.
func (g *Grid) Migrate(address string, to sdk.Service, migration string) error {
	if c := g.classes[address]; c != nil {
		return g.migrateClass(c, to, migration)
	}
	s := g.services[address]
	if s == nil || s.class != nil {
		return sdk.ErrUnknownAddress
	}
	if to.Migrations[migration] == nil {
		return unknown(migration)
	}
	err := g.atomically(s, caller{}, nil, func(_ *handling, c *sdk.Context) error { return to.Migrations[migration](c) })
	if err == nil {
		*s.Service = to
	}
	return err
}
