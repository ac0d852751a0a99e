package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian/internal/node/localgrid"
)

// addSharedFlags gives every command the flags that find a grid, and --json.
func addSharedFlags(root *cobra.Command) {
	f := root.PersistentFlags()
	f.String("dir", "", "folder of a local grid (default $MERIDIAN_DIR, or "+localgrid.DefaultDir+")")
	f.String("endpoint", "", "gateway URLs, separated by commas (default $MERIDIAN_ENDPOINT)")
	f.String("token", "", "token for the gateways (default $MERIDIAN_TOKEN, or the local grid's)")
	// Gains a way in through a gateway that has yet to learn which tokens are revoked; no time was measured. Off, since it needs
	// the grid's key, which few machines should hold. Turn it on if the gateways are new and the registry is down. See
	// journal/bugs/H15-a-new-gateway-lets-revoked-tokens-in.md.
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

// namedEndpoints returns the gateways that the command is about, or "" if that is the grid in a folder. A flag beats the environment.
func namedEndpoints(cmd *cobra.Command) string {
	if cmd.Flags().Changed("dir") && !cmd.Flags().Changed("endpoint") {
		return ""
	}
	return setting(cmd, "endpoint", "MERIDIAN_ENDPOINT")
}

// openLocal is for a command that changes a local grid. It refuses if the operator has asked for anything else, with
// endpoints or with one of the given flags: its success would be taken for that.
func openLocal(cmd *cobra.Command, endpoints string, remoteFlags ...string) (*localgrid.Grid, error) {
	g, err := localgrid.Open(gridDir(cmd))
	if err != nil {
		return nil, err
	}
	for _, flag := range remoteFlags {
		if cmd.Flags().Changed(flag) {
			return nil, advise(fmt.Errorf("the grid in %s is on this machine, and takes no --%s", gridDir(cmd), flag), "Leave that out, or name another grid's folder with --dir.")
		}
	}
	for endpoint := range strings.SplitSeq(endpoints, ",") {
		if endpoint != "" && !slices.Contains(g.Gateways(), strings.TrimSuffix(endpoint, "/")) {
			return nil, advise(fmt.Errorf("nothing was changed: this command works on the grid in %s, and %s is not a gateway of that", gridDir(cmd), endpoint),
				"Name the grid's folder with --dir, which beats MERIDIAN_ENDPOINT, and give no --endpoint.")
		}
	}
	return g, nil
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
