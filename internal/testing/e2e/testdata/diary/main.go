// Diary notes each migration that it runs. A test replaces the word in edition, to get different modules.
package main

import "meridian/sdk"

const edition = "EDITION"

func init() {
	service := sdk.Service{Migrations: sdk.Migrations{}, Calls: sdk.Calls{
		"read": func(c *sdk.Context, _ []byte) ([]byte, error) {
			notes, _ := c.Get("notes")
			c.Put("notes", append(notes[:len(notes):len(notes)], '.'))
			return append([]byte(edition+":"), notes...), nil
		},
		"destroy": func(c *sdk.Context, _ []byte) ([]byte, error) { c.Destroy(); return nil, nil },
	}}
	for _, name := range []string{"A", "B", "C", "D", "E", "F"} {
		service.Migrations[name] = func(c *sdk.Context) error {
			notes, _ := c.Get("notes")
			c.Put("notes", append(notes, name...))
			return nil
		}
	}
	sdk.Serve(service)
}

func main() {}
