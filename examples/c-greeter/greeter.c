// A service in C, written straight against docs/abi.md, with no library.
// Its method greet replies "hello, NAME", or "welcome back, NAME" if it has met NAME.
//
// greeter.wasm is built from this file by:
//
//   clang --target=wasm32 -O2 -nostdlib -mbulk-memory -Wl,--no-entry,--strip-all -o greeter.wasm greeter.c

#include <stddef.h>
#include <stdint.h>

#define IMPORT(name) __attribute__((import_module("meridian1"), import_name(#name)))
#define EXPORT(name) __attribute__((export_name(#name)))

IMPORT(get) int32_t get(const void *key, size_t key_size, void *to, size_t room);
IMPORT(put) void put(const void *key, size_t key_size, const void *value, size_t value_size);
IMPORT(reject) void reject(const void *reason, size_t size);

enum { KIND_CALL, KIND_OUTCOME, KIND_TIMER };
enum { MAX_KEY = 512 };

struct message {
  int64_t now;
  uint64_t seed;
  uint16_t kind, status;
  uint32_t method, self, caller, context, body; // the sizes of what follows
  char bytes[2048];
};

static struct message inbox;
static char reply[MAX_KEY + 16];

// A text is bytes that need not end in a zero.
struct text {
  const char *bytes;
  size_t size;
};
#define TEXT(literal) ((struct text){literal, sizeof literal - 1})

static int equal(struct text a, struct text b) {
  for (size_t i = 0; i < a.size && a.size == b.size; i++)
    if (a.bytes[i] != b.bytes[i]) return 0;
  return a.size == b.size;
}

static uint64_t pack(const void *address, size_t size) { return (uint64_t)size << 32 | (uintptr_t)address; }

static uint64_t turn_down(struct text reason) {
  reject(reason.bytes, reason.size);
  return 0;
}

static uint64_t greet(struct text name) {
  if (name.size > MAX_KEY) return turn_down(TEXT("that name is too long"));
  struct text greeting = TEXT("welcome back, ");
  if (get(name.bytes, name.size, NULL, 0) < 0) {
    put(name.bytes, name.size, NULL, 0);
    greeting = TEXT("hello, ");
  }
  __builtin_memcpy(reply, greeting.bytes, greeting.size);
  __builtin_memcpy(reply + greeting.size, name.bytes, name.size);
  return pack(reply, greeting.size + name.size);
}

EXPORT(meridian1_inbox) uint64_t where_is_the_inbox(void) { return pack(&inbox, sizeof inbox); }

EXPORT(meridian1_handle) uint64_t handle(size_t size) {
  if (size > sizeof inbox) return turn_down(TEXT("that message is too long"));
  struct text method = {inbox.bytes, inbox.method};
  struct text body = {inbox.bytes + inbox.method + inbox.self + inbox.caller + inbox.context, inbox.body};
  if (inbox.kind == KIND_CALL && equal(method, TEXT("greet"))) return greet(body);
  return turn_down(TEXT("unknown method"));
}
