package cli

import (
	"encoding/json"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"meridian/internal/localgrid"
)

// addSharedFlags gives every command the flags that find a grid, and --json.
func addSharedFlags(root *cobra.Command) {
	f := root.PersistentFlags()
	f.String("dir", "", "folder of a local grid (default $MERIDIAN_DIR, or "+localgrid.DefaultDir+")")
	f.String("endpoint", "", "gateway URLs, separated by commas (default $MERIDIAN_ENDPOINT)")
	f.String("token", "", "token for the gateways (default $MERIDIAN_TOKEN, or the local grid's)")
	f.Bool("pass", false, "instead of a token, use the key in --dir, which a new gateway accepts even while the registry is down")
	f.String("ca", "", "PEM file of the authority that signed the gateways' certificates (default $MERIDIAN_CA)")
	f.Duration("timeout", time.Minute, "how long to wait for the grid to answer a request")
	f.Bool("json", false, "print JSON")
	cobra.CheckErr(root.MarkPersistentFlagDirname("dir"))
}

// setting returns a shared flag's value, or else the environment variable's.
func setting(cmd *cobra.Command, flag, variable string) string {
	if v, _ := cmd.Flags().GetString(flag); v != "" {
		return v
	}
	return os.Getenv(variable)
}

// gridDir returns the folder of the local grid that the command is about.
func gridDir(cmd *cobra.Command) string {
	if dir := setting(cmd, "dir", "MERIDIAN_DIR"); dir != "" {
		return dir
	}
	return localgrid.DefaultDir
}

// wantsJSON reports whether --json was given.
func wantsJSON(cmd *cobra.Command) bool {
	on, _ := cmd.Flags().GetBool("json")
	return on
}

// printJSON writes v as indented JSON.
func printJSON(w io.Writer, v any) error {
	e := json.NewEncoder(w)
	e.SetIndent("", "  ")
	e.SetEscapeHTML(false)
	return e.Encode(v)
}
