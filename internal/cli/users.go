package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/token"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/textfile"
)

func userKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "user-key",
		Short: "Manage the keys with which a tenant signs its users' tokens",
		Long: `A tenant signs short-lived tokens for its own users, as many as it likes. The grid has only the public keys.
To rotate, add a new key, sign with that, and remove the old one once its tokens have expired.`,
		Example: "  meridian user-key create users.pem --tenant acme\n  meridian token sign alice --key users.pem --allow acme:cart@alice",
		Args:    arguments(),
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(userKeyCreateCommand(), userKeyAddCommand(), userKeyListCommand(), userKeyRemoveCommand(), userKeyResumeCommand())
	return cmd
}

const whoseKey = "whose key it is (default: your own tenant)"

func userKeyCreateCommand() *cobra.Command {
	return addsUserKey(&cobra.Command{
		Use:     "create FILE",
		Short:   "Write a new private key to a file, and add its public half",
		Example: "  meridian user-key create users.pem --tenant acme",
	}, func(path string) ([]byte, error) {
		text, err := token.NewUserSigner()
		if err != nil {
			return nil, err
		}
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if errors.Is(err, os.ErrExist) {
			return nil, advise(err, `Name a new file, or add this one's key with "meridian user-key add".`)
		} else if err != nil {
			return nil, err
		}
		_, err = file.Write(text)
		return text, errors.Join(err, file.Sync(), file.Close())
	})
}

func userKeyAddCommand() *cobra.Command {
	return addsUserKey(&cobra.Command{
		Use:     "add FILE",
		Short:   "Add a key that you have",
		Long:    "FILE is in PEM: Ed25519, ECDSA on P-256, or RSA of 2,048 to 4,096 bits. Of a private key, only the public half is sent.",
		Example: "  meridian user-key add public.pem --id 2027-01 --tenant acme",
	}, readKeyFile)
}

func readKeyFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, token.MaxUserKeyBytes+1))
	if len(text) > token.MaxUserKeyBytes {
		return nil, fmt.Errorf("%s is no key: it has over %d bytes", path, token.MaxUserKeyBytes)
	} else if err != nil {
		return nil, err
	}
	return textfile.Decode(text)
}

// publicHalf reads a public key, or a private one.
func publicHalf(text []byte) (*token.UserKey, error) {
	if !strings.Contains(string(text), "PRIVATE KEY") {
		return token.ParseUserKey(text)
	}
	signer, err := token.ParseUserSigner(text)
	if err != nil {
		return nil, err
	}
	return signer.UserKey, nil
}

// addsUserKey has a command add the key that it gets from its file.
func addsUserKey(cmd *cobra.Command, get func(path string) ([]byte, error)) *cobra.Command {
	var add apiv1.AddUserKeyRequest
	cmd.Args = arguments("FILE")
	cmd.RunE = online(func(ctx context.Context, r *remote, args []string) error {
		text, err := get(args[0])
		if err != nil {
			return err
		}
		key, err := publicHalf(text)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		add.PublicKey = key.PEM()
		t, err := ask(ctx, r, r.api.AddUserKey, &add)
		if err != nil && cmd.Name() == "create" {
			return advise(err, `The private key is in %s. To try again, run "meridian user-key add" with that file.`, args[0])
		} else if err != nil {
			return err
		}
		id := cmp.Or(add.Id, key.Fingerprint())
		r.note(`%s can sign its users' tokens with this key. Their header has "alg": %q and "kid": %q.`, t.Name, key.Algorithm(), id)
		return r.say(&apiv1.UserKey{Id: id, Algorithm: key.Algorithm(), PublicKey: add.PublicKey}, "%s", id)
	})
	cmd.Flags().StringVar(&add.Tenant, "tenant", "", whoseKey)
	cmd.Flags().StringVar(&add.Id, "id", "", `the "kid" of its tokens (default: a fingerprint of the key)`)
	return cmd
}

func userKeyListCommand() *cobra.Command {
	var tenant string
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List the keys, and who added each",
		Example: "  meridian user-key list",
		Args:    arguments(),
		RunE: online(func(ctx context.Context, r *remote, _ []string) error {
			list, err := ask(ctx, r, r.api.ListTenants, &apiv1.ListTenantsRequest{Name: tenant})
			if err != nil {
				return err
			}
			return r.print(list, func(w io.Writer) {
				t, keys := newTable(w, "TENANT", "KEY", "ALGORITHM", "ADDED", "BY", "STATE"), 0
				for _, tenant := range list.Tenants {
					for _, k := range tenant.UserKeys {
						state := "in force"
						if k.Suspended {
							state = "suspended"
						}
						t.row(tenant.Name, k.Id, k.Algorithm, timeText(k.Added.AsTime()), k.AddedBy, state)
						keys++
					}
				}
				if keys == 0 {
					fmt.Fprintln(w, "No keys.")
				} else {
					t.flush()
				}
			})
		}),
	}
	cmd.Flags().StringVar(&tenant, "tenant", "", "only this tenant's")
	return cmd
}

func userKeyRemoveCommand() *cobra.Command {
	var tenant string
	cmd := &cobra.Command{
		Use:     "remove ID",
		Short:   "End a key, and all tokens that it has signed",
		Example: "  meridian user-key remove 7f3a9c01d2e4b856 --tenant acme",
		Args:    arguments("ID"),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			t, err := ask(ctx, r, r.api.RemoveUserKey, &apiv1.RemoveUserKeyRequest{Tenant: tenant, Id: args[0]})
			if err != nil {
				return err
			}
			return r.say(t, "The key %s of %s is removed, and its tokens are refused.", args[0], t.Name)
		}),
	}
	cmd.Flags().StringVar(&tenant, "tenant", "", whoseKey)
	return cmd
}

func userKeyResumeCommand() *cobra.Command {
	var tenant string
	cmd := &cobra.Command{
		Use:   "resume ID",
		Short: "Put a key back in force after a restore",
		Long: `A restore suspends all keys, since some may have been removed after the backup. "meridian user-key list" shows them.
Resume each that is still in use, and remove the others.`,
		Example: "  meridian user-key resume 7f3a9c01d2e4b856 --tenant acme",
		Args:    arguments("ID"),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			list, err := ask(ctx, r, r.api.ListTenants, &apiv1.ListTenantsRequest{Name: tenant})
			if err != nil {
				return err
			} else if len(list.Tenants) != 1 {
				return misuse(r.cmd, errors.New("name the key's tenant with --tenant"))
			}
			t := list.Tenants[0]
			i := slices.IndexFunc(t.UserKeys, func(k *apiv1.UserKey) bool { return k.Id == args[0] })
			if i < 0 {
				return fmt.Errorf("the tenant %q has no key %.64q: see meridian user-key list", t.Name, args[0])
			}
			if t, err = ask(ctx, r, r.api.AddUserKey, &apiv1.AddUserKeyRequest{Tenant: t.Name, Id: args[0], PublicKey: t.UserKeys[i].PublicKey}); err != nil {
				return err
			}
			return r.say(t, "The key %s of %s is in force.", args[0], t.Name)
		}),
	}
	cmd.Flags().StringVar(&tenant, "tenant", "", whoseKey)
	return cmd
}

func tokenSignCommand() *cobra.Command {
	var user token.User
	var keyFile string
	var addresses, methods, topics []string
	var life time.Duration
	cmd := &cobra.Command{
		Use:   "sign SUBJECT --key FILE --allow ADDRESS",
		Short: "Print a token for one of a tenant's own users",
		Long: `Sign is for trying: a tenant's server does the same with any library for JSON Web Tokens.
It asks no grid. The tenant is that of the addresses, and must have added the key: see "meridian user-key".`,
		Example: "  meridian token sign alice --key users.pem --allow acme:cart@alice\n  meridian token sign alice --key users.pem --allow 'acme:room@*' --methods post,history --topics messages",
		Args:    arguments("SUBJECT"),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(addresses) == 0 || grid.Prefix(addresses[0]) == "" {
				return misuse(cmd, errors.New("--allow needs a tenant's address, such as acme:cart@alice"))
			} else if life <= 0 || life > token.MaxUserLife {
				return misuse(cmd, fmt.Errorf("--life is positive, and at most %.0fh", token.MaxUserLife.Hours()))
			}
			user.Subject, user.Tenant, user.Expires = args[0], grid.Prefix(addresses[0]), time.Now().Add(life)
			for _, address := range addresses {
				grant := token.Grant{Address: address, Methods: methods, Topics: topics}
				if prefix, wild := strings.CutSuffix(address, "*"); wild {
					grant.Address, grant.Prefix = "", prefix
				}
				user.Allow = append(user.Allow, grant)
			}
			text, err := readKeyFile(keyFile)
			if err != nil {
				return err
			}
			signer, err := token.ParseUserSigner(text)
			if err != nil {
				return fmt.Errorf("%s: %w", keyFile, err)
			}
			secret, err := signer.Sign(user, time.Now())
			if err != nil {
				return err
			} else if wantsJSON(cmd) {
				return printJSON(cmd.OutOrStdout(), map[string]string{"secret": secret})
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), secret)
			return err
		},
	}
	cmd.Flags().StringVar(&keyFile, "key", "", "the file with the private key")
	cmd.Flags().StringVar(&user.KeyID, "id", "", "the key's id, if it was added with one")
	cmd.Flags().StringSliceVar(&addresses, "allow", nil, "the addresses that it may use; one that ends in * is a prefix")
	cmd.Flags().StringSliceVar(&methods, "methods", []string{"*"}, "the methods that it may call or query there")
	cmd.Flags().StringSliceVar(&topics, "topics", []string{"*"}, "the topics that it may follow there")
	cmd.Flags().DurationVar(&life, "life", 15*time.Minute, "how long it lasts")
	cmd.Flags().IntVar(&user.Rate, "rate", 0, "calls and queries a second, at each gateway; 0 is 100")
	cmd.Flags().IntVar(&user.InFlight, "in-flight", 0, "calls without an outcome, at each gateway; 0 is 100")
	cmd.MarkFlagsOneRequired("key")
	cmd.MarkFlagsOneRequired("allow")
	return cmd
}
