// The methods of ../ledger that a recording uses, and one that publishes. That module has 2 MB, and a recording holds it six times.

#include <stddef.h>
#include <stdint.h>

#define IMPORT(name) __attribute__((import_module("meridian1"), import_name(#name)))
#define EXPORT(name) __attribute__((export_name(#name)))
#define BYTES const char *, size_t
#define TEXT(text) text, length(text)

IMPORT(get) int32_t get(BYTES, char *to, size_t room);
IMPORT(put) void put(BYTES, BYTES);
IMPORT(delete) void delete(BYTES);
IMPORT(call) int32_t call(BYTES, BYTES, BYTES, BYTES, BYTES);
IMPORT(defer) int64_t defer(void);
IMPORT(reply_to) int32_t reply_to(int64_t ticket, BYTES);
IMPORT(set_timer) void set_timer(BYTES, int64_t time, BYTES, BYTES);
IMPORT(cancel_timer) void cancel_timer(BYTES);
IMPORT(publish) int32_t publish(BYTES, BYTES);

enum { METHOD, SELF, CALLER, CONTEXT, BODY, FIELDS };
enum { MILLISECOND = 1000000 };

static struct {
  int64_t now;
  uint64_t seed;
  uint16_t kind, status;
  uint32_t sizes[FIELDS];
  char bytes[1024];
} inbox;

// Every message finds the arena full of zeros, which end its texts.
static char arena[8192], *unused = arena, page[32 << 10];

static size_t length(const char *text) { return *text ? 1 + length(text + 1) : 0; }
static int equal(const char *a, const char *b) { return *a == *b && (!*a || equal(a + 1, b + 1)); }
static void must(int32_t code) { if (code) __builtin_trap(); }

static char *keep(const char *bytes, size_t size) {
  unused += size + 1;
  return __builtin_memcpy(unused - size - 1, bytes, size);
}

static char *join(const char *a, const char *b) {
  char *both = keep(TEXT(a));
  unused--;
  keep(TEXT(b));
  return both;
}

// cut ends a text after its first word, and returns the rest.
static char *cut(char *text) { return *text == ' ' ? (*text = 0, text + 1) : cut(text + 1); }

static char *decimal(uint64_t n) {
  char digit = '0' + n % 10, *last = keep(&digit, 1);
  return n < 10 ? last : join(decimal(n / 10), last);
}

static uint64_t number(const char *text) {
  uint64_t n = 0;
  while (*text) n = n * 10 + *text++ - '0';
  return n;
}

static char *value(const char *key) {
  int32_t size = get(TEXT(key), page, 256);
  return keep(page, size < 0 ? 0 : size);
}

static char *set(const char *key, char *text) { return put(TEXT(key), TEXT(text)), text; }
static char *count(const char *key) { return set(key, decimal(number(value(key)) + 1)); }

static void send(const char *address, const char *method, const char *body, const char *on_outcome, const char *context) {
  must(call(TEXT(address), TEXT(method), TEXT(body), TEXT(on_outcome), TEXT(context)));
}

static void after(int64_t milliseconds, const char *name, const char *method, const char *body) {
  set_timer(TEXT(name), inbox.now + milliseconds * MILLISECOND, TEXT(method), TEXT(body));
}

static const char *run(const char *method, const char *context, char *body) {
  if (equal(method, "get")) {
    return value(body);
  } else if (equal(method, "add")) {
    return count(body);
  } else if (equal(method, "post")) {
    char *n = count("posts");
    must(publish(TEXT("posts"), TEXT(body)));
    return n;
  } else if (equal(method, "relay")) {
    char *its_method = cut(body), *its_body = cut(its_method);
    send(body, its_method, its_body, "relayed", decimal(defer()));
  } else if (equal(method, "relayed")) {
    reply_to(number(context), TEXT(body)); // long after the recording, the ticket has expired
  } else if (equal(method, "fill")) {
    for (size_t i = 0; i < sizeof page; i++) page[i] = inbox.seed >> i % 8 * 8;
    char *key = join("data/", body);
    put(TEXT(key), page, sizeof page);
  } else if (equal(method, "sum")) {
    uint64_t sum = 0;
    for (char key[] = "data/0"; key[5] <= '9'; key[5]++)
      for (int32_t i = 0, size = get(TEXT(key), page, sizeof page); i < size; i++) sum = sum * 31 + (uint8_t)page[i];
    return decimal(sum);
  } else if (equal(method, "hold")) {
    count("holds");
    set(join("ticket/", body), decimal(defer()));
  } else if (equal(method, "release")) {
    must(reply_to(number(value(join("ticket/", body))), TEXT(body)));
  } else if (equal(method, "alarm")) {
    for (uint64_t i = 1; i <= number(body); i++) after(i * 1000, join("alarm", decimal(i)), "ring", "");
  } else if (equal(method, "ring")) {
    count("rings");
  } else if (equal(method, "start") || equal(method, "tick")) {
    char *n = count("sent");
    after(50, "tick", "tick", body);
    send(body, "take", set(join("open/", n), n), "taken", "");
  } else if (equal(method, "stop")) {
    cancel_timer(TEXT("tick"));
    return value("sent");
  } else if (equal(method, "take")) {
    if (!equal(count("taken"), body)) set("wrong", join("taken out of turn ", body));
    return body;
  } else if (equal(method, "taken")) {
    char *key = join("open/", body);
    if (count("confirmed"), !*value(key)) set("wrong", join("had the outcome ", body));
    delete(TEXT(key));
  } else {
    __builtin_trap();
  }
  return "";
}

static uint64_t pack(const void *address, size_t size) { return (uint64_t)size << 32 | (uintptr_t)address; }

EXPORT(meridian1_inbox) uint64_t where_is_the_inbox(void) { return pack(&inbox, sizeof inbox); }

EXPORT(meridian1_handle) uint64_t handle(size_t size) {
  must(size > sizeof inbox);
  char *fields[FIELDS], *next = inbox.bytes;
  for (int i = 0; i < FIELDS; next += inbox.sizes[i++]) fields[i] = keep(next, inbox.sizes[i]);
  const char *reply = run(fields[METHOD], fields[CONTEXT], fields[BODY]);
  return pack(TEXT(reply));
}
