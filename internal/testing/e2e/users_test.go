package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/testing/slow"
)

// newTenantWithUsers returns acme's deploy token, and the id of its key in users.pem. It has the class acme:notes and the service acme:reader.
func newTenantWithUsers(t *testing.T, shape string) (u user, acme party, key string) {
	u = newWarmUser(t)
	for _, module := range []string{"notebook", "reader"} {
		u.must(os.CopyFS(filepath.Join(u.home, module), os.DirFS("testdata/"+module)))
	}
	u.run("up --detach --port 0 %s", shape)
	u.run("tenant create acme")
	acme = party{tenant: "acme", token: u.run("token create ann --tenant acme --role deploy")}
	u.run("%s", acme.line("deploy ./notebook --class acme:notes --partitions 2"))
	u.run("%s", acme.line("deploy ./reader --address acme:reader"))
	return u, acme, u.run("%s", acme.line("user-key create users.pem"))
}

func (u user) signIn(subject, keyFile string) party {
	return party{token: u.run("token sign %s --key %s --allow acme:notes@%[1]s,acme:reader --methods who,echo", subject, keyFile)}
}

// usersScript is a tenant's server and its page in one. It signs with Node's own library, and its first tokens last for two or three seconds.
// A refusal is excused only if the machine has stood still for all of that time.
const usersScript = `
import { generateKeyPairSync, sign } from "node:crypto";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { Client } from "./meridian.js";
const [, , gateway, meridian] = process.argv, part = (object) => Buffer.from(JSON.stringify(object)).toString("base64url");
await Promise.all([["ES256", "ec", { namedCurve: "P-256" }], ["RS256", "rsa", { modulusLength: 2048 }]].map(([alg, type, options]) => {
  const { publicKey, privateKey } = generateKeyPairSync(type, options);
  writeFileSync(alg, publicKey.export({ type: "spki", format: "pem" }));
  execFileSync(meridian, ["user-key", "add", alg, "--id", alg, "--tenant", "acme"]);
  return [alg, privateKey];
}).map(async ([alg, key]) => {
  let renewals = 0;
  const client = new Client({ gateways: [gateway], token: async () => {
    const allow = [{ prefix: "acme:notes@", methods: ["who"] }, { address: "acme:reader", methods: ["echo"] }];
    const text = part({ alg, kid: alg }) + "." + part({ iss: "acme", sub: "zoë", exp: Math.floor(Date.now() / 1000) + (renewals < 2 ? 3 : 3600), allow, rate: 1e5 });
    return renewals++, text + "." + sign("sha256", Buffer.from(text), { key, dsaEncoding: "ieee-p1363" }).toString("base64url");
  } });
  const told = new Set();
  while (renewals < 3 || told.size === 0) {
    const began = Date.now();
    await Promise.all([client.text("acme:notes@a", "who"), client.queryText("acme:reader", "echo", alg)]).then((replies) => told.add(replies.join()), (error) => {
      if (error.code !== "unauthenticated" || Date.now() - began < 2000) throw error;
    });
  }
  console.log(...told, await client.text("acme:notes@a", "put").catch((error) => error.code));
}));
`

func TestATenantsUsersThroughEachInterface(t *testing.T) {
	t.Parallel()
	u, acme, first := newTenantWithUsers(t, "--groups 1 --replicas 1 --gateways 2")
	alice := u.signIn("alice", "users.pem")
	u.step("a user reaches what its token allows", func(u user) {
		for _, gateway := range u.manifest().Gateways {
			u.prints(alice.line("call acme:notes@alice who --endpoint %s", gateway), "acme|alice|")
		}
		u.prints(alice.line("query acme:reader echo hello"), "acme:reader acme hello")
		u.contains(alice.request(u, "/v1/call/acme:notes@alice/who", ""), "200 acme|alice|")
		u.contains(alice.request(u, "/meridian.v1.Grid/Query", `{"address":"acme:reader","method":"echo"}`), "200 ")
		u.fails(alice.line("call acme:notes@bob who"), "no method of")
		u.fails(alice.line("call acme:notes@alice put"), `the method "put"`)
		u.fails(alice.line("user-key remove %s", first), "a user's token")
	})
	u.step("no other tenant signs for it", func(u user) {
		u.run("tenant create zeta")
		zeta := party{token: u.run("token create zed --tenant zeta --role deploy")}
		u.run("%s", zeta.line("user-key create zeta.pem"))
		u.fails(zeta.line("user-key add zeta.pem --tenant acme"), "no tenant")
		u.fails(zeta.line("user-key remove %s --tenant acme", first), "no tenant")
		u.fails(u.signIn("alice", "zeta.pem").line("call acme:notes@alice who"), "not signed by a key")
		if list := u.run("%s", zeta.line("user-key list")); strings.Contains(list, first) {
			u.Errorf("zeta sees %s", list)
		}
	})
	u.step("bad input changes nothing", func(u user) {
		private, err := os.ReadFile(filepath.Join(u.home, "users.pem"))
		u.must(err)
		u.fails(acme.line("user-key create users.pem"), "file exists")
		u.fails("user-key add users.pem", "has no tenant")
		u.fails(acme.line("user-key add notebook/main.go"), "one public key in PEM")
		u.contains(acme.request(u, "/meridian.v1.Grid/AddUserKey", fmt.Sprintf(`{"publicKey":%q}`, private)), "400 ", "private key")
		u.fails("token sign alice --key users.pem --allow acme:reader --life 25h", "24h")
		u.prints(acme.line("user-key add users.pem"), first)
	})
	u.step("Node signs, and the TypeScript client renews", func(u user) {
		if _, err := exec.LookPath("tsc"); err != nil {
			u.Skip("tsc is not on PATH")
		}
		source, err := filepath.Abs("../../../client/typescript")
		u.must(err)
		u.must(os.WriteFile(filepath.Join(u.home, "users.mjs"), []byte(usersScript), 0o600))
		cmd := exec.CommandContext(u.Context(), "sh", "-c", `tsc -p "$0" --outDir . && cp "$0/package.json" . && node users.mjs "$@"`, source, u.manifest().Gateways[0], gridtest.Binary(u))
		cmd.Dir = u.home
		said, _ := cmd.CombinedOutput()
		u.contains(string(said), "acme|zoë|,acme:reader acme ES256 forbidden\n", "acme|zoë|,acme:reader acme RS256 forbidden\n")
	})
	u.step("a key is rotated", func(u user) {
		second := u.run("%s", acme.line("user-key create new.pem"))
		u.mentions(acme.line("user-key list"), first, second, "EdDSA", "ann")
		u.run("%s", acme.line("user-key remove %s", first))
		for _, gateway := range u.manifest().Gateways {
			u.fails(alice.line("call acme:notes@alice who --endpoint %s", gateway), "not signed by a key")
			u.prints(u.signIn("alice", "new.pem").line("call acme:notes@alice who --endpoint %s", gateway), "acme|alice|")
		}
		u.mentions("audit", "add-user-key", second, "remove-user-key", first)
	})
}

func TestUsersKeysOutliveARolloutAndABackup(t *testing.T) {
	slow.Only(t)
	next, place := gridtest.Successor(t), t.TempDir()
	u, acme, key := newTenantWithUsers(t, "--groups 1 --replicas 3")
	removed := u.run("%s", acme.line("user-key create removed.pem"))
	u.run("%s", acme.line("user-key remove %s", removed))
	alice, thief := u.signIn("alice", "users.pem"), u.signIn("alice", "removed.pem")
	check := func(u user) {
		u.waitUntil("the user is let in", func() bool { return alice.request(u, "/v1/call/acme:notes@alice/who", "") == "200 acme|alice|" })
		u.contains(thief.request(u, "/v1/call/acme:notes@alice/who", ""), "401 ")
	}
	u.run("backup %s", place)
	if said, err := exec.CommandContext(u.Context(), next, "rollout", "--dir", u.gridDir()).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	check(u)
	restored := newWarmUser(t)
	restored.run("restore %s --port 0", place)
	restored.run("user-key resume %s --tenant acme", key)
	check(restored)
}

// H4203.
func TestARestoredGridLetsInNoUserUntilItsKeyIsResumed(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	u, acme, stolen := newTenantWithUsers(t, "--groups 1 --replicas 1")
	kept, place := u.run("%s", acme.line("user-key create kept.pem")), filepath.Join(t.TempDir(), "backups")
	thief, alice := u.signIn("alice", "users.pem"), u.signIn("alice", "kept.pem")
	u.run("backup %s", place)
	u.run("%s", acme.line("user-key remove %s", stolen))
	u.run("down")

	r := newWarmUser(t)
	r.run("restore %s --port 0", place)
	r.shows("status", "suspended 2 keys")
	r.mentions("user-key list", "suspended")
	r.fails(alice.line("call acme:notes@alice who"), "not signed by a key")
	r.fails("user-key resume other --tenant acme", "has no key")
	r.run("user-key resume %s --tenant acme", kept)
	r.prints(alice.line("call acme:notes@alice who"), "acme|alice|")
	r.fails(thief.line("call acme:notes@alice who"), "not signed by a key")
}
