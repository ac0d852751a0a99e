package sdktest

import "meridian/sdk"

// Migrate upgrades a service as "meridian upgrade --migrate" does: it runs one of the new code's Migrations, and if that
// fails it returns the error and changes nothing. Calls that the migration has made wait for Run.
func (g *Grid) Migrate(address string, to sdk.Service, migration string) error {
	s := g.services[address]
	if s == nil {
		return sdk.ErrUnknownAddress
	}
	if to.Migrations[migration] == nil {
		return unknown(migration)
	}
	err := g.atomically(s, caller{}, nil, func(_ *handling, c *sdk.Context) error { return to.Migrations[migration](c) })
	if err == nil {
		s.Service = to
	}
	return err
}
